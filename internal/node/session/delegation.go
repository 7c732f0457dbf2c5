package session

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// delegateSwap asks the other members to repeat a swap that has timed out. A node
// that is cut off from the directory would otherwise keep a healthy session sealed
// until the cut ends (rule 4). Failovers do not delegate: that would add to the
// directory's load after the loss of a rack, when it is highest.
func (h *Host) delegateSwap(r *replica) {
	if !r.isUrgent() && len(r.change.calls) == 0 {
		return
	}
	for _, member := range removeMember(r.record.ListMembers(), h.self) {
		h.links.GetPeer(member).Send(&wire.Delegation{Version: r.change.version, Next: r.change.next})
	}
}

// handleDelegation sends the proposer's own swap, which is as safe as a late
// delivery of it.
func (h *Host) handleDelegation(from *peer, delegation *wire.Delegation) {
	next := &delegation.Next
	switch r := h.replicas[next.UID]; {
	case r == nil || next.Proposer != from.ID || !isValidRecord(next):
	case r.record.Epoch >= next.Epoch:
		from.Send(&wire.Notice{Record: r.record})
	case r.record.Epoch+1 == next.Epoch && r.record.HasMember(from.ID) && r.change == nil && r.directoryCall == 0:
		h.callDirectory(r, newSwap(delegation.Version, *next))
	}
}
