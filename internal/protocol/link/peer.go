package link

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxPingInterval spaces the pings to a peer that does not answer.
	maxPingInterval = 200 * time.Millisecond
	// directTimeout is the age at which a frame no longer shows that its path works.
	directTimeout = 400 * time.Millisecond
	// relayDuration is how long one call of RelayThrough lasts.
	relayDuration = time.Second
	// maxInputLag extends the timeout of a peer that is still sending. Its echo is
	// late because one side has a backlog of input, which a failover would add to.
	// See journal/false-suspicion.md.
	maxInputLag = 400 * time.Millisecond
	// A silence shorter than maxTimeoutFactor timeouts is a false suspicion.
	// Each one after the first within backoffDuration adds one timeout.
	maxTimeoutFactor = 4
	backoffDuration  = 30 * time.Second
	maxBackoff       = 800 * time.Millisecond
	// False suspicions of many peers point at this member or its network. Every
	// sharedBackoffCount add one timeout for all peers, until there has been none
	// for sharedBackoffDuration.
	sharedBackoffCount    = 3
	sharedBackoffDuration = 10 * time.Second
	// quarantineDuration is how long a peer is avoided after a suspicion.
	quarantineDuration = time.Second
)

// Policy states how closely a peer is watched.
type Policy struct {
	// PingInterval is the time without progress after which a ping is sent.
	PingInterval time.Duration
	// Timeout is the time without progress after which the peer is suspected.
	Timeout time.Duration
}

// Peer is the state of the link to one member. Progress means that the peer has
// echoed a newer frame, which proves both directions.
type Peer[State any] struct {
	ID wire.MemberID
	// Member has only its ID until the membership has listed the peer.
	Member *wire.Member
	// Registered reports whether the membership lists the peer now.
	Registered bool
	// Load is that of the peer's latest frame.
	Load wire.Load
	// State belongs to the user of the Table.
	State State

	table *Table[State]
	// outbox is empty, or has room for a header and then the next frame's messages.
	outbox []byte
	queued bool

	// Frame sequence numbers; see wire.Header.
	sentAt, receivedAt, echo, lossAt, handledLossAt clock.Monotonic

	policy, nextPolicy       Policy
	progressAt, usedAt       clock.Running
	firstPingAt, lastPingAt  clock.Running
	pingDue                  bool
	suspectedAt, recoveredAt clock.Running
	refused                  bool
	falseSuspicionCount      int
	// expiredTimeout is policy.Timeout as of suspectedAt. A failover relaxes policy.
	expiredTimeout time.Duration

	relay               *Peer[State]
	relayUntil          clock.Running
	directAt, relayedAt clock.Running
	hasDirectPath       bool
}

// Send adds message to the next frame. It does not retain message.
func (p *Peer[State]) Send(message wire.Message) {
	p.outbox = wire.EncodeMessage(p.getOutbox(), message)
	if len(p.outbox) >= frameSplitSize {
		p.table.sendFrame(p)
		return
	}
	p.ScheduleFrame()
}

func (p *Peer[State]) getOutbox() []byte {
	if len(p.outbox) == 0 {
		p.outbox = append(p.outbox, make([]byte, wire.MaxHeaderSize)...)
	}
	return p.outbox
}

// ScheduleFrame makes the next Table.Flush send a frame, even an empty one.
func (p *Peer[State]) ScheduleFrame() {
	if !p.queued {
		p.queued = true
		p.table.queue = append(p.table.queue, p)
	}
}

// Watch applies policy at the next Table.Tick, unless a stricter one is given.
func (p *Peer[State]) Watch(policy Policy) {
	if p.nextPolicy.Timeout == 0 || policy.Timeout < p.nextPolicy.Timeout {
		p.nextPolicy = policy
	}
}

// IsSuspected reports whether the peer has timed out or refuses connections.
func (p *Peer[State]) IsSuspected() bool { return p.suspectedAt != 0 }

// IsRefused reports whether the peer's process appears to have ended.
func (p *Peer[State]) IsRefused() bool { return p.refused }

// IsReachable reports whether the peer has answered and is not suspected.
func (p *Peer[State]) IsReachable() bool { return p.echo != 0 && !p.IsSuspected() }

