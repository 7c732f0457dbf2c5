package detector

import "time"

// A single observer waits for Policy.Timeout, because one lost packet can stall a TCP
// connection for 200 ms. A second observer has another connection. If it gets no answer
// either, the peer itself is silent, and a shorter timeout suffices.

const (
	// probeExpiry is the gap between probes after which an observer starts anew.
	probeExpiry = 3 * TickInterval
	// retransmissionDelay exceeds the time in which Linux repairs one lost packet. A peer that answers the
	// second observer gets that long.
	retransmissionDelay = 250 * time.Millisecond
)

func (p *Policy) getConfirmedTimeout() time.Duration { return p.Timeout * 3 / 5 }

// getObserverTimeout returns for how long the second observer must get no answer.
func (p *Policy) getObserverTimeout() time.Duration { return p.Timeout / 10 }

// isConfirmableIn reports whether a second observer's confirmation would suffice
// after a further silence of delay.
func (p *Peer) isConfirmableIn(delay time.Duration) bool {
	d := p.detector
	if !p.IsReachable() || p.firstPingAt == 0 || p.policy.PingInterval > 2*TickInterval {
		return false
	}
	silence := min(p.GetSilence(), d.getAge(p.policyAt))
	return silence+delay >= p.policy.getConfirmedTimeout() && p.getPingAge()+delay >= p.GetAdaptiveTimeout()
}

// needsProbe starts the second observer early enough for any phase of the ticks, but only
// once a ping has been unanswered for a tick.
func (p *Peer) needsProbe() bool {
	leadTime := p.policy.getObserverTimeout() + 2*TickInterval
	return p.isConfirmableIn(leadTime) && p.getPingAge() > 0
}

// RecordProbe notes that another member asks about the peer. It returns for how long the
// pings for such requests have been unanswered, and whether to send one now.
func (p *Peer) RecordProbe() (unanswered time.Duration, needsPing bool) {
	now := p.detector.now.Running
	if p.firstProbeAt == 0 || now.Sub(p.lastProbeAt) > probeExpiry {
		p.firstProbeAt = now
		needsPing = true
	}
	p.lastProbeAt = now
	if needsPing || now.Sub(p.lastPingAt) >= TickInterval {
		p.lastPingAt = now
		needsPing = true
	}
	unanswered = now.Sub(p.firstProbeAt)
	if unanswered > 0 && p.isSending(unanswered) {
		return 0, needsPing
	}
	return unanswered, needsPing
}

// RecordObservation takes a second observer's result of RecordProbe for the current
// silence.
func (p *Peer) RecordObservation(unanswered time.Duration) {
	p.isConfirmed, p.isContradicted = unanswered >= p.policy.getObserverTimeout(), unanswered == 0
}

// IsConfirmed reports whether a second observer has had no answer in the current silence either.
func (p *Peer) IsConfirmed() bool { return p.isConfirmed }

// CheckConfirmation reports whether the peer has become suspected by two observers.
// Unlike Tick, it may be called at any time.
func (p *Peer) CheckConfirmation() bool {
	if !p.isConfirmed || !p.isConfirmableIn(0) || p.isSending(p.getPingAge()) {
		return false
	}
	return p.startSuspicion()
}
