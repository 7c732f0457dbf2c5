package driver

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

func newDriver(flush func(now clock.Monotonic) clock.Monotonic) *Driver {
	return New(flush, func(time.Duration) {})
}

func TestDelayIncludesWaitForMutex(t *testing.T) {
	const holdDuration = 50 * time.Millisecond
	var longestDelay time.Duration
	d := New(func(now clock.Monotonic) clock.Monotonic { return now.Add(time.Millisecond) }, func(delay time.Duration) { longestDelay = max(longestDelay, delay) })
	defer d.Close()
	d.Update(func(clock.Monotonic) {})
	d.Update(func(clock.Monotonic) { time.Sleep(2 * holdDuration) })
	polling.NewWaiter(10*time.Second)(t, "the delay is recorded", func() (isRecorded bool) {
		d.View(func() { isRecorded = longestDelay >= holdDuration })
		return isRecorded
	})
}

func TestFlushFollowsInputsAndDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flushTimes []int64
		interval := 25 * time.Millisecond
		d := newDriver(func(now clock.Monotonic) clock.Monotonic {
			flushTimes = append(flushTimes, now.Sub(startInstant).Milliseconds())
			return now.Add(interval)
		})
		time.Sleep(100 * time.Millisecond)
		d.Update(func(clock.Monotonic) {})
		time.Sleep(30 * time.Millisecond)
		d.View(func() {})
		d.Update(func(clock.Monotonic) { interval = 4 * time.Millisecond })
		time.Sleep(10 * time.Millisecond)
		d.Close()
		d.Update(func(clock.Monotonic) {})
		time.Sleep(time.Second)
		if expected := []int64{100, 125, 130, 134, 138}; !slices.Equal(flushTimes, expected) {
			t.Errorf("flushed at %v ms, expected %v", flushTimes, expected)
		}
	})
}

func TestWaitingInputPostponesFlushUpToLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flushCount := 0
		d := newDriver(func(now clock.Monotonic) clock.Monotonic { flushCount++; return now.Add(time.Hour) })
		defer d.Close()
		d.waiterCount.Add(1)
		for expected := range 2 {
			if d.Update(func(clock.Monotonic) {}); flushCount != expected {
				t.Errorf("flush count is %d, expected %d", flushCount, expected)
			}
			time.Sleep(maxFlushDelay)
		}
	})
}

func TestConcurrentInputsAreOrderedAndFlushed(t *testing.T) {
	const goroutineCount, inputsPerGoroutine = 8, 500
	var inputCount, flushedCount int
	var lastTime clock.Monotonic
	d := newDriver(func(now clock.Monotonic) clock.Monotonic {
		flushedCount, lastTime = inputCount, now
		return now.Add(time.Hour)
	})
	defer d.Close()
	var goroutines sync.WaitGroup
	for range goroutineCount {
		goroutines.Go(func() {
			for range inputsPerGoroutine {
				d.Update(func(now clock.Monotonic) {
					if now < lastTime {
						t.Errorf("time %v follows %v", now, lastTime)
					}
					inputCount, lastTime = inputCount+1, now
					runtime.Gosched()
				})
				d.View(func() {})
			}
		})
	}
	goroutines.Wait()
	if flushedCount != goroutineCount*inputsPerGoroutine {
		t.Errorf("flushed %d inputs, expected %d", flushedCount, goroutineCount*inputsPerGoroutine)
	}
}

func TestRunnableInputsShareFlush(t *testing.T) {
	const inputCount = 16
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var appliedCount, flushedCount, flushCount int
		d := newDriver(func(now clock.Monotonic) clock.Monotonic {
			flushedCount = appliedCount
			flushCount++
			return now.Add(time.Hour)
		})
		defer d.Close()
		for range inputCount {
			go d.Update(func(clock.Monotonic) { appliedCount++; d.Yield() })
		}
		synctest.Wait()
		if flushedCount != inputCount || flushCount > inputCount/4 {
			t.Errorf("flushed %d inputs in %d flushes, expected %d in at most %d", flushedCount, flushCount, inputCount, inputCount/4)
		}
	})
}

func TestViewSeesNoUnflushedInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isFlushed := true
		d := newDriver(func(clock.Monotonic) clock.Monotonic {
			isFlushed = true
			return clock.Never
		})
		defer d.Close()
		d.waiterCount.Add(1)
		d.Update(func(clock.Monotonic) { isFlushed = false })
		d.View(func() {
			if !isFlushed {
				t.Error("View ran between an input and its flush")
			}
		})
	})
}
