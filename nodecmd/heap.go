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
	// gcPercentStep keeps changes rare, because each stops all goroutines.
	gcPercentStep     = 10
	heapCheckInterval = 250 * time.Millisecond
)

// limitGarbage lowers GOGC while the live heap is large, until ctx ends. Logs are on the
// heap, and by default the collector would let them occupy twice their size.
func limitGarbage(ctx context.Context, memoryBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	configuredPercent := int(samples[0].Value.Uint64())
	garbageBytes := uint64(max(memoryBytes/garbageDivisor, minGarbageBytes))
	for ctx.Err() == nil {
		metrics.Read(samples)
		percent := int(100 * garbageBytes / max(samples[1].Value.Uint64(), 1))
		percent = min(max(percent-percent%gcPercentStep, gcPercentStep), configuredPercent)
		if percent != int(samples[0].Value.Uint64()) {
			debug.SetGCPercent(percent)
		}
		time.Sleep(heapCheckInterval)
	}
}
