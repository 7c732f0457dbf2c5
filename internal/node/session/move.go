package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A move that finds no gap between two steps suspends the session's generation
	// for the last quiesceDuration of every quiescePeriod.
	quiescePeriod   = 500 * time.Millisecond
	quiesceDuration = 125 * time.Millisecond
	// moveRetryInterval separates a failed move of a session from its next.
	moveRetryInterval = 500 * time.Millisecond
)

// move is a planned reconfiguration. It starts only once its target has every
// block, so the session keeps full protection. If target is a buddy, it becomes
// the owner and the owner a buddy. Otherwise target first copies the session as
// a learner, and then replaces the buddy with ID replaced. With CauseBacklog that
// buddy lacks the older blocks too, so the move waits only for the log.
type move struct {
	cause            Cause
	target, replaced wire.MemberID
	// attempt and preparedLength are those of the learner's Prepare.
	attempt        uint64
	preparedLength int
	// standbyLength is ownership.standbyLength after target has replaced a buddy.
	standbyLength int
	// awaitsRead is set once target has the blocks, until the directory answers at
	// the run time readySince. The session runs meanwhile, so a move does not pause
	// it while the directory is unreachable.
	awaitsRead  bool
	readySince  wire.Instant
	isQuiescing bool
	// isSettled reports that every follower has been sent the whole log.
	isSettled bool
}

func (h *Host) startHandover(r *replica, cause Cause, target *follower) {
	r.owner.move = &move{cause: cause, target: target.peer.ID}
	h.countMove(r)
	target.peer.Load.Generating += r.usage.streams // The target's next frame corrects this estimate.
	h.markUnsent(r)                                // its acknowledgement advances the move
}

// startReplacement copies the session to target. replaced is 0 to add a buddy.
func (h *Host) startReplacement(r *replica, cause Cause, priority wire.Priority, target, replaced wire.MemberID) {
	m := &move{cause: cause, target: target, replaced: replaced, attempt: h.allocateID(), preparedLength: len(r.log.data)}
	r.owner.move = m
	h.countMove(r)
	prepare := r.newPrepare(wire.Record{UID: r.uid, Proposer: h.self, Attempt: m.attempt}, priority)
	prepare.Learner = true
	h.queuePrepare(r, target, prepare)
	h.updateUsage(r)
}

func (h *Host) handleLearnerReply(r *replica, from *peer, reply *wire.PrepareReply) {
	o := r.owner
	switch {
	case o == nil || o.move == nil || o.move.attempt != reply.Attempt || o.move.target != from.ID || o.findFollower(from) != nil:
	case reply.Accepted:
		h.addFollower(r, from.ID, o.move.preparedLength).isLearner = true
	default:
		h.cancelMove(r)
	}
}

// cancelMove ends the move in progress, if any, and postpones the next.
func (h *Host) cancelMove(r *replica) {
	o := r.owner
	o.nextMoveAt = h.getRunTime() + moveRetryInterval
	if o.move == nil {
		return
	}
	if o.move.attempt != 0 {
		h.links.GetPeer(o.move.target).Send(&wire.Abort{UID: r.uid, Attempt: o.move.attempt})
		o.followers = slices.DeleteFunc(o.followers, func(f *follower) bool { return f.isLearner })
	}
	o.move, h.scheduler.needsScan = nil, true
	h.updateUsage(r)
}

func (h *Host) countMove(r *replica) {
	a, m := &h.activity, r.owner.move
	if a.moves++; m.attempt == 0 {
		a.handovers += r.usage.streams
	} else if m.cause == CauseBacklog {
		return // it replaces a copy that is counted
	} else if f := r.owner.findFollower(h.links.GetPeer(m.target)); f != nil && f.ack.Epoch > 0 {
		a.unsentBlocks += f.ack.MissingBlocks
	} else {
		a.unsentBlocks += len(r.blocks)
	}
}

