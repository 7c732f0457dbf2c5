// Package clock declares the two clocks of a state machine. They are distinct
// types, so the compiler rejects a lease that is measured on the wrong one.
package clock

import (
	"math"
	"time"
)

// Monotonic is a reading of a member's monotonic clock. Leases and rates use it.
// Every reading is positive, so zero can mean "not set".
type Monotonic int64

// Running is a reading of a clock that stops while the process is stalled.
// Timeouts use it, so that a member that was paused reads its sockets before it
// suspects a peer. Every reading is positive, so zero can mean "not set".
type Running int64

// Never is later than every reading of either clock.
const Never = math.MaxInt64

// Add returns the reading that is duration after t.
func (t Monotonic) Add(duration time.Duration) Monotonic { return t + Monotonic(duration) }

// Sub returns the time from earlier to t.
func (t Monotonic) Sub(earlier Monotonic) time.Duration { return time.Duration(t - earlier) }

// GetNextMultiple returns the first multiple of interval after t. Timers that are aligned in
// this way fire together, so their messages share frames.
func (t Monotonic) GetNextMultiple(interval time.Duration) Monotonic {
	return Monotonic(time.Duration(t).Truncate(interval) + interval)
}

// Add returns the reading that is duration after t.
func (t Running) Add(duration time.Duration) Running { return t + Running(duration) }

// Sub returns the time from earlier to t.
func (t Running) Sub(earlier Running) time.Duration { return time.Duration(t - earlier) }

// Time is a simultaneous reading of both clocks.
type Time struct {
	Monotonic Monotonic
	Running   Running
}
