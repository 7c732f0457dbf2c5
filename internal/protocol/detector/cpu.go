package detector

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A member has wire.CPUContended from a mean scheduling delay of contentionDelay. A round trip takes about
	// three such delays, and must stay within the leases.
	contentionDelay = 50 * time.Millisecond
	// It has wire.CPUOverloaded once no delay of overloadSampleCount samples is below standingDelay. After
	// a stall of its host, a member catches up at once. Only its own work leaves a standing queue, as in CoDel (RFC 8289).
	overloadSampleCount = 3
	standingDelay       = 30 * time.Millisecond
	// The mean covers about delaySampleCount samples. None exceeds maxDelaySample, so one stall is no shortage.
	delaySampleCount = 5
	maxDelaySample   = 200 * time.Millisecond
	// shortageDuration is how long a shortage outlasts its evidence, which ends as soon as work is refused.
	shortageDuration = 2 * time.Second
)

// cpuMeter decides whether this member lacks CPU. Unlike a round trip, its scheduling delay needs no
// baseline, and does not grow with a path. See journal/overload.md.
type cpuMeter struct {
	// shortestDelay and longestDelay are those of the current sample, and previousDelay is the longest of the one before.
	shortestDelay, longestDelay, previousDelay, meanDelay time.Duration
	hasMeasurement                                        bool
	// queuedSampleCount is the number of the latest samples without a delay below standingDelay.
	queuedSampleCount               int
	contendedUntil, overloadedUntil clock.Running
}

func (m *cpuMeter) recordDelay(delay time.Duration) {
	if !m.hasMeasurement || delay < m.shortestDelay {
		m.shortestDelay = delay
	}
	m.longestDelay, m.hasMeasurement = max(m.longestDelay, delay), true
}

func (m *cpuMeter) endSample(now clock.Running) {
	switch {
	case !m.hasMeasurement: // The next one is still waiting.
		m.longestDelay = m.previousDelay
	case m.shortestDelay < standingDelay:
		m.queuedSampleCount = 0
	default:
		m.queuedSampleCount++
	}
	m.meanDelay += (min(m.longestDelay, maxDelaySample) - m.meanDelay) / delaySampleCount
	m.longestDelay, m.previousDelay, m.hasMeasurement = 0, m.longestDelay, false
	if m.meanDelay >= contentionDelay {
		m.contendedUntil = now.Add(shortageDuration)
	}
	if m.queuedSampleCount >= overloadSampleCount {
		m.overloadedUntil = now.Add(shortageDuration)
	}
}

// RecordSchedulingDelay takes the time for which an input has waited for a processor and for the state machine.
func (d *Detector) RecordSchedulingDelay(delay time.Duration) {
	d.cpu.recordDelay(delay)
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
