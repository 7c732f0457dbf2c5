// Package garbage makes GOGC follow the process's heap.
package garbage

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minHeapBytes is the smallest heap to which the runtime applies GOGC.
	minHeapBytes = 4 << 20
	// percentStep keeps changes rare, because each stops all goroutines.
	percentStep    = 10
	sampleInterval = 250 * time.Millisecond
)

// Sample describes the heap.
type Sample struct {
	LiveBytes int64
	// AllocationRate is in bytes a second, since the previous Sample.
	AllocationRate float64
	// ConfiguredPercent is the process's initial GOGC.
	ConfiguredPercent int
}

// AdjustPercent sets GOGC to the result of computePercent until ctx ends. It does nothing if
// collection is off. A process calls it once.
func AdjustPercent(ctx context.Context, computePercent func(Sample) int) {
	values := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	currentPercent, liveBytes, allocatedBytes := &values[0].Value, &values[1].Value, &values[2].Value
	metrics.Read(values)
	sample := Sample{ConfiguredPercent: int(currentPercent.Uint64())}
	for ctx.Err() == nil && sample.ConfiguredPercent >= 0 {
		previousBytes := allocatedBytes.Uint64()
		metrics.Read(values)
		sample.LiveBytes = max(int64(liveBytes.Uint64()), minHeapBytes)
		sample.AllocationRate = float64(allocatedBytes.Uint64()-previousBytes) / sampleInterval.Seconds()
		percent := max(computePercent(sample)/percentStep, 1) * percentStep
		if percent != int(currentPercent.Uint64()) {
			debug.SetGCPercent(percent)
		}
		time.Sleep(sampleInterval)
	}
}
