package api

import (
	"context"
	"math"
	"runtime/debug"
	"sync"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// minOutputMemorySize is what all requests may hold of their turns' output. One tenant alone can have half.
	minOutputMemorySize = 896 << 20
	// MaxOutputSize limits what one request holds. Its tenant's share leaves some room for others.
	MaxOutputSize = 430 << 20
	// OutputChargeStep is the least that is worth a charge. A smaller output is exempt, so that a tenant's large
	// requests cannot block its small ones.
	OutputChargeStep = 32 << 10
)

// getOutputMemorySize uses more of a gateway whose GOMEMLIMIT allows that.
func getOutputMemorySize() int64 {
	limit := debug.SetMemoryLimit(-1)
	if limit == math.MaxInt64 {
		return minOutputMemorySize
	}
	return max(minOutputMemorySize, limit/3)
}

// outputCharge is the memory that one request or stream holds for output. It is safe for concurrent use.
type outputCharge struct {
	account *poolAccount

	mutex sync.Mutex
	size  int64
}

func (c *outputCharge) addBytes(size int) *Error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.account == nil: // The gateway reads for itself.
		return nil
	case c.size+int64(size) > MaxOutputSize:
		return NewFieldError("n", "choices have produced more than the limit of %d MiB for a result that is not streamed; set stream, or lower n or top_logprobs", MaxOutputSize>>20)
	case !c.account.tryAcquire(int64(size)):
		return newCapacityError(wire.ResourceRequests, "the tenant's requests in progress have used its share of the gateway's memory for output")
	}
	c.size += int64(size)
	return nil
}

func (c *outputCharge) release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.size > 0 {
		c.account.release(c.size)
		c.size = 0
	}
}

// ChargeOutput charges size bytes to the request of ctx, until its handler returns or calls ReleaseOutput.
func ChargeOutput(ctx context.Context, size int) *Error { return getRequest(ctx).output.addBytes(size) }

// ReleaseOutput reverts all calls of ChargeOutput for the request of ctx.
func ReleaseOutput(ctx context.Context) { getRequest(ctx).output.release() }
