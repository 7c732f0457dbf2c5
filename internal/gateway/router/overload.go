package router

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A round trip is slow from maxQueueingDelay above its baseline. Little more would make
	// streams lose events to wire.GatewayLease.
	maxQueueingDelay = wire.GatewayLease / 3
	// A baseline rises by one baselineDivisor-th of the elapsed time, so that it follows a longer path.
	baselineDivisor = 1000
	// overloadDuration is how long a slow round trip counts.
	overloadDuration = 2 * time.Second
)

// backlogMeter tells a standing queue on the path to one node, or in either process, from a single stall.
type backlogMeter struct {
	// baseline is the round trip without queueing, as of sampledAt.
	baseline  time.Duration
	sampledAt clock.Monotonic
	// slowSince is the end of the first of the consecutive slow round trips, or 0.
	slowSince       clock.Monotonic
	backloggedUntil clock.Monotonic
}

// recordEcho takes the send time of a frame that the node has newly echoed.
func (m *backlogMeter) recordEcho(now, sentAt clock.Monotonic) {
	roundTrip := now.Sub(sentAt)
	m.baseline = min(m.baseline+now.Sub(m.sampledAt)/baselineDivisor, roundTrip)
	m.sampledAt = now
	switch {
	case roundTrip-m.baseline < maxQueueingDelay:
		m.slowSince = 0
	case m.slowSince == 0:
		m.slowSince = now
	case sentAt >= m.slowSince:
		m.backloggedUntil = now.Add(overloadDuration)
	}
}

// isOverloaded reports whether most preferred nodes have a backlog. The gateway or all of them
// then lack CPU or bandwidth, and a new session would stop the admitted ones.
func (p *placer) isOverloaded() bool {
	backloggedCount := 0
	for _, peer := range p.preferred {
		if p.links.GetTime() < peer.State.backlog.backloggedUntil {
			backloggedCount++
		}
	}
	return 2*backloggedCount > len(p.preferred)
}
