package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A partner is underloaded from when it runs less than underloadThreshold of the
	// mean number of turns until it runs rebalanceThreshold, which its sources keep.
	underloadThreshold = 0.5
	rebalanceThreshold = 0.8
	// minRebalanceGap is the least by which a move's target has fewer turns than its source.
	minRebalanceGap = 4
	// A copy that only improves placement starts while both of its nodes have less
	// than maxOptionalBacklog of copying ahead of them.
	maxOptionalBacklog = 250 * time.Millisecond
	// A copy changes its receiver only if that has minMovedBacklog ahead of
	// it, and lacks at least minMissingShare of the session.
	minMovedBacklog = time.Second
	minMissingShare = 0.8
)

// countBudgetBlocks returns the number of blocks that the link budget carries in duration.
func (h *Host) countBudgetBlocks(duration time.Duration) int {
	return int(duration.Seconds() * h.config.GetLinkBudget() / float64(h.config.Engine.BlockSize))
}

func (h *Host) canReceiveSessions(p *peer) bool {
	return h.isCandidate(p) && p.IsReachable() && !p.IsQuarantined() && !p.IsFlapping()
}

// canRebalance reports whether r is a fully protected session that is generating.
func (h *Host) canRebalance(r *replica) bool {
	return h.canMove(r) && r.log.isRunning() && r.log.getOutputCount() > 0 && !h.isRepairing(r)
}

// planHandover gives one session to the buddy with the fewest running turns among
// those that accepts selects, and reports whether there was one.
func (h *Host) planHandover(cause Cause, accepts func(*peer) bool) bool {
	var selected *replica
	var successor *follower
	for _, r := range h.scheduler.running {
		if !h.canRebalance(r) {
			continue
		}
		for _, f := range r.listBuddies() {
			if (successor == nil || f.peer.Load.Generating < successor.peer.Load.Generating) &&
				f.isComplete() && h.canReceiveSessions(f.peer) && accepts(f.peer) {
				selected, successor = r, f
			}
		}
	}
	if selected != nil {
		h.startHandover(selected, cause, successor)
	}
	return selected != nil
}

// planOverloadHandovers gives the turns beyond the node's slots to buddies with free
// ones, at once and regardless of their reserve: every stream here is slowed down.
func (h *Host) planOverloadHandovers() {
	limit := h.getStreamLimit()
	hasFreeSlot := func(p *peer) bool { return p.Load.Generating < limit }
	for h.activity.handovers < min(h.totals.owned.streams-limit, maxMoves) {
		if !h.planHandover(CauseOverload, hasFreeSlot) {
			return
		}
	}
}

// partnerLoad is the mean load of a node's available partners.
type partnerLoad struct{ streams, backedStreams, missingBlocks float64 }

// surveyPartners returns the partners' mean load, and updates which are underloaded.
func (h *Host) surveyPartners() (mean partnerLoad, hasUnderloaded bool) {
	count := 0.0
	for _, p := range h.neighborhood.partners {
		if h.canReceiveSessions(p) {
			mean.streams += float64(p.Load.Generating)
			mean.backedStreams += float64(p.Load.Backed)
			mean.missingBlocks += float64(p.Load.MissingBlocks)
			count++
		}
	}
	mean = partnerLoad{(mean.streams + float64(h.totals.owned.streams)) / (count + 1), mean.backedStreams / max(count, 1), mean.missingBlocks / max(count, 1)}
	for _, p := range h.neighborhood.partners {
		if !p.IsReachable() {
			continue // its load is unknown
		}
		load := float64(p.Load.Generating)
		p.State.isUnderloaded = load < underloadThreshold*mean.streams || p.State.isUnderloaded && load < rebalanceThreshold*mean.streams
		p.State.isUnderbacked = p.State.isUnderloaded || p.State.isUnderbacked && float64(p.Load.Backed) < rebalanceThreshold*mean.backedStreams
		hasUnderloaded = hasUnderloaded || p.State.isUnderloaded
	}
	return mean, hasUnderloaded
}

// planRebalance evens out a repair or drain, restores the takeover reserve of the
// node and of its buddies, and loads new nodes. A handover copies nothing, so it is
// preferred. No move takes its target's reserve, so the moves end.
func (h *Host) planRebalance() {
	t, limit := &h.totals, h.getStreamLimit()
	mean, hasUnderloaded := h.surveyPartners()
	if h.activity.unsentBlocks > 0 {
		h.planBacklogRebalance(mean.missingBlocks)
	}
	if h.activity.moves >= min(h.getMoveLimit(), maxOptionalMoves) {
		return
	}
	own := t.owned.streams - h.activity.handovers
	lacksReserve := own+t.inheritable > limit
	shouldOwn := func(p *peer) bool {
		// The node would inherit the session again from p's domain.
		restoresReserve := lacksReserve && (own > limit || h.getDomain(p).backedStreams < t.inheritable)
		takesShare := p.State.isUnderloaded && float64(own) >= rebalanceThreshold*mean.streams
		return !p.Load.Has(wire.LoadFull) && own-p.Load.Generating >= minRebalanceGap && (restoresReserve || takesShare)
	}
	if (lacksReserve || hasUnderloaded) && h.planHandover(CauseRebalance, shouldOwn) {
		shouldOwn = func(*peer) bool { return false }
	}
	canCopy := func() bool { return h.activity.unsentBlocks <= h.countBudgetBlocks(maxOptionalBacklog) }
	if own > limit || canCopy() {
		h.planRebalanceCopy(shouldOwn, own > limit)
	}
	if canCopy() {
		h.planReturnToPartner()
	}
}

