package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxLeaveMargin is the part of a drain's timeout kept for log-first handovers.
const maxLeaveMargin = 3 * time.Second

// reliefShare is the part of the link's streams from which planDrainRelief acts.
const reliefShare = 2.0 / 3

// Drain starts to move every session to other nodes. Shortly before timeout,
// the sessions that are not copied yet move log-first.
func (h *Host) Drain(now wire.Instant, timeout time.Duration) {
	h.setTime(now)
	h.leaveAt = now + timeout - min(timeout/2, maxLeaveMargin)
	for _, p := range h.links.ListPeers() {
		p.ScheduleFrame()
	}
}

// exitDelay lets a drained node's last notices arrive before its connections close.
const exitDelay = 100 * time.Millisecond

// IsDrained reports whether the node can exit without affecting a session.
func (h *Host) IsDrained() bool {
	return h.leaveAt != 0 && h.getRunTime()-h.usedAt >= exitDelay &&
		!slices.ContainsFunc(h.replicaList, func(r *replica) bool { return !r.isRetained() })
}

func (h *Host) isDraining() bool { return h.leaveAt != 0 || h.scheduler.isStuck }

func (h *Host) isLeaving() bool { return h.leaveAt != 0 && h.now >= h.leaveAt }

// planDrainHandover gives the session to successor. If successor has no stream
// slot left and another node has, that node replaces successor first: all streams
// of an overcommitted node would skip steps.
func (h *Host) planDrainHandover(r *replica, successor *follower) {
	load := &successor.peer.Load
	if r.usage.streams > 0 && load.Generating >= h.config.MaxStreams && load.FreeSlots <= 0 {
		if target := h.selectReplacement(r, successor.peer.ID, buddySearch{maxPenalty: penaltyFull}); target != 0 {
			h.startReplacement(r, CauseDrain, wire.PriorityRepair, target, successor.peer.ID)
			return
		}
	}
	h.startHandover(r, CauseDrain, successor)
}

// planDrainRelief gives a turn to a buddy that runs fewer, if the node's streams leave
// little of the budget for replacing a draining node. The sessions that wait for their
// copies keep growing, so the drain's duration rises exponentially with that load.
func (h *Host) planDrainRelief() {
	streamCount := h.totals.owned.streams - h.activity.handovers
	hasBacklog := func(p *peer) bool {
		return p.Load.Has(wire.LoadDraining) && p.State.followedStreams > 1 && p.State.sharedBlocks > h.countBudgetBlocks(minMovedBacklog)
	}
	if float64(streamCount*h.config.BuddyCount) > reliefShare*float64(h.budget.streamCount) && slices.ContainsFunc(h.links.ListPeers(), hasBacklog) {
		h.planHandover(CauseDrain, func(p *peer) bool { return p.Load.Generating+1 < streamCount })
	}
}

// planUrgentMove starts a move that cannot wait for a copy, and reports whether
// the session needs one.
func (h *Host) planUrgentMove(r *replica) bool {
	o := r.owner
	if o.move == nil && h.getRunTime() < o.nextMoveAt {
		return false
	}
	if o.generation.heldPrefix < r.log.requiredBlocks && h.planReturnToCompleteCopy(r) {
		return true
	}
	leaving := r.findBuddyWith(wire.LoadLeaving)
	if h.isLeaving() || h.scheduler.isStuck {
		cause := CauseDrain
		if h.scheduler.isStuck {
			cause = CauseEngineStuck
		}
		for _, isSuccessor := range [...]func(*follower) bool{(*follower).canTakeOver, (*follower).isAvailable} {
			if successor := r.findBuddy(isSuccessor); successor != nil {
				h.swapOwner(r, cause, successor.peer.ID)
				return true
			}
		}
		leaving = r.findBuddyWith(wire.LoadDraining)
	}
	if leaving == nil {
		return false
	}
	h.replaceLeavingBuddy(r, leaving)
	return true
}

// replaceLeavingBuddy pauses the stream until the next buddies have the log. Like a
// failover, it therefore continues with a node that has a large log already: the
// learner, the other buddy or a standby.
func (h *Host) replaceLeavingBuddy(r *replica, leaving *follower) {
	o, search := r.owner, forcedSearch
	hasLearner := len(o.followers) > len(r.record.Buddies)
	if search.usesStandby = h.hasLargeLog(r) && !hasLearner; search.usesStandby {
		if o.move != nil && o.move.attempt != 0 {
			h.cancelMove(r) // its target has yet to receive the log
		}
		if other := r.findBuddy((*follower).isAvailable); other != nil {
			h.startReconfiguration(r, &reconfiguration{cause: CauseDrain, priority: wire.PriorityRepair}, h.self, []wire.MemberID{other.peer.ID})
			return
		}
	}
	if target := h.selectReplacement(r, leaving.peer.ID, search); target != 0 {
		h.swapBuddy(r, CauseDrain, target, leaving.peer.ID)
	}
}

// planReturnToCompleteCopy gives a session whose owner lacks blocks to a node
// that has them, and reports whether it started a reconfiguration.
func (h *Host) planReturnToCompleteCopy(r *replica) bool {
	o := r.owner
	successor := r.findBuddy((*follower).canTakeOver)
	switch {
	case successor != nil:
		h.swapOwner(r, CauseCompleteCopy, successor.peer.ID)
	case h.hasFormerReturned(r):
		// It becomes a buddy first, and the owner if it proves to be complete.
		former := o.former
		o.former = 0
		h.swapBuddy(r, CauseCompleteCopy, former, r.record.Buddies[len(r.record.Buddies)-1])
	case !h.config.Engine.ExactRebuild && o.repairingSince != 0 && h.now-o.repairingSince > protectionTimeout:
		h.endSession(r, wire.CodeRestoreFailed)
	}
	return r.change != nil
}

// hasFormerReturned watches the node that the session lost, and reports whether
// it answers again.
func (h *Host) hasFormerReturned(r *replica) bool {
	o := r.owner
	if o.former == 0 {
		return false
	}
	former := h.links.GetPeer(o.former)
	if former.IsRefused() || r.record.HasMember(o.former) {
		o.former = 0
		return false
	}
	former.Watch(h.getPolicy(true))
	return h.isCandidate(former) && former.IsReachable() && !former.IsFlapping()
}