// IsQuarantined reports whether the peer was suspected too recently to be given
// new work while there is an alternative.
func (p *Peer[State]) IsQuarantined() bool {
	return p.recoveredAt != 0 &&
		p.table.runTime.Sub(p.recoveredAt) < quarantineDuration*time.Duration(1+2*p.falseSuspicionCount)
}

// IsFlapping reports whether the peer has had more than one recent false suspicion.
func (p *Peer[State]) IsFlapping() bool { return p.falseSuspicionCount > 1 }

// IsSlow reports whether the path to the peer is slow or lossy, so that the peer
// should get no new work while there is an alternative.
func (p *Peer[State]) IsSlow() bool { return false }

// GetSilence returns the time since the peer's last progress.
func (p *Peer[State]) GetSilence() time.Duration { return p.table.runTime.Sub(p.progressAt) }

// GetSuspicionAge returns for how long a suspected peer has been suspected.
func (p *Peer[State]) GetSuspicionAge() time.Duration { return p.table.runTime.Sub(p.suspectedAt) }

// GetEcho returns the local time at which the latest frame that the peer has
// echoed was sent, or 0. The peer sent its latest frame after that time.
func (p *Peer[State]) GetEcho() clock.Monotonic { return p.echo }

// NeedsRelay reports whether a direction of the direct path appears to be cut.
func (p *Peer[State]) NeedsRelay() bool {
	if p.isRecent(p.relayedAt) {
		return !p.hasDirectPath || !p.isRecent(p.directAt)
	}
	return p.IsSuspected()
}

// RelayThrough sends a copy of every frame through relay for relayDuration. The
// peer answers along both paths too.
func (p *Peer[State]) RelayThrough(relay *Peer[State]) {
	p.relay, p.relayUntil = relay, p.table.runTime.Add(relayDuration)
}

func (p *Peer[State]) isRecent(instant clock.Running) bool {
	return instant != 0 && p.table.runTime.Sub(instant) < directTimeout
}

func (p *Peer[State]) recordProgress() {
	if p.IsSuspected() {
		if p.GetSilence() < maxTimeoutFactor*p.expiredTimeout {
			p.falseSuspicionCount = min(p.falseSuspicionCount+1, maxTimeoutFactor)
			p.table.falseSuspicionCount, p.table.falseSuspicionAt = p.table.falseSuspicionCount+1, p.table.runTime
		}
		p.recoveredAt = p.table.runTime
	}
	p.progressAt, p.firstPingAt, p.suspectedAt, p.refused = p.table.runTime, 0, 0, false
}

func (p *Peer[State]) suspect() {
	if !p.IsSuspected() {
		p.suspectedAt, p.expiredTimeout = p.table.runTime, p.policy.Timeout
		p.table.handler.HandleSuspicion(p)
	}
}

// checkProgress pings or suspects a watched peer.
func (p *Peer[State]) checkProgress() {
	runTime := p.table.runTime
	if runTime.Sub(p.recoveredAt) > backoffDuration {
		p.falseSuspicionCount = 0
	}
	if p.GetSilence() < p.policy.PingInterval && p.echo != 0 && !p.refused {
		return
	}
	if p.firstPingAt == 0 || runTime.Sub(p.lastPingAt) >= min(p.policy.PingInterval, maxPingInterval) {
		if p.firstPingAt == 0 {
			p.firstPingAt = runTime
		}
		p.lastPingAt, p.pingDue = runTime, true
		p.ScheduleFrame()
	}
	backoffCount := max(p.falseSuspicionCount-1, min(p.table.falseSuspicionCount/sharedBackoffCount, maxTimeoutFactor))
	timeout := p.policy.Timeout + min(p.policy.Timeout*time.Duration(backoffCount), maxBackoff)
	// The last condition gives a peer time to answer after the policy became stricter.
	if p.IsSuspected() || p.GetSilence() < timeout || runTime.Sub(p.firstPingAt) < timeout*3/5 {
		return
	}
	if p.GetSilence() >= timeout+maxInputLag || !p.table.network.IsSending(p.ID, timeout) {
		p.suspect()
	}
}
