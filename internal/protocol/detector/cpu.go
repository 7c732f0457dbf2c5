package detector

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A member has wire.CPUContended from a mean scheduling delay of contentionDelay, and wire.CPUOverloaded from
	// overloadDelay. A round trip takes about three such delays, and must stay within the leases.
	contentionDelay = 50 * time.Millisecond
	overloadDelay   = 125 * time.Millisecond
	// The mean covers about delaySampleCount samples. None exceeds maxDelaySample, so one stall is no shortage.
	delaySampleCount = 5
	maxDelaySample   = 200 * time.Millisecond
	// shortageDuration is how long a shortage outlasts its evidence, which ends as soon as work is refused.
	shortageDuration = 2 * time.Second
)

// cpuMeter decides whether this member lacks CPU. Unlike a round trip, its scheduling delay needs no
// baseline, and does not grow with a path. See journal/overload.md.
type cpuMeter struct {
	// longestDelay is that of the current sample, and previousDelay that of the one before.
	longestDelay, previousDelay, meanDelay time.Duration
	hasMeasurement                         bool
	contendedUntil, overloadedUntil        clock.Running
}

func (m *cpuMeter) endSample(now clock.Running) {
	if !m.hasMeasurement { // The next one is still waiting.
		m.longestDelay = m.previousDelay
	}
	m.meanDelay += (min(m.longestDelay, maxDelaySample) - m.meanDelay) / delaySampleCount
	m.longestDelay, m.previousDelay, m.hasMeasurement = 0, m.longestDelay, false
	if m.meanDelay >= contentionDelay {
		m.contendedUntil = now.Add(shortageDuration)
	}
	if m.meanDelay >= overloadDelay {
		m.overloadedUntil = now.Add(shortageDuration)
	}
}

// RecordSchedulingDelay takes the time for which an input has waited for a processor and for the state machine.
func (d *Detector) RecordSchedulingDelay(delay time.Duration) {
	d.cpu.longestDelay, d.cpu.hasMeasurement = max(d.cpu.longestDelay, delay), true
}

// GetCPUState describes this member's recent scheduling delays.
func (d *Detector) GetCPUState() wire.CPUState {
	switch {
	case d.now.Running < d.cpu.overloadedUntil:
		return wire.CPUOverloaded
	case d.now.Running < d.cpu.contendedUntil:
		return wire.CPUContended
	}
	return wire.CPUAvailable
}

// IsContended reports whether this member has at least wire.CPUContended.
func (d *Detector) IsContended() bool { return d.GetCPUState() >= wire.CPUContended }

// SetCPUState takes the peer's own result of Detector.GetCPUState.
func (p *Peer) SetCPUState(state wire.CPUState) { p.cpuState = state }

// GetCPUState returns the argument of the last SetCPUState.
func (p *Peer) GetCPUState() wire.CPUState { return p.cpuState }

// IsContended reports whether the peer has at least wire.CPUContended.
func (p *Peer) IsContended() bool { return p.cpuState >= wire.CPUContended }
