package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A live block is one that a generated token has completed. Its owner pushes it if
// both nodes have room, and otherwise sends a wire.BlockOffer. The buddy then
// requests it ahead of all other blocks, and the token waits for that.
const (
	// limitShare is the traffic of one second at which live blocks wait too. Large
	// bursts reach their limit regularly, so it leaves room for all packet headers.
	limitShare      = 0.96
	largeLimitShare = 0.93
	// maxBurstShare bounds one block from each admitted stream, and so a token's wait.
	maxBurstShare = 1.5
	// A block is sent whole, so no stream is admitted if one exceeds maxBlockShare.
	maxBlockShare = 1.0 / 3
)

// hasRoomForLiveBlocks reports whether blockCount more blocks may pass m now. If
// blocks are large, it leaves room for the tokens that may follow them.
func (h *Host) hasRoomForLiveBlocks(m *meter, streamCount, blockCount int) bool {
	byteCount, share := blockCount*h.config.Engine.BlockSize, limitShare
	if h.isBurstLarge(m, streamCount) {
		byteCount, share = byteCount+m.pendingBytes+h.getTokenReserve(streamCount), largeLimitShare
	}
	return float64(m.lastSecond.GetTotal(h.now)+byteCount) <= share*h.config.GetLinkBudget()
}

// getTokenReserve returns the bytes of the tokens that can follow a second's blocks.
// Those of streams that complete a block every second are in the last second already.
func (h *Host) getTokenReserve(streamCount int) int {
	if h.config.TokenRate >= float64(h.config.Engine.TokensPerBlock) {
		return 0
	}
	tokenCount := min(streamCount*h.config.Engine.TokensPerBlock, int(h.config.GetLinkBudget())/h.budget.tokenBytes)
	return tokenCount * tokenOverhead
}

func (h *Host) canSendLiveBlock() bool {
	return h.hasRoomForLiveBlocks(&h.budget.sent, h.totals.owned.streams*h.config.BuddyCount, 1)
}

// canPush reports whether a live block may be sent to p without a request.
func (h *Host) canPush(p *peer) bool {
	return !p.Load.Has(wire.LoadCongested) && h.isUpToDate(p) && !h.budget.sent.isBlockWaiting && h.canSendLiveBlock()
}

// isUpToDate reports whether p sent its latest frame after the node's last stall, and
// after it was last suspected. Before that, p may have stopped keeping room for the
// node's blocks.
func (h *Host) isUpToDate(p *peer) bool { return p.GetEcho() >= max(h.resumedAt, p.State.suspectedAt) }

// updateCongestion reports whether p must stop pushing blocks. A stream can push
// only one block before an Ack tells it so, so there must be room for one from each.
func (h *Host) updateCongestion(p *peer) bool {
	m, streamCount, blockCount := &h.budget.received, h.totals.backed.streams, 0
	if h.isBurstLarge(m, streamCount) {
		blockCount = streamCount
	}
	receiver, isCongested := &p.State.inbound, m.isBlockWaiting || !h.hasRoomForLiveBlocks(m, streamCount, blockCount)
	if !isCongested {
		receiver.congestedSince, receiver.pushCount = 0, min(p.State.backedStreams, blockCount)
	} else if receiver.congestedSince == 0 {
		receiver.congestedSince = h.now
	}
	return isCongested
}

// countExpectedBlocks returns the blocks that are requested from p, or that it may
// push because it has not yet echoed a frame with wire.LoadCongested.
func countExpectedBlocks(p *peer) int {
	receiver := &p.State.inbound
	switch {
	case p.IsSuspected():
		return 0
	case receiver.congestedSince == 0 || p.GetEcho() < receiver.congestedSince:
		return max(receiver.countOutstanding(), receiver.pushCount)
	}
	return receiver.countOutstanding()
}

// offerBlocks lets f request the live blocks that it has not been sent.
func (h *Host) offerBlocks(r *replica, f *follower) {
	f.offeredBlocks = r.log.requiredBlocks
	f.peer.Send(&wire.BlockOffer{UID: r.uid, Epoch: r.record.Epoch, BlockCount: uint32(f.offeredBlocks)})
}

// hasOpenOffer reports whether an offered block is still to be sent to f.
func (f *follower) hasOpenOffer() bool { return f.offeredBlocks > max(f.pushedBlocks, f.ack.Frontier) }

func (h *Host) handleBlockOffer(from *peer, offer *wire.BlockOffer) {
	r := h.replicas[offer.UID]
	if r == nil || r.following == nil || r.following.owner != from || offer.Epoch != r.record.Epoch {
		return
	}
	pull := &r.following.pull
	pull.offeredBlocks = max(pull.offeredBlocks, min(int(offer.BlockCount), len(r.log.checksums)+maxUnsavedAppends))
	// A stream that has yet to resume may have waited for this block before.
	t := &h.transfers
	t.offered = slices.DeleteFunc(t.offered, func(other *replica) bool { return other == r })
	index := len(t.offered)
	if r.record.Epoch > 1 && r.log.contextTokens == r.following.baseTokens {
		index = 0
	}
	t.offered = slices.Insert(t.offered, index, r)
	h.schedulePull(r)
}

// requestLiveBlocks requests the offered blocks in order, and reports whether all
// of them had room.
func (h *Host) requestLiveBlocks() bool {
	t, m := &h.transfers, &h.budget.received
	t.offered = slices.DeleteFunc(t.offered, func(r *replica) bool {
		return r.following == nil || r.following.frontier >= r.following.pull.offeredBlocks
	})
	m.isBlockWaiting = false
	for _, r := range t.offered {
		f := r.following
		if cursor, _ := r.getPullRange(false); *cursor >= f.pull.offeredBlocks || f.ownerRebuilding || f.owner.IsSuspected() {
			continue
		}
		blockCount := 1
		for _, p := range h.links.ListPeers() {
			blockCount += countExpectedBlocks(p)
		}
		if m.isBlockWaiting = !h.hasRoomForLiveBlocks(m, h.totals.backed.streams, blockCount); m.isBlockWaiting {
			return false
		}
		h.requestBlockRange(r, false, 1)
	}
	return true
}

// findOfferTarget returns p's follower if request is for a block offered to it.
func (h *Host) findOfferTarget(p *peer, request *wire.BlockRequest) *follower {
	if r := h.replicas[request.UID]; r != nil && r.owner != nil && !request.Repair {
		if f := r.owner.findFollower(p); f != nil && request.First < f.offeredBlocks {
			return f
		}
	}
	return nil
}

// awaitsLiveBlock reports whether one of p's requests is for an offered block.
func (h *Host) awaitsLiveBlock(p *peer) bool {
	return slices.ContainsFunc(p.State.outbound.requests, func(request wire.BlockRequest) bool {
		return h.findOfferTarget(p, &request) != nil
	})
}
