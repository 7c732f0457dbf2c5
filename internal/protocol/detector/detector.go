// Package detector decides which peers have failed, which paths are slow, and whether
// this member is the cause. It performs no I/O and reads no clock: package link feeds
// it and sends its pings. See journal/second-observer.md.
package detector

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// TickInterval is the period of Peer.Tick.
	TickInterval = 25 * time.Millisecond
	// maxClockStep is the most that the running clock advances at once.
	maxClockStep = 2 * TickInterval
	// historyDuration is how long a delay affects the timeouts.
	historyDuration = 10 * time.Second
)

// Detector holds what one member has observed across all its peers. The zero value
// is ready for SetTime.
type Detector struct {
	now clock.Time

	delays delayHistory
	// failedAt is the start of the latest suspicion that a refusal or a second observer has confirmed, or 0.
	failedAt clock.Running
	// stallDuration is the part of the current sample in which this member did not run.
	stallDuration time.Duration
	cpu           cpuMeter
}

// SetTime records the clock reading for the calls that follow.
func (d *Detector) SetTime(now clock.Monotonic) {
	elapsed := now.Sub(d.now.Monotonic)
	if elapsed <= 0 {
		return
	}
	d.now = clock.Time{Monotonic: now, Running: d.now.Running.Add(min(elapsed, maxClockStep))}
	if elapsed > maxClockStep {
		d.delays.recordDelay(now, elapsed-TickInterval, nil)
		d.stallDuration += elapsed
	}
}

// GetTime returns the clocks as of the last SetTime.
func (d *Detector) GetTime() clock.Time { return d.now }

func (d *Detector) getAge(instant clock.Running) time.Duration { return d.now.Running.Sub(instant) }

// EndSample ends one SampleInterval, and returns the percentage of it in which this member
// did not run. A member that is merely busy calls SetTime often, so that is 0.
func (d *Detector) EndSample() (stallPercent int) {
	stallPercent = int(100 * min(d.stallDuration, SampleInterval) / SampleInterval)
	d.stallDuration = 0
	d.cpu.endSample(d.now.Running)
	return stallPercent
}
