package garbage

import (
	"context"
	"runtime/debug"
	"testing"
)

var allocation []byte

func TestAdjustPercentKeepsMinimum(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	AdjustPercent(ctx, func(Sample) int {
		cancel()
		return 0
	})
	if actual := debug.SetGCPercent(100); actual != percentStep {
		t.Errorf("GOGC is %d, expected %d", actual, percentStep)
	}
}

func TestAdjustPercentSamplesAllocationsAndRoundsDown(t *testing.T) {
	const allocationSize = 1 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(150))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var samples []Sample
	AdjustPercent(ctx, func(sample Sample) int {
		allocation = make([]byte, allocationSize)
		samples = append(samples, sample)
		if len(samples) == 2 {
			cancel()
		}
		return 79
	})
	last := samples[1]
	if last.ConfiguredPercent != 150 || last.LiveBytes < minHeapBytes || last.AllocationRate*sampleInterval.Seconds() < float64(len(allocation)) {
		t.Errorf("sample is %+v after an allocation of %d bytes with GOGC 150", last, allocationSize)
	}
	if actual := debug.SetGCPercent(100); actual != 70 {
		t.Errorf("GOGC is %d, expected 70", actual)
	}
}
