package detector

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxPingInterval spaces the pings to a peer that does not answer.
	maxPingInterval = 200 * time.Millisecond
	// maxRoundTrip plus the ping interval of a stream's peer is below its lease. A connection
	// with a longer backlog renews no lease, so it holds its streams as a dead one does. A peer
	// that is still sending gets that much longer, because its echo may wait in a backlog of
	// input, which a failover would add to. See journal/false-suspicion.md.
	maxRoundTrip = 400 * time.Millisecond
	// quarantineDuration is how long a peer is avoided after a suspicion.
	quarantineDuration = time.Second
)

// Policy states how closely a peer is watched. The zero value means not at all.
type Policy struct {
	// PingInterval is the time without progress after which a ping is sent.
	PingInterval time.Duration
	// Timeout is the time without progress after which the peer is suspected. A second
	// observer can shorten it if PingInterval is at most two ticks.
	Timeout time.Duration
}

// Actions are the results of Peer.Tick.
type Actions struct {
	// Ping asks for a ping to the peer, and Probe for a wire.Probe to a second observer.
	Ping, Probe bool
	// Suspect reports that the peer has become suspected.
	Suspect bool
}

// Peer decides whether one member has failed. Progress means that the member has
// echoed a recent frame, which proves both directions.
type Peer struct {
	detector  *Detector
	isSending func(period time.Duration) bool

	policy Policy
	// policyAt is when policy last changed.
	policyAt    clock.Running
	hasAnswered bool
	progressAt  clock.Running
	// firstPingAt is 0 unless a ping is unanswered.
	firstPingAt, lastPingAt clock.Running
	// isConfirmed reports that a second observer has had no answer since firstPingAt either.
	isConfirmed bool
	// isContradicted reports that the peer does answer that observer.
	isContradicted bool
	delays         delayHistory
	cpuState       wire.CPUState

	suspectedAt, recoveredAt, previousRecoveryAt clock.Running
	isRefused                                    bool
	refusals                                     refusalSeries

	// firstProbeAt is 0 unless a ping on behalf of another member is unanswered.
	firstProbeAt, lastProbeAt clock.Running
}

// NewPeer returns the state of a new peer. isSending reports whether its bytes have
// reached this machine within period, read or not.
func (d *Detector) NewPeer(isSending func(period time.Duration) bool) Peer {
	return Peer{detector: d, isSending: isSending, progressAt: d.now.Running}
}

// IsSuspected reports whether the peer has timed out or refuses connections.
func (p *Peer) IsSuspected() bool { return p.suspectedAt != 0 }

// IsRefused reports whether the peer has refused a connection since its last progress. That is only a
// hint that its process has ended; see KeepsRefusing.
func (p *Peer) IsRefused() bool { return p.isRefused }

// IsReachable reports whether the peer has answered and is not suspected.
func (p *Peer) IsReachable() bool { return p.hasAnswered && !p.IsSuspected() }

// IsQuarantined reports whether the peer was suspected too recently to be given
// new work while there is an alternative.
func (p *Peer) IsQuarantined() bool { return p.HasJustRecovered() || p.IsFlapping() }

// HasJustRecovered reports whether a suspicion has ended within quarantineDuration.
func (p *Peer) HasJustRecovered() bool {
	return p.recoveredAt != 0 && p.detector.getAge(p.recoveredAt) < quarantineDuration
}

// IsFlapping reports whether the peer has recovered from two suspicions within historyDuration.
func (p *Peer) IsFlapping() bool {
	return p.previousRecoveryAt != 0 && p.detector.getAge(p.previousRecoveryAt) < historyDuration
}

// IsSending reports whether bytes of the peer have reached this machine within period.
func (p *Peer) IsSending(period time.Duration) bool { return p.isSending(period) }

// GetSilence returns the time since the peer's last progress.
func (p *Peer) GetSilence() time.Duration { return p.detector.getAge(p.progressAt) }

// getPingAge returns for how long the pings of Tick have been unanswered.
func (p *Peer) getPingAge() time.Duration {
	if p.firstPingAt == 0 {
		return 0
	}
	return p.detector.getAge(p.firstPingAt)
}

// GetSuspicionAge returns for how long a suspected peer has been suspected.
func (p *Peer) GetSuspicionAge() time.Duration { return p.detector.getAge(p.suspectedAt) }

// RecordEcho takes the age of a frame that the peer has newly echoed. Unless that is too
// old, it is progress and ends any suspicion.
func (p *Peer) RecordEcho(age time.Duration) {
	// Only a ping is echoed at once, and an unwatched peer gets none. A member that lacks CPU may have
	// caused the delay itself, and would be no better than the peer.
	if p.policy.Timeout != 0 && age >= maxRoundTrip+p.policy.PingInterval && !p.detector.IsContended() {
		return
	}
	now := p.detector.now.Running
	if p.hasAnswered {
		p.recordRoundTrip(p.getPingAge())
	}
	if p.IsSuspected() {
		p.previousRecoveryAt = p.recoveredAt
		p.recoveredAt = now
		p.suspectedAt = 0
		p.isRefused = false
	}
	p.hasAnswered = true
	p.refusals.interrupt()
	p.progressAt = now
	p.firstPingAt, p.firstProbeAt = 0, 0
}

// RecordRefusal suspects the peer at once, and reports whether that is new.
func (p *Peer) RecordRefusal() bool {
	p.isRefused = true
	p.refusals.recordRefusal(p.detector.now.Running)
	return p.startSuspicion()
}

func (p *Peer) startSuspicion() (isNew bool) {
	if p.IsSuspected() {
		return false
	}
	p.suspectedAt = p.detector.now.Running
	if p.isRefused || p.isConfirmed {
		p.detector.failedAt = p.suspectedAt
	}
	return true
}

// Tick applies policy until the next call.
func (p *Peer) Tick(policy Policy) Actions {
	now := p.detector.now.Running
	if policy != p.policy {
		p.policy = policy
		p.policyAt = now
	}
	p.refusals.expirePing(now)
	var actions Actions
	// The first ping leaves at the tick that is nearest to PingInterval.
	if policy.Timeout == 0 || p.GetSilence() < policy.PingInterval-TickInterval/2 && p.IsReachable() {
		p.firstPingAt = 0
		return actions
	}
	actions.Ping = p.firstPingAt == 0 || now.Sub(p.lastPingAt) >= min(policy.PingInterval, maxPingInterval)
	if actions.Ping {
		p.lastPingAt = now
		p.refusals.recordPing(now)
	}
	if p.firstPingAt == 0 {
		p.firstPingAt = now
		p.isConfirmed, p.isContradicted = false, false
	}
	if !p.IsSuspected() && p.hasTimedOut() {
		actions.Suspect = p.startSuspicion()
	}
	actions.Probe = p.needsProbe()
	return actions
}

// hasTimedOut reports whether this member's own observations justify a suspicion.
func (p *Peer) hasTimedOut() bool {
	timeout := p.policy.Timeout
	// The second condition gives a peer time to answer after the policy became stricter.
	if p.GetSilence() < timeout || p.getPingAge() < max(timeout*3/5, p.GetAdaptiveTimeout()) {
		return false
	}
	if p.isContradicted && p.getPingAge() < retransmissionDelay {
		return false
	}
	return p.GetSilence() >= timeout+maxRoundTrip || !p.isSending(timeout)
}
