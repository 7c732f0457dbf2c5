package host

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// hasOtherRackFallback reports whether the scatter width excludes a node of another rack from the partners of self.
func hasOtherRackFallback(self *wire.Member, peerSet placement.PeerSet) bool {
	return slices.ContainsFunc(peerSet.Fallbacks, func(member *wire.Member) bool { return member.Rack != self.Rack })
}

// watchPeerSet must run at each tick. An overfull node pings h.peerSet, which tells those nodes its load.
// They then ping their own sets, because their admission depends on every member's reservations.
func (h *Host) watchPeerSet() {
	n := h.services
	if len(h.peerSet) == 0 {
		return
	}
	isOverfull := func(p *peers.Peer) bool {
		return !n.Ledger.HasSpaceBelowLimit(p.Member, &p.Load, 0) && h.isMemoryKnown(p, h.peerSet)
	}
	if n.Ledger.IsOverfull() || slices.ContainsFunc(n.Peers.ListPeers(), isOverfull) {
		for _, member := range h.peerSet {
			n.Peers.WatchLoad(member.ID)
		}
	}
}

// listPeerSetMemory implements admission.Capacity.ListPeerSet.
func (h *Host) listPeerSetMemory() []admission.PartnerMemory { return h.listMemory(h.peerSet) }

// listMemory returns the memory of the members that satisfy isMemoryKnown.
func (h *Host) listMemory(members []*wire.Member) (nodes []admission.PartnerMemory) {
	n := h.services
	for _, p := range n.Peers.ListPeers() {
		if h.isMemoryKnown(p, members) {
			nodes = append(nodes, admission.PartnerMemory{ReservedBytes: n.Settings.GetBlockBytes(p.Load.ReservedBlocks), MemoryBytes: p.Member.MemoryBytes})
		}
	}
	return nodes
}

// isMemoryKnown reports whether p is one of members, is usable, and has recently reported its reservations.
func (h *Host) isMemoryKnown(p *peers.Peer, members []*wire.Member) bool {
	isListed := slices.ContainsFunc(members, func(member *wire.Member) bool { return member.ID == p.ID })
	return isListed && p.IsReachable() && p.GetSilence() < wire.RenewalInterval && h.services.Peers.IsUsable(p.ID) && p.Member.MemoryBytes > 0
}
