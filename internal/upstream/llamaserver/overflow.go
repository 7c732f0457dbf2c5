package llamaserver

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/upstream"
)

const (
	// overflowProgressInterval lies between the defaults of the timeouts for silence and for progress.
	overflowProgressInterval = 10 * time.Second
	maxOverflowBackoff       = 5 * time.Minute
	// The server answers /slots between its steps, and notices a closed stream within a few of them.
	maxReleasePollCount, releasePollInterval = 50, 2 * time.Millisecond
)

// isOverflow reports whether the contexts of all slots together have exceeded the cache, which they share by
// default. The server then ends all its requests, and repeating them at once would have the same result.
func isOverflow(err error) bool {
	status, _ := errors.AsType[*upstream.StatusError](err)
	return status != nil && strings.HasPrefix(status.Message, "Context size has been exceeded")
}

// waitForRelease follows a stream of request that the driver has closed. Until the server frees its slot, it would
// compute a second copy of the context in another. A stream does not name its slot, so this finds it by its options.
func (d *driver) waitForRelease(ctx context.Context, request *completionRequest) {
	type slot struct {
		IsProcessing bool `json:"is_processing"`
		Options      struct {
			Seed      uint32 `json:"seed"`
			MaxTokens int    `json:"n_predict"`
		} `json:"params"`
	}
	hasRequest := func(s slot) bool {
		return s.IsProcessing && s.Options.Seed == request.Seed && s.Options.MaxTokens == request.MaxTokens
	}
	for range maxReleasePollCount {
		var slots []slot
		if d.client.GetJSON(ctx, "/slots", &slots) != nil || !slices.ContainsFunc(slots, hasRequest) {
			return // With --no-slots, the next request can only try.
		}
		time.Sleep(releasePollInterval)
	}
}

// overflowWait orders the attempts of one turn among those of others. The turns of a node take turns at
// slot. Other nodes and clients do not know of it, so its holder also backs off for a random time.
type overflowWait struct {
	slot    chan struct{}
	hasSlot bool
	backoff time.Duration
}

// waitForAttempt follows an attempt that has overflowed after duration.
func (o *overflowWait) waitForAttempt(ctx context.Context, duration time.Duration, emit func(upstream.Chunk)) error {
	slot, backoffEnd := o.slot, (<-chan time.Time)(nil)
	if o.hasSlot {
		o.backoff = min(2*max(o.backoff, duration, time.Millisecond), maxOverflowBackoff)
		slot, backoffEnd = nil, time.After(rand.N(o.backoff))
	}
	for {
		select {
		case slot <- struct{}{}:
			o.hasSlot = true
			return nil
		case <-backoffEnd:
			return nil
		case <-time.After(overflowProgressInterval):
			emit(upstream.Chunk{})
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (o *overflowWait) releaseSlot() {
	if o.hasSlot {
		<-o.slot
	}
}
