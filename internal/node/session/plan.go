package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxMoves limits a node's planned moves in progress, and maxOptionalMoves
	// those that only improve placement.
	maxMoves         = 48
	maxOptionalMoves = 4
	// planInterval separates two searches for moves that only improve placement.
	planInterval = 100 * time.Millisecond
)

// planMoves starts the planned moves that the owned sessions need: those of
// evacuate.go, which take sessions off a node, before those of rebalance.go.
func (h *Host) planMoves() {
	isDue := h.activity.plans.Advance(h.now, planInterval)
	if isDue || h.activity.repairs > 0 || h.isDraining() ||
		slices.ContainsFunc(h.links.ListPeers(), func(p *peer) bool { return p.Load.Has(wire.LoadDraining) }) {
		for _, r := range h.replicaList {
			if r.owner != nil && r.change == nil && !h.planUrgentMove(r) && h.canMove(r) && h.activity.moves < h.getMoveLimit() {
				h.planMove(r)
			}
		}
	}
	if h.isDraining() {
		return
	}
	if h.planOverloadHandovers(); isDue {
		h.planDrainRelief()
		h.planRebalance()
	}
}

// getMoveLimit bounds the moves in progress. A learner gets the session's new blocks
// too. Too many would leave no budget for the older ones, and none would finish.
func (h *Host) getMoveLimit() int {
	spareStreams := h.budget.streamCount - h.totals.owned.streams*h.config.BuddyCount
	return min(max(spareStreams/4, 1), maxMoves)
}

func (h *Host) canMove(r *replica) bool {
	return r.owner != nil && r.change == nil && r.owner.move == nil && h.getRunTime() >= r.owner.nextMoveAt
}

func (r *replica) findBuddy(matches func(*follower) bool) *follower {
	if index := slices.IndexFunc(r.listBuddies(), matches); index >= 0 {
		return r.owner.followers[index]
	}
	return nil
}

func (r *replica) findBuddyWith(flag wire.LoadFlags) *follower {
	return r.findBuddy(func(f *follower) bool { return f.peer.Load.Has(flag) })
}

func (f *follower) isAvailable() bool {
	return !f.peer.IsSuspected() && !f.peer.Load.Has(wire.LoadDraining)
}

// canTakeOver reports whether the follower could own the session without a rebuild.
func (f *follower) canTakeOver() bool { return f.isComplete() && f.isAvailable() }

// selectReplacement returns a substitute for the buddy with ID replaced, or 0.
func (h *Host) selectReplacement(r *replica, replaced wire.MemberID, search buddySearch) wire.MemberID {
	o := r.owner
	if o.move != nil && o.move.attempt != 0 {
		return o.move.target
	}
	search.kept, search.excluded = removeMember(slices.Clone(r.record.Buddies), replaced), []wire.MemberID{replaced}
	if target := h.selectBuddy(r, &search); target != nil {
		return target.ID
	}
	o.nextMoveAt = h.getRunTime() + moveRetryInterval
	return 0
}

// planReplacement copies the session to the best candidate. Only a drain may use
// the capacity that is reserved for failures, or the node's own rack.
func (h *Host) planReplacement(r *replica, cause Cause, replaced wire.MemberID) {
	priority, search := wire.PriorityTurn, buddySearch{maxPenalty: penaltyUnreliable}
	if cause == CauseDrain || cause == CauseAddBuddy {
		priority, search = wire.PriorityRepair, forcedSearch
	}
	if target := h.selectReplacement(r, replaced, search); target != 0 {
		h.startReplacement(r, cause, priority, target, replaced)
	}
}

// takeFormerBack makes the node that the session lost, which has most of its blocks, a buddy again.
func (h *Host) takeFormerBack(r *replica, replaced wire.MemberID) {
	former := r.owner.former
	r.owner.former = 0
	h.startReplacement(r, CauseCompleteCopy, wire.PriorityRepair, former, replaced)
}

// planMove starts the most important move that the session needs, if any. A
// draining owner first becomes a buddy, and the new owner then replaces it. So
// all successors copy in parallel, and each to one of its own partners.
func (h *Host) planMove(r *replica) {
	o := r.owner
	successor, draining := r.findBuddy((*follower).canTakeOver), r.findBuddyWith(wire.LoadDraining)
	incomplete := r.findBuddy(func(f *follower) bool { return f.ack.MissingBlocks > 0 })
	lacksBuddy := len(r.record.Buddies) < h.config.BuddyCount
	switch {
	case h.isDraining() && successor != nil:
		h.planDrainHandover(r, successor)
	case r.isRebuilding():
	case draining != nil:
		h.planReplacement(r, CauseDrain, draining.peer.ID)
	case lacksBuddy && h.hasFormerReturned(r):
		h.takeFormerBack(r, 0)
	case incomplete != nil:
		if h.hasFormerReturned(r) {
			h.takeFormerBack(r, incomplete.peer.ID)
		}
	case lacksBuddy:
		h.planReplacement(r, CauseAddBuddy, 0)
	case h.activity.moves >= maxOptionalMoves:
	case h.isOnOneRack(r):
		h.planReplacement(r, CauseSameRack, r.record.Buddies[0])
	case o.fullMember == h.self && successor != nil && successor.peer.Load.FreeBlocks >= h.getFreeBlocks():
		o.fullMember = 0
		h.startHandover(r, CauseRebalance, successor)
	case o.fullMember != h.self && o.fullMember != 0:
		h.planReplacement(r, CauseRebalance, o.fullMember)
		o.fullMember = 0
	}
}
