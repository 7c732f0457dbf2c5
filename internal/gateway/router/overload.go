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
	// One step adds a stepDivisor-th of the calls, which lengthens a queue of maxQueueingDelay by maxPlateauDelay.
	stepDivisor      = 8
	minStepCallCount = 8
	maxPlateauDelay  = maxQueueingDelay / stepDivisor
	// A baseline rises by one baselineDivisor-th of the elapsed time, so that it follows a longer path.
	baselineDivisor = 1000
	// overloadDuration is how long a slow round trip counts.
	overloadDuration = 2 * time.Second
	// maxHoldDuration is how long the baselines stay constant while all sessions are refused. A queue shrinks
	// meanwhile as calls end. A delay that remains may be a longer path, so the baselines have to follow it.
	maxHoldDuration = 30 * time.Second
)

// delayFilter tells a lasting increase of the round trip from a single stall.
type delayFilter struct {
	// baseline is the least round trip, as of sampledAt.
	baseline  time.Duration
	sampledAt clock.Monotonic
	// slowSince is the end of the first of the consecutive slow round trips, or 0.
	slowSince clock.Monotonic
}

// recordEcho reports whether this round trip, and one that ended before its start, exceed the baseline by maxDelay.
func (f *delayFilter) recordEcho(now, sentAt clock.Monotonic, maxDelay time.Duration) bool {
	roundTrip := now.Sub(sentAt)
	if f.sampledAt == 0 {
		f.baseline = roundTrip
	}
	f.baseline = min(f.baseline+now.Sub(f.sampledAt)/baselineDivisor, roundTrip)
	f.sampledAt = now
	if roundTrip-f.baseline < maxDelay {
		f.slowSince = 0
	} else if f.slowSince == 0 {
		f.slowSince = now
	}
	return f.slowSince != 0 && sentAt >= f.slowSince
}

// holdBaseline keeps the time until now from raising the baseline.
func (f *delayFilter) holdBaseline(now clock.Monotonic) {
	if f.sampledAt != 0 {
		f.sampledAt = now
	}
}

// backlogMeter detects a standing queue on the path to one node, or in either process. A queue grows
// with the gateway's calls and a longer path does not. So a slow round trip that more calls have not caused
// is a plateau, on which they may increase by one step in each overloadDuration. See
// journal/bug-longer-path-refuses-sessions.md.
type backlogMeter struct {
	path, plateau delayFilter
	// plateauCallCount is the number of calls at the latest round trip that was not slow for plateau.
	plateauCallCount int
	// callLimit applies until limitedUntil, and does not increase before nextStepAt.
	callLimit                int
	limitedUntil, nextStepAt clock.Monotonic
	// holdUntil is maxHoldDuration after the latest echo at which a call could be admitted.
	holdUntil clock.Monotonic
}

func addStep(callCount int) int { return callCount + max(callCount/stepDivisor, minStepCallCount) }

// recordEcho takes the send time of a frame that the node has newly echoed, and the gateway's number of calls.
func (m *backlogMeter) recordEcho(now, sentAt clock.Monotonic, callCount int) {
	if !m.isBacklogged(now, 1) {
		m.holdUntil = now.Add(maxHoldDuration)
	} else if now < m.holdUntil { // The baselines would follow the queue, and admit more and more.
		m.path.holdBaseline(now)
		m.plateau.holdBaseline(now)
	}
	exceedsPlateau := m.plateau.recordEcho(now, sentAt, maxPlateauDelay)
	if m.plateau.slowSince == 0 {
		m.plateauCallCount = callCount
	}
	if !m.path.recordEcho(now, sentAt, maxQueueingDelay) {
		return
	}
	// Calls were admitted until the first slow round trip, and only end after it.
	isFirst := now >= m.limitedUntil
	if exceedsPlateau && (callCount <= m.plateauCallCount-m.plateauCallCount/stepDivisor || (isFirst && callCount <= addStep(m.plateauCallCount))) {
		m.plateau = delayFilter{}
	}
	m.limitedUntil = now.Add(overloadDuration)
	switch {
	case exceedsPlateau || now.Sub(sentAt) >= wire.GatewayLease:
		m.callLimit, m.nextStepAt = 0, m.limitedUntil
	case now >= m.nextStepAt:
		m.callLimit, m.nextStepAt = addStep(callCount), m.limitedUntil
	}
}

// needsPing reports whether a round trip that ended at now has to be confirmed by a ping. A node echoes
// any other frame only with its next one.
func (m *backlogMeter) needsPing(now clock.Monotonic) bool {
	return now < m.limitedUntil && m.plateau.slowSince == now
}

// isBacklogged takes the number of calls, including the one to admit.
func (m *backlogMeter) isBacklogged(now clock.Monotonic, callCount int) bool {
	return now < m.limitedUntil && callCount > m.callLimit
}

// isOverloaded reports whether most preferred nodes have a backlog. The gateway or all of them
// then lack CPU or bandwidth, and a new session would stop the admitted ones.
func (p *placer) isOverloaded(callCount int) bool {
	backloggedCount := 0
	for _, peer := range p.preferred {
		if peer.State.backlog.isBacklogged(p.links.GetTime(), callCount) {
			backloggedCount++
		}
	}
	return 2*backloggedCount > len(p.preferred)
}