// planReturnToPartner replaces a buddy that is not a partner, as a former owner in a
// large fleet is. That pair would otherwise share more and more sessions, all of
// which one of the two has to send after the other's loss.
func (h *Host) planReturnToPartner() {
	if !slices.ContainsFunc(h.links.ListPeers(), func(p *peer) bool { return !p.State.isPartner && p.State.followedStreams > 0 }) {
		return
	}
	for _, r := range h.scheduler.running {
		if !h.canRebalance(r) {
			continue
		}
		if f := r.findBuddy(func(f *follower) bool { return !f.peer.State.isPartner }); f != nil {
			search := buddySearch{maxPenalty: penaltyFull, backlogLimit: h.countBudgetBlocks(maxOptionalBacklog) + 1}
			if target := h.selectReplacement(r, f.peer.ID, search); target != 0 {
				h.startReplacement(r, CauseRebalance, wire.PriorityTurn, target, f.peer.ID)
			}
			return
		}
	}
}

// planRebalanceCopy makes the partner with the most free slots a session's buddy:
// in place of an overcommitted buddy, so that it can become the owner, or to give a
// new node its share.
func (h *Host) planRebalanceCopy(shouldOwn func(*peer) bool, isOverloaded bool) {
	hasOvercommitted := false
	for _, p := range h.links.ListPeers() {
		hasOvercommitted = hasOvercommitted || p.Load.Has(wire.LoadOvercommitted) && p.State.followedStreams > 0
	}
	var target *peer
	targetCount, maxBacklog := 0, h.countBudgetBlocks(maxOptionalBacklog)
	for _, p := range h.neighborhood.partners {
		hasRoom := p.Load.FreeSlots > 0 && p.Load.MissingBlocks <= maxBacklog && (isOverloaded || !h.hasFullShare(p))
		if hasRoom && (hasOvercommitted || p.State.isUnderbacked || shouldOwn(p)) && h.canReceiveSessions(p) {
			if targetCount++; target == nil || p.Load.FreeSlots > target.Load.FreeSlots {
				target = p
			}
		}
	}
	if target == nil {
		return
	}
	r, replaced := h.selectRebalanceCopy(target, shouldOwn(target))
	// About as many owners see the same targets as the node has partners. Together
	// they offer each target twice its budget, and its backlog stops the excess.
	if r != nil && h.random.IntN(max(len(r.blocks)*h.neighborhood.reachableCount, 1)) <= 2*targetCount*h.countBudgetBlocks(planInterval) {
		h.startReplacement(r, CauseRebalance, wire.PriorityTurn, target.ID, replaced)
	}
}

// selectRebalanceCopy returns the smallest session among those whose buddy most
// needs to be replaced by target, and that buddy.
func (h *Host) selectRebalanceCopy(target *peer, shouldOwn bool) (selected *replica, replaced wire.MemberID) {
	rankBuddy := func(buddy *wire.Load) int {
		switch {
		case buddy.Has(wire.LoadOvercommitted):
			return 3
		case target.State.isUnderbacked && buddy.Backed-target.Load.Backed >= minRebalanceGap:
			return 2
		case shouldOwn:
			return 1
		}
		return 0
	}
	bestRank := 1
	for _, r := range h.scheduler.running {
		if !h.canRebalance(r) || r.record.HasMember(target.ID) || r.usage.blocks > target.Load.FreeBlocks {
			continue
		}
		for _, f := range r.listBuddies() {
			if rank := rankBuddy(&f.peer.Load); rank > bestRank || rank == bestRank && (selected == nil || len(r.blocks) < len(selected.blocks)) {
				selected, replaced, bestRank = r, f.peer.ID, rank
			}
		}
	}
	return selected, replaced
}

// planBacklogRebalance gives a repair's or drain's copy that has barely begun another
// receiver, if its own has more to receive than the partners' mean and than the node has
// to send. Owners choose receivers at the same moment, so some are chosen many times.
func (h *Host) planBacklogRebalance(meanBacklog float64) {
	for _, r := range h.replicaList {
		if r.owner == nil || r.change != nil || r.isRebuilding() {
			continue
		}
		size, drain := float64(len(r.blocks)), r.owner.move
		level := max(meanBacklog+size, float64(h.activity.unsentBlocks)+size/2, float64(h.countBudgetBlocks(minMovedBacklog)))
		// All of the receiver's owners decide alike. Each session leaves with a probability
		// that removes half of the excess in one planInterval.
		index := slices.IndexFunc(r.owner.followers, func(f *follower) bool {
			backlog := float64(f.peer.Load.MissingBlocks)
			isMovable := h.canMove(r) && h.activity.moves < h.getMoveLimit() || f.isLearner && drain.cause == CauseDrain
			return isMovable && float64(f.ack.MissingBlocks) > minMissingShare*size && backlog > level &&
				h.random.Float64()*backlog < (backlog-level+size/2)/2
		})
		if index < 0 {
			continue
		}
		cause, replaced := CauseBacklog, r.owner.followers[index].peer.ID
		search := buddySearch{excluded: r.record.Buddies, maxPenalty: penaltyFull, isForced: true, backlogLimit: int(meanBacklog) + 1}
		if drain != nil {
			cause, replaced = CauseDrain, drain.replaced
		}
		search.kept = removeMember(slices.Clone(r.record.Buddies), replaced)
		if target := h.selectBuddy(r, &search); target != nil {
			if drain != nil {
				h.cancelMove(r)
			}
			h.startReplacement(r, cause, wire.PriorityRepair, target.ID, replaced)
		}
		return
	}
}
