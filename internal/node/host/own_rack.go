package host

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ownRack follows the memory of the other nodes of the node's rack. They are no partners, but beside a full
// partner they decide too whether the survivors of a failure can hold a further turn.
type ownRack struct {
	partners, members []*wire.Member
}

// newOwnRack lists no members in a cluster with more nodes than partners, where a few nodes hardly change the sum.
func newOwnRack(self *wire.Member, peerSet placement.PeerSet) ownRack {
	if slices.ContainsFunc(peerSet.Fallbacks, func(member *wire.Member) bool { return member.Rack != self.Rack }) {
		return ownRack{}
	}
	return ownRack{peerSet.Partners, peerSet.Fallbacks}
}

// watchOwnRack must run at each tick.
func (h *Host) watchOwnRack() {
	nodes := h.services.Peers
	isFull := func(member *wire.Member) bool { return nodes.GetPeer(member.ID).Load.Has(wire.LoadFull) }
	if len(h.ownRack.members) > 0 && slices.ContainsFunc(h.ownRack.partners, isFull) {
		for _, member := range h.ownRack.members {
			nodes.WatchLoad(member.ID)
		}
	}
}

// listOwnRackMemory implements admission.Capacity.ListOwnRack.
func (h *Host) listOwnRackMemory() (nodes []admission.PartnerMemory) {
	n := h.services
	for _, p := range n.Peers.ListPeers() {
		isListed := slices.ContainsFunc(h.ownRack.members, func(member *wire.Member) bool { return member.ID == p.ID })
		if isListed && p.IsReachable() && p.GetSilence() < wire.RenewalInterval && n.Peers.IsUsable(p.ID) && p.Member.MemoryBytes > 0 {
			nodes = append(nodes, admission.PartnerMemory{ReservedBytes: n.Settings.GetBlockBytes(p.Load.ReservedBlocks), MemoryBytes: p.Member.MemoryBytes})
		}
	}
	return nodes
}
