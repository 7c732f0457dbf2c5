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

// newOwnRack lists no members in a cluster with more nodes than partners, where Host.watchPeerSet follows them.
func newOwnRack(self *wire.Member, peerSet placement.PeerSet) ownRack {
	if hasOtherRackFallback(self, peerSet) {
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
func (h *Host) listOwnRackMemory() []admission.PartnerMemory { return h.listMemory(h.ownRack.members) }
