package gateway

import (
	"math"
	"time"

	"github.com/caldera-inference/tandem/internal/member/garbage"
)

const (
	// A gateway that allocates the size of its live heap in referencePeriod gets the configured GOGC.
	referencePeriod = 250 * time.Millisecond
	minGarbageScale = 0.2
	// minGarbageBytes keeps an idle gateway from collecting throughout a single long request.
	minGarbageBytes = 4 << 20
)

// ComputeGCPercent is a gateway's policy for garbage.AdjustPercent. Long requests get more room for
// garbage, and open streams, which allocate nothing, get less. The square root minimizes the sum of
// memory and collection time (Kirisame et al., "Optimal Heap Limits for Reducing Browser Memory Use").
func ComputeGCPercent(heap garbage.Sample) int {
	scale := math.Sqrt(heap.AllocationRate * referencePeriod.Seconds() / float64(heap.LiveBytes))
	return int(float64(heap.ConfiguredPercent) * max(scale, minGarbageScale, minGarbageBytes/float64(heap.LiveBytes)))
}
