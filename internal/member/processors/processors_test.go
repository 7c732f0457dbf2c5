package processors

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestProcessorCountFollowsLoad(t *testing.T) {
	scaler := processorScaler{count: 8, limit: 8}
	for _, step := range []struct {
		name                  string
		busyCores             float64
		sampleCount, expected int
	}{
		{"short idle period", 0.1, shrinkSampleCount - 1, 8},
		{"long idle period", 0.1, 1, 1},
		{"one saturated sample", 0.95, 1, 4},
		{"still saturated", 2.9, 1, 8},
		{"steady load", 1, shrinkSampleCount, 4},
		{"burst below the threshold", 2.7, 1, 4},
		{"moderate load after that burst", 0.45, shrinkSampleCount - 1, 4},
		{"a garbage collection", 0.9, 1, 4},
		{"moderate load after that collection", 0.45, shrinkSampleCount - 1, 1},
	} {
		var actual int
		for range step.sampleCount {
			actual = scaler.addSample(step.busyCores, false)
		}
		if actual != step.expected {
			t.Fatalf("%s: processor count is %d, expected %d", step.name, actual, step.expected)
		}
	}
}

func TestOnlyPersistentBacklogAddsProcessors(t *testing.T) {
	scaler := processorScaler{count: 1, limit: 8}
	for index := range 2 * backlogSampleCount {
		if actual := scaler.addSample(0.5, index%backlogSampleCount != 0); actual != 1 {
			t.Fatalf("processor count after sample %d is %d, expected 1", index, actual)
		}
	}
	if actual := scaler.addSample(0.5, true); actual != growthFactor {
		t.Errorf("processor count is %d, expected %d", actual, growthFactor)
	}
}

func TestStarvedProcessGetsNoProcessors(t *testing.T) {
	scaler := processorScaler{count: 1, limit: 8}
	for index := range 2 * backlogSampleCount {
		if actual := scaler.addSample(0.3, true); actual != 1 {
			t.Fatalf("processor count after sample %d is %d, expected 1", index, actual)
		}
	}
}

func TestReservationOutlastsIdleSamplesAndLimit(t *testing.T) {
	scaler := processorScaler{count: 1, limit: 2, sampleCount: shrinkSampleCount - 1}
	scaler.reserve()
	scaler.addSample(reservedCount, false)
	for index := range shrinkSampleCount - 1 {
		if actual := scaler.addSample(0, false); actual != reservedCount {
			t.Fatalf("processor count after sample %d is %d, expected %d", index, actual, reservedCount)
		}
	}
	if actual := scaler.addSample(0, false); actual != 1 {
		t.Errorf("processor count after the reservation is %d, expected 1", actual)
	}
}

func TestReserveActsAtOnceAndOnlyWhileScaling(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	var scaling sync.WaitGroup
	scaling.Go(func() { Scale(ctx) })
	for start := time.Now(); runtime.GOMAXPROCS(0) != reservedCount; Reserve() {
		if time.Sleep(time.Millisecond); time.Since(start) > 5*time.Second {
			t.Fatalf("GOMAXPROCS is %d after Reserve, expected %d", runtime.GOMAXPROCS(0), reservedCount)
		}
	}
	cancel()
	scaling.Wait()
	if Reserve(); runtime.GOMAXPROCS(0) != 1 {
		t.Errorf("GOMAXPROCS is %d after Scale has returned, expected 1", runtime.GOMAXPROCS(0))
	}
}

func TestBlockingCallsGetExtraProcessorsTemporarily(t *testing.T) {
	const blockingCount = 6
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	var scaling sync.WaitGroup
	scaling.Go(func() { Scale(ctx) })
	defer scaling.Wait()
	defer cancel()
	waitForCount := func(expected int, action func()) {
		for start := time.Now(); runtime.GOMAXPROCS(0) != expected; time.Sleep(time.Millisecond) {
			if time.Since(start) > 10*time.Second {
				t.Fatalf("GOMAXPROCS is %d, expected %d", runtime.GOMAXPROCS(0), expected)
			}
			action()
		}
	}
	waitForCount(1+blockingCount, func() { ReserveBlocking(blockingCount) })
	waitForCount(1, SampleLoad)
}
