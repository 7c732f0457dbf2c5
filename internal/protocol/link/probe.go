package link

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// confirmationTimeout is the lead that the healthy end of a lossy path gets for its failovers.
const confirmationTimeout = 500 * time.Millisecond

// AwaitsConfirmation reports whether the suspected peer should not be replaced yet, because this
// member may be the cause of its silence, and no second observer has confirmed it.
func (p *Peer[State]) AwaitsConfirmation() bool {
	hasEvidence := p.IsConfirmed() || p.IsRefused() || p.IsDegraded()
	return p.IsSuspected() && !hasEvidence && p.table.IsLocallyDegraded() && p.GetSuspicionAge() < confirmationTimeout
}

// newProbe names the current silence by the last echo, which any progress changes.
func (p *Peer[State]) newProbe() *wire.Probe {
	return &wire.Probe{Target: p.ID, Round: int64(p.echo)}
}

// askObserver asks one other node whether the peer is silent towards it too.
func (p *Peer[State]) askObserver() {
	if p.observer == nil {
		p.observer = p.selectObserver()
	}
	if p.observer != nil {
		p.observer.Send(p.newProbe())
		p.table.observed = append(p.table.observed, p)
	}
}

// selectObserver returns the node that has answered last, which is the least likely to
// have failed together with the peer, or nil. It prefers those outside the peer's rack.
func (p *Peer[State]) selectObserver() (best *Peer[State]) {
	sharesRack := func(other *Peer[State]) bool { return other.Member.Rack == p.Member.Rack }
	for _, other := range p.table.peers {
		if other == p || other.Member.Kind != wire.KindNode || !other.IsReachable() {
			continue
		}
		if best == nil || sharesRack(best) && !sharesRack(other) ||
			sharesRack(best) == sharesRack(other) && other.GetSilence() < best.GetSilence() {
			best = other
		}
	}
	return best
}

func (t *Table[State]) handleProbe(from *Peer[State], probe *wire.Probe) {
	if probe.Target == t.self {
		return
	}
	target := t.GetPeer(probe.Target)
	if !target.Registered && target.echo == 0 {
		return // Without the target's address, its silence would prove nothing.
	}
	unanswered, needsPing := target.RecordProbe()
	if needsPing {
		target.schedulePing()
	}
	from.Send(&wire.ProbeReply{Probe: *probe, IsReachable: target.canBeRelayedTo(), Unanswered: unanswered})
}

func (t *Table[State]) handleProbeReply(from *Peer[State], reply *wire.ProbeReply) {
	target := t.byID[reply.Target]
	if target == nil || reply.Probe != *target.newProbe() {
		return
	}
	if reply.IsReachable {
		target.offerRelay(from)
	}
	if from == target.observer {
		target.RecordObservation(reply.Unanswered)
	}
}

// checkConfirmations follows every frame, so that a suspicion does not wait for a tick.
func (t *Table[State]) checkConfirmations() {
	for _, peer := range t.observed {
		isNew := peer.CheckConfirmation()
		if isNew {
			t.handler.HandleSuspicion(peer)
		}
	}
}
