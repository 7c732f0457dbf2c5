package link

import (
	"cmp"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Policy states how closely a peer is watched.
type Policy = detector.Policy

// Peer is the state of the link to one member.
type Peer[State any] struct {
	// Peer answers IsSuspected and similar queries. Only the Table updates it.
	detector.Peer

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
	// outbox is empty, or has space for a header and then the next frame's messages.
	outbox          []byte
	queued, pingDue bool
	// Frame sequence numbers; see wire.Header.
	sentAt, receivedAt, echo, lossAt, handledLossAt clock.Monotonic
	// requestedEcho is the time of the earliest RequestEcho that echo has yet to reach, or 0.
	requestedEcho clock.Monotonic
	echoDelay     time.Duration
	// sampledAt is receivedAt as of the last sample of path.
	sampledAt clock.Monotonic
	// healthyEcho is the result of GetHealthyEcho.
	healthyEcho clock.Monotonic

	// departedAt is when Registered last became false, or 0.
	departedAt clock.Running
	// isOnlyPinged is set while only Table.pingDeparted has used the peer. Its refusal is then no new failure.
	isOnlyPinged bool

	nextPolicy Policy
	usedAt     clock.Running
	// observer is the second observer of the current silence, or nil.
	observer  *Peer[State]
	path      detector.Path
	relay     relayState[State]
	fragments fragmentState
}

func (p *Peer[State]) resolveMember() {
	member, isRegistered := p.table.members.FindMember(p.ID)
	p.Member = cmp.Or(member, p.Member)
	if p.Registered && !isRegistered {
		p.departedAt = p.table.GetRunTime()
	}
	p.Registered = isRegistered
}

// HasEnded reports whether the peer's process appears to be gone, and its sessions with it: it has no
// registration, and keeps refusing connections or is silent. Silence counts only once another node has taken the
// peer's name, or once it has lasted for membership.ReturnTimeout. The membership may be outdated,
// and a firewall can refuse, so a final error also needs Table.NewPrecondition.
func (p *Peer[State]) HasEnded() bool {
	mayReturn := p.table.members.IsExpected(p.table.GetRunTime(), p.ID)
	return !p.Registered && (p.KeepsRefusing(p.departedAt) || (p.IsSuspected() && !mayReturn)) // rule 13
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

func (p *Peer[State]) schedulePing() {
	p.pingDue = true
	p.ScheduleFrame()
}

// RequestEcho pings the peer. Once GetEcho reaches the result, the peer has handled all earlier
// messages, except those of lost frames.
func (p *Peer[State]) RequestEcho() clock.Monotonic {
	p.schedulePing()
	p.requestedEcho = cmp.Or(p.requestedEcho, max(p.table.GetTime(), p.sentAt+1))
	return p.sentAt + 1
}

// GetEchoDelay returns the time that the last RequestEcho with an answer has taken.
func (p *Peer[State]) GetEchoDelay() time.Duration { return p.echoDelay }

// recordEcho takes a wire.Header.Echo that exceeds the earlier ones.
func (p *Peer[State]) recordEcho(echo clock.Monotonic) {
	now := p.table.GetTime()
	if p.echo = echo; p.requestedEcho != 0 && echo >= p.requestedEcho {
		p.echoDelay, p.requestedEcho = now.Sub(p.requestedEcho), 0
	}
	p.RecordEcho(now.Sub(echo))
}

// Watch applies policy at the next Table.Tick, unless a stricter one is given.
func (p *Peer[State]) Watch(policy Policy) {
	if p.nextPolicy.Timeout == 0 || policy.Timeout < p.nextPolicy.Timeout {
		p.nextPolicy = policy
	}
}

// GetEcho returns the local time at which the latest frame that the peer has
// echoed was sent, or 0. The peer sent its latest frame after that time.
func (p *Peer[State]) GetEcho() clock.Monotonic { return p.echo }

// applyPolicy pings, probes or suspects the peer as the last calls of Watch require.
func (p *Peer[State]) applyPolicy() {
	if p.nextPolicy.Timeout != 0 {
		p.usedAt = p.table.GetRunTime()
	}
	actions := p.Tick(p.nextPolicy)
	if actions.Ping || p.needsLossMeasurement() {
		p.schedulePing()
	}
	p.nextPolicy = Policy{}
	if actions.Probe || p.AwaitsConfirmation() {
		p.askObserver()
	} else {
		p.observer = nil
	}
	if actions.Suspect {
		p.table.handler.HandleSuspicion(p)
	}
}
