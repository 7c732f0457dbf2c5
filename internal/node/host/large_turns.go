package host

import (
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// findLargestPeerTurn implements admission.Capacity.FindLargestPeerTurn.
func (h *Host) findLargestPeerTurn() (blockCount int) {
	for _, p := range h.services.Peers.ListPeers() {
		if p.IsReachable() && p.GetSilence() < wire.RenewalInterval && h.services.Settings.Self.CanPairWith(p.Member) {
			blockCount = max(blockCount, p.Load.LargestTurnBlocks)
		}
	}
	return blockCount
}

// announceLargeTurns sends the node's load to its peers once a large turn has started or ended,
// because their admission depends on it and an idle peer gets few frames.
func (h *Host) announceLargeTurns() {
	n := h.services
	var load wire.Load
	n.Ledger.DescribeMemory(&load, n.Settings.MemoryBytes)
	reservedChange, largestChange := load.ReservedBlocks-h.announced.ReservedBlocks, load.LargestTurnBlocks-h.announced.LargestTurnBlocks
	if !n.Ledger.IsLargeTurn(max(reservedChange, -reservedChange, largestChange, -largestChange), n.Settings.MemoryBytes) {
		return
	}
	h.announced = load
	for _, p := range n.Peers.ListPeers() {
		if p.Member.MemoryBytes > 0 && p.IsReachable() {
			p.ScheduleFrame()
		}
	}
}