// isMoveObsolete reports whether the repair that the move was to shorten has ended,
// or would end sooner without the move's copy, or whether an optional copy keeps a
// drain waiting.
func (h *Host) isMoveObsolete(r *replica) bool {
	switch m := r.owner.move; {
	case r.change != nil:
	case m.cause == CauseCompleteCopy:
		return !h.lacksCompleteCopy(r)
	case m.cause == CauseAddBuddy:
		return m.target != r.owner.former && h.hasFormerReturned(r)
	case m.cause == CauseRebalance && m.attempt != 0:
		draining := r.findBuddyWith(wire.LoadDraining)
		return h.isDraining() || draining != nil && draining.peer.ID != m.replaced
	case m.cause == CauseBacklog:
		return r.findBuddy(func(f *follower) bool { return f.peer.ID == m.replaced && f.ack.MissingBlocks > len(r.blocks)/2 }) == nil
	}
	return false
}

func (h *Host) tickMove(r *replica) {
	o, m := r.owner, r.owner.move
	h.countMove(r)
	target := h.links.GetPeer(m.target)
	target.Watch(h.getPolicy(true))
	f := o.findFollower(target)
	if h.isMoveObsolete(r) || h.isUnusable(target) || target.Load.Has(wire.LoadDraining) || f != nil && f.rejected {
		h.cancelMove(r)
		return
	}
	// A learner that has given up says so only in answer to an Append.
	if h.getRunTime() >= o.nextMoveAt {
		o.nextMoveAt = h.getRunTime() + moveRetryInterval
		h.markUnsent(r)
	}
	m.isQuiescing = m.readySince != 0 && (h.getRunTime()-m.readySince)%quiescePeriod >= quiescePeriod-quiesceDuration
	h.advanceMove(r)
}

// advanceMove starts the reconfiguration once nothing is in transit. That is
// normally just after a token's acknowledgement, so the swap completes before
// the next token is due.
func (h *Host) advanceMove(r *replica) {
	o, m := r.owner, r.owner.move
	target := o.findFollower(h.links.GetPeer(m.target))
	if r.change != nil || target == nil || target.ack.Epoch == 0 || target.ack.Frontier+maxUnsavedAppends < len(r.log.checksums) ||
		!target.isComplete() && (m.cause != CauseBacklog || h.isMoveObsolete(r)) {
		return
	}
	if target.isLearner && r.log.generatedLength-m.standbyLength > h.budget.tailSize && !h.isRepairing(r) {
		return
	}
	if m.readySince == 0 {
		m.awaitsRead = true
		h.readRecord(r)
		return
	}
	if o.generation.isBusy() || o.isUnsent || o.admission != nil || len(o.unsaved) > 0 ||
		target.ack.Index < o.lastIndex || target.ack.Frontier < len(r.log.checksums) {
		return
	}
	if m.isSettled = true; target.isLearner {
		h.swapBuddy(r, m.cause, m.target, m.replaced)
	} else {
		h.swapOwner(r, m.cause, m.target)
	}
}

// handleMoveRead takes the outcome of a read that did not move the record.
func (h *Host) handleMoveRead(r *replica, err error) {
	switch m := r.owner.move; {
	case m == nil || !m.awaitsRead:
	case err != nil:
		h.cancelMove(r)
	default:
		m.awaitsRead, m.readySince = false, h.getRunTime()
		h.advanceMove(r)
	}
}

// swapBuddy proposes target instead of the buddy with ID replaced.
func (h *Host) swapBuddy(r *replica, cause Cause, target, replaced wire.MemberID) {
	buddies := append(removeMember(slices.Clone(r.record.Buddies), replaced), target)
	h.startReconfiguration(r, &reconfiguration{cause: cause, priority: wire.PriorityRepair}, h.self, buddies)
}

// swapOwner proposes that the node and the buddy target exchange their roles.
func (h *Host) swapOwner(r *replica, cause Cause, target wire.MemberID) {
	buddies := append(removeMember(slices.Clone(r.record.Buddies), target), h.self)
	priority := wire.PriorityRepair
	if cause == CauseRebalance {
		priority = wire.PriorityTurn
	}
	h.startReconfiguration(r, &reconfiguration{cause: cause, priority: priority}, target, buddies)
}
