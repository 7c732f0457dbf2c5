package nodecmd

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// Garbage may take one part in garbageDivisor of --memory, or minGarbageBytes if that is more.
	garbageDivisor  = 8
	minGarbageBytes = 16 << 20
	// A small heap is collected only after targetGarbageBytes. On a contended machine, each
	// collection can stall the node for longer than --suspect-timeout. See journal/cpu-contention.md.
	targetGarbageBytes = 32 << 20
	// minHeapBytes is the smallest heap to which the runtime applies GOGC.
	minHeapBytes = 4 << 20
	// gcPercentStep keeps changes rare, because each stops all goroutines.
	gcPercentStep     = 10
	heapCheckInterval = 250 * time.Millisecond
)

// adjustGCPercent makes GOGC follow the live heap until ctx ends.
func adjustGCPercent(ctx context.Context, memoryBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	configuredPercent := int(samples[0].Value.Uint64())
	for ctx.Err() == nil && configuredPercent >= 0 {
		metrics.Read(samples)
		percent := computeGCPercent(int64(samples[1].Value.Uint64()), memoryBytes, configuredPercent)
		if percent != int(samples[0].Value.Uint64()) {
			debug.SetGCPercent(percent)
		}
		time.Sleep(heapCheckInterval)
	}
}

// computeGCPercent raises configuredPercent for a small heap and lowers it for a large one.
// Logs are on the heap, and by default the collector would let them occupy twice their size.
func computeGCPercent(liveBytes, memoryBytes int64, configuredPercent int) int {
	liveBytes = max(liveBytes, minHeapBytes)
	targetPercent := max(int(100*targetGarbageBytes/liveBytes), configuredPercent)
	maxPercent := int(100 * max(memoryBytes/garbageDivisor, minGarbageBytes) / liveBytes)
	percent := min(targetPercent, maxPercent)
	return max(percent-percent%gcPercentStep, gcPercentStep)
}
