package link

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// pathTimeout is the age at which a frame no longer shows that its path works.
	pathTimeout = 400 * time.Millisecond
	// maxDirectLag is the delay behind its relayed copy at which a frame no longer shows that the direct
	// path works. With a ping interval, twice that is within wire.GatewayLease.
	maxDirectLag = 200 * time.Millisecond
	// relayDuration is how long a relay is used after the last sign that it is needed.
	relayDuration = time.Second
	// relaySearchInterval spaces the probes of FindRelay. A candidate pings the peer
	// at one probe, and reports the answer at the next.
	relaySearchInterval = 100 * time.Millisecond
	// maxRelaySilence is the silence after which a relay no longer counts on reaching a peer.
	maxRelaySilence = 2 * relaySearchInterval
)

// relayState tracks the direct and the relayed path to one peer.
type relayState[State any] struct {
	// peer gets a copy of every frame before the time until.
	peer  *Peer[State]
	until clock.Running
	// directAt and relayedAt are when a frame last arrived on each path.
	directAt, relayedAt clock.Running
	// relayedSentAt is wire.Header.SentAt of the frame that arrived at relayedAt.
	relayedSentAt clock.Monotonic
	// searchAt is when FindRelay last sent probes. The first offer ends isSearching.
	searchAt    clock.Running
	isSearching bool
}

// FindRelay looks for a node that exchanges frames with both this member and the peer,
// and then sends a copy of every frame through it. The peer answers along both paths for
// as long as a direction of the direct one is cut or slow. Call it before every Tick while the
// peer is suspected or late.
func (p *Peer[State]) FindRelay(listCandidates func() []wire.MemberID) {
	now := p.table.GetRunTime()
	// If either end lacks CPU, that explains a late echo, and a relay would double their frames.
	if !p.IsSuspected() && (p.IsContended() || p.table.IsContended()) {
		return
	}
	// After a crash the peer is suspected at once, and replaced before pathTimeout.
	if (p.GetSilence() < pathTimeout && !p.IsLate()) || now.Sub(p.relay.searchAt) < relaySearchInterval {
		return
	}
	p.relay.searchAt = now
	p.relay.isSearching = true
	for _, id := range listCandidates() {
		if id != p.ID {
			p.table.GetPeer(id).Send(p.newProbe())
		}
	}
}

// offerRelay notes that candidate reaches the peer.
func (p *Peer[State]) offerRelay(candidate *Peer[State]) {
	if p.relay.isSearching && !candidate.isRelayed() {
		p.relay.isSearching = false
		p.useRelay(candidate)
		p.schedulePing()
	}
}

func (p *Peer[State]) useRelay(relay *Peer[State]) {
	p.relay.peer = relay
	p.relay.until = p.table.GetRunTime().Add(relayDuration)
}

func (p *Peer[State]) isRelayed() bool { return p.table.GetRunTime() < p.relay.until }

// canBeRelayedTo reports whether frames that this member forwards would reach the peer.
func (p *Peer[State]) canBeRelayedTo() bool {
	return p.IsReachable() && !p.isRelayed() && p.GetSilence() < maxRelaySilence
}

func (p *Peer[State]) isRecent(instant clock.Running) bool {
	return instant != 0 && p.table.GetRunTime().Sub(instant) < pathTimeout
}

// recordArrival notes the path of a frame. relay is nil for the direct one.
func (p *Peer[State]) recordArrival(header *wire.Header, relay *Peer[State]) {
	if relay == nil {
		if p.getDirectLag(header) < maxDirectLag {
			p.relay.directAt = p.table.GetRunTime()
		}
		return
	}
	p.relay.relayedAt, p.relay.relayedSentAt = p.table.GetRunTime(), header.SentAt
	if !header.HasDirectPath || !p.isRecent(p.relay.directAt) {
		p.useRelay(relay)
	}
}

// getDirectLag returns by how much a frame that has just arrived directly is slower than the relay, or 0.
func (p *Peer[State]) getDirectLag(header *wire.Header) time.Duration {
	if header.SentAt > p.relay.relayedSentAt {
		return 0
	}
	return p.relay.relayedSentAt.Sub(header.SentAt) + p.table.GetRunTime().Sub(p.relay.relayedAt)
}

// IsLate reports whether the peer's latest echo is too old for wire.GatewayLease, as on a slow path.
func (p *Peer[State]) IsLate() bool {
	return p.echo != 0 && p.table.GetTime().Sub(p.echo) > wire.GatewayLease
}

// hasDirectPath implements wire.Header.HasDirectPath.
func (p *Peer[State]) hasDirectPath() bool {
	return p.isRecent(p.relay.directAt) && !p.IsSuspected() && !p.IsLate()
}

// relayFrame sends a copy of frame through the peer's relay, if it has one.
func (p *Peer[State]) relayFrame(frame []byte) {
	if p.isRelayed() && !p.relay.peer.isRelayed() {
		p.relay.peer.queueRelay(wire.Relay{Source: p.table.self, Destination: p.ID, Frame: frame})
	}
}

func (t *Table[State]) handleRelay(from *Peer[State], message *wire.Relay) error {
	frame := from.fragments.addFragment(message)
	if len(frame) == 0 {
		from.ScheduleFrame() // further fragments depend on its echo and its wire.Load
		return nil
	}
	if message.Destination == t.self {
		return t.readFrame(&t.relayReader, t.GetPeer(message.Source), from, frame)
	}
	// Forwarding along a relayed path could send the frame back to its source,
	// which would wrap it again, without end.
	destination := t.GetPeer(message.Destination)
	if message.Source == from.ID && !destination.isRelayed() {
		destination.queueRelay(wire.Relay{Source: message.Source, Destination: message.Destination, Frame: frame})
	}
	return nil
}
