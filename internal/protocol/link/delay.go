package link

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// baselineSampleCount is about the number of samples after which a longer round trip is the new baseline.
const baselineSampleCount = 32

// delayMeter measures how long a frame to a peer and its answer wait in queues: those of the
// network, and those of both processes.
type delayMeter struct {
	isRequested bool
	// pingAt is the send time of the ping that is being timed, or 0.
	pingAt clock.Monotonic
	// baseline is the round trip without queueing. It starts at 0, because the first sample may have waited too.
	baseline, queueingDelay time.Duration
	// recent holds the last round trips. A queue delays all of them, and a busy processor only some.
	recent [4]time.Duration
}

func (m *delayMeter) recordFrame(sentAt clock.Monotonic) {
	if m.isRequested {
		m.isRequested = false
		m.pingAt = sentAt
	}
}

func (m *delayMeter) recordEcho(now, echo clock.Monotonic) {
	if m.pingAt == 0 || echo < m.pingAt {
		return
	}
	copy(m.recent[1:], m.recent[:])
	m.recent[0] = now.Sub(m.pingAt)
	roundTrip := slices.Min(m.recent[:])
	m.pingAt = 0
	m.baseline = min(m.baseline, roundTrip)
	m.queueingDelay = roundTrip - m.baseline
	m.baseline += m.queueingDelay / baselineSampleCount
}

// SampleQueueingDelay returns the result of the measurement that has ended since the last call, or
// 0. Unless one is in progress, the next frame to the peer starts another.
func (p *Peer[State]) SampleQueueingDelay() time.Duration {
	delay := p.delays.queueingDelay
	p.delays.queueingDelay = 0
	if p.delays.pingAt == 0 {
		p.delays.isRequested = true
		p.schedulePing()
	}
	return delay
}
