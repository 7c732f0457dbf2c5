// Package driver runs an I/O-free state machine in real time.
//
// Inputs are not queued. The goroutine that has an input calls the state
// machine itself, under the Driver's mutex, so an input costs no allocation and
// no goroutine switch.
package driver

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/internal/member/processors"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// maxFlushDelay bounds how long consecutive inputs can postpone a flush.
	maxFlushDelay = 500 * time.Microsecond
	// A Yield of slowYieldDuration has run a computation, such as a prefill. Yield
	// then does nothing for yieldBackoffFactor times as long, or input would pile up.
	slowYieldDuration  = 2 * time.Millisecond
	yieldBackoffFactor = 20
	// startInstant is the clock's first reading. It is large, so that a zero
	// reading in the state machine is older than any timeout.
	startInstant = clock.Monotonic(365 * 24 * time.Hour)
)

// Driver serializes the calls into one state machine, supplies their time, and
// flushes the state machine after each batch of inputs and at its deadlines.
type Driver struct {
	flush       func(now clock.Monotonic) (next clock.Monotonic)
	recordDelay func(time.Duration)
	startTime   time.Time
	timer       *time.Timer
	done        chan struct{}
	// waiterCount is the number of goroutines in Lock or Yield. Each will call
	// Unlock, so a flush can be left to them.
	waiterCount atomic.Int32

	mutex      sync.Mutex
	batchStart clock.Monotonic // time of the oldest unflushed input, or 0
	deadline   clock.Monotonic // expiry of timer
	nextYield  clock.Monotonic // end of the backoff of Yield
	closed     bool
}

// New returns a Driver for the state machine whose Flush method is flush. The
// first flush follows the first input, so the state machine's environment may
// be completed until then. At each deadline, recordDelay gets the time for which the Driver has
// waited for a processor and for its mutex, as an input would have.
func New(flush func(now clock.Monotonic) (next clock.Monotonic), recordDelay func(time.Duration)) *Driver {
	d := &Driver{
		flush:       flush,
		recordDelay: recordDelay,
		startTime:   time.Now(),
		timer:       time.NewTimer(clock.Never),
		done:        make(chan struct{}),
		deadline:    clock.Never,
	}
	go d.runTimer()
	return d
}

// Lock grants exclusive access to the state machine and returns the current
// time, which never decreases. It is not reentrant.
func (d *Driver) Lock() clock.Monotonic {
	d.waiterCount.Add(1)
	d.mutex.Lock()
	d.waiterCount.Add(-1)
	now := d.readClock()
	if d.batchStart == 0 {
		d.batchStart = now
	}
	return now
}

// Unlock ends the access that Lock granted. It first flushes the state machine,
// unless another input is waiting and can share that flush.
func (d *Driver) Unlock() {
	defer d.mutex.Unlock()
	now := d.readClock()
	if d.closed || d.waiterCount.Load() > 0 && now.Sub(d.batchStart) < maxFlushDelay {
		return
	}
	d.flushBatch(now)
}

func (d *Driver) flushBatch(now clock.Monotonic) {
	d.batchStart = 0
	// A later deadline leaves the timer alone: an early flush is harmless.
	if next := d.flush(now); next < d.deadline {
		d.deadline = next
		d.timer.Reset(next.Sub(d.readClock()))
	}
}

// Yield runs the runnable goroutines, so that their inputs share the flush of the
// caller, which must be between Lock and Unlock. It does not wait for new input.
// With several processors those goroutines run anyway, and Yield does nothing.
func (d *Driver) Yield() {
	start := d.readClock()
	if start < d.nextYield || runtime.GOMAXPROCS(0) > 1 {
		return
	}
	d.waiterCount.Add(1)
	d.mutex.Unlock()
	runtime.Gosched()
	d.mutex.Lock()
	d.waiterCount.Add(-1)
	if end := d.readClock(); end.Sub(start) > slowYieldDuration {
		d.nextYield = end.Add(yieldBackoffFactor * end.Sub(start))
	}
}

// Update calls input between Lock and Unlock.
func (d *Driver) Update(input func(now clock.Monotonic)) {
	now := d.Lock()
	defer d.Unlock()
	input(now)
}

// View calls read with exclusive access to the flushed state machine, whose limits
// may not hold within a batch. No flush follows, so read must not change it.
func (d *Driver) View(read func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.batchStart != 0 && !d.closed {
		d.flushBatch(d.readClock())
	}
	read()
}

// Close stops the timer. Later inputs are still applied, but never flushed.
func (d *Driver) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.closed {
		d.closed = true
		close(d.done)
	}
}

func (d *Driver) readClock() clock.Monotonic { return startInstant.Add(time.Since(d.startTime)) }

func (d *Driver) runTimer() {
	for {
		select {
		case <-d.done:
			return
		case <-d.timer.C:
			processors.SampleLoad()
			runtime.Gosched() // A timer's goroutine would otherwise pass the queue in which inputs wait.
			d.Update(func(now clock.Monotonic) {
				d.recordDelay(now.Sub(d.deadline))
				d.deadline = clock.Never
			})
		}
	}
}

// GetWallTime returns the time at which the Driver's clock reads instant.
func (d *Driver) GetWallTime(instant clock.Monotonic) time.Time {
	return d.startTime.Add(instant.Sub(startInstant))
}
