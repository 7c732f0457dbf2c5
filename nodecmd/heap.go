package nodecmd

import "github.com/caldera-inference/tandem/internal/member/garbage"

const (
	// Garbage may take one part in garbageDivisor of --memory, or minGarbageBytes if that is more.
	garbageDivisor  = 8
	minGarbageBytes = 16 << 20
	// A small heap is collected only after targetGarbageBytes. On a contended machine, each
	// collection can stall the node for longer than --suspect-timeout. See journal/cpu-contention.md.
	targetGarbageBytes = 32 << 20
)

// computeGCPercent raises configuredPercent for a small heap and lowers it for a large one.
// Logs are on the heap, and by default the collector would let them occupy twice their size.
func computeGCPercent(heap garbage.Sample, memoryBytes int64) int {
	targetPercent := max(int(100*targetGarbageBytes/heap.LiveBytes), heap.ConfiguredPercent)
	maxPercent := int(100 * max(memoryBytes/garbageDivisor, minGarbageBytes) / heap.LiveBytes)
	return min(targetPercent, maxPercent)
}
