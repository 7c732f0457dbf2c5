package mover

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Step is what the caller of ReconcileMove does next.
type Step uint8

// The steps.
const (
	// StepNone: no move is possible before the time that ReconcileMove returns.
	StepNone Step = iota
	// StepWait: repeat ReconcileMove soon.
	StepWait
	// StepPropose: the target is ready, so propose the result of GetMove.
	StepPropose
)

// GetMove returns the move in progress, or the zero value.
func (m *Mover) GetMove() planner.Move { return m.move }

// IsMoving reports whether a move is in progress.
func (m *Mover) IsMoving() bool { return m.move.Target != 0 }

// HasFailedRecently reports whether the last attempt of a move failed.
func (m *Mover) HasFailedRecently() bool { return m.moveRetry.delay > 0 }

// ResetBackoff lets the next reconcile plan a move at once.
func (m *Mover) ResetBackoff() { m.moveRetry = backoff{} }

// NoteRefusal names a member that cannot take a turn, which the next move avoids. If it has another
// engine, the turn waits for that move, and so for the one in progress.
func (m *Mover) NoteRefusal(member wire.MemberID) {
	m.fullMember = member
	if m.IsMoving() && !m.move.IsAwaited && m.services.Peers.HasOtherEngine(member) {
		m.move.IsAwaited = true
		m.needsFollows = true
	}
}

// HasBuddyWithStore reports whether a handover may help a session that has Session.AwaitsStore.
func (m *Mover) HasBuddyWithStore() bool {
	return slices.ContainsFunc(m.record.Buddies, func(id wire.MemberID) bool {
		follower := m.followers.FindFollower(id)
		return follower != nil && follower.Role == wire.RoleBuddy && planner.AcceptsStoreHandover(&m.services.Peers.GetPeer(id).Load)
	})
}

// GetLearner returns the node that is about to become a buddy, or 0.
func (m *Mover) GetLearner() wire.MemberID {
	if !m.move.AddsBuddy() {
		return 0
	}
	return m.move.Target
}

// DescribeSession returns the planner's view of session.
func (m *Mover) DescribeSession(session *Session) planner.Session {
	status := m.services.Health.GetStatus()
	view := planner.Session{
		UID: m.record.UID, Blocks: session.Size.Blocks, Streams: session.Size.Streams, FullMember: m.fullMember, Evacuation: status.Evacuation,
		IsRebuilding: m.log.IsRunning() && m.followers.IsRebuilding() && !m.blocks.IsLoading(), IsStarting: !m.log.IsStreaming(),
	}
	if m.followers.HasTurnOfOtherEngine() {
		view.IsRebuilding, view.TurnNodes = false, m.followers.ListTurnNodes()
	}
	view.Refusers, view.AwaitsStore = m.moveRefusers, session.AwaitsStore
	view.IsLastAttempt = m.log.CountFaults() >= generation.MaxFaultCount
	view.HasNoSpare = m.spare.id == 0 && m.spare.retry.delay > 0
	view.IsNodeMoving, view.IsNodeMemoryExceeded = m.services.Totals.Moves > 0, m.services.Ledger.IsMemoryExceeded()
	view.TurnBlocks, view.Requirement = m.blocks.CountTurnBlocks(), m.log.GetRequirement()
	if session.HasEngineFailed {
		view.Evacuation = planner.ReasonEngine
	}
	view.IsUrgent = status.IsLeaving || m.sendsNoBlocks() || (m.log.IsRunning() && view.Evacuation == planner.ReasonEngine)
	for _, follower := range m.followers.ListFollowers() {
		described := planner.Copy{ID: follower.ID, IsRepairing: follower.Ack.Epoch != 0 && m.followers.AwaitsRepair(follower)}
		if follower.Role == wire.RoleBuddy {
			described.IsComplete = m.followers.HasAllAvailable(follower)
			described.IsDelayed = m.followers.IsDelayedByPath(follower)
			view.Buddies = append(view.Buddies, described)
			continue
		}
		described.IsComplete = m.followers.IsComplete(follower)
		if follower.IsVoter {
			view.Standby = described
		} else if follower.ID == m.spare.id {
			view.Spare, view.IsSpareReady = described, m.isSpareReady(follower)
		}
	}
	return view
}

// ListNextBuddies returns the wire.Record.Buddies that complete the move in progress.
func (m *Mover) ListNextBuddies(session *Session) []wire.MemberID {
	view := m.DescribeSession(session)
	return m.services.Planner.ListNextBuddies(&view, m.move)
}

// sendsNoBlocks reports whether a running turn is stopped by the node's own block connections, so
// that only a handover can help.
func (m *Mover) sendsNoBlocks() bool {
	nodes := m.services.Peers
	return m.log.IsRunning() && m.services.Health.IsEvacuating() && nodes.GetCounts().Stalled > 1 && slices.ContainsFunc(m.record.Buddies, nodes.IsStalled)
}

// ReconcileMove starts, advances or cancels a move. No change of the record may be in progress.
// requestStart reports whether a move may start now, and otherwise causes another call later.
func (m *Mover) ReconcileMove(session *Session, requestStart func(planner.Move) bool) (Step, clock.Monotonic) {
	if !m.IsMoving() {
		if next := m.planMove(session, requestStart); !m.IsMoving() {
			return StepNone, next
		}
	}
	if m.HasTargetFailed() || m.isMoveObsolete(session) {
		m.CancelMove()
	} else if m.isTargetReady(session) {
		return StepPropose, clock.Never
	}
	return StepWait, clock.Never
}

// planMove starts the move that the session needs, if any, and otherwise returns when to look again.
func (m *Mover) planMove(session *Session, requestStart func(planner.Move) bool) clock.Monotonic {
	if m.followers.FindFailedMember() != 0 {
		return clock.Never
	}
	services, view := m.services, m.DescribeSession(session)
	move, next := m.planBuddyMove(session, &view)
	if move.Target == 0 {
		move = services.Planner.PlanStandbyMove(&view)
		if retryAt := m.standbyRetry.getRetryTime(services, session.IsUrgent || move.IsForced); move.Target != 0 && services.Now.Monotonic < retryAt {
			return min(next, retryAt)
		}
	}
	if move.Target != 0 && requestStart(move) {
		m.StartMove(move)
	} else if move.Target != 0 {
		m.fullMember = view.FullMember
	}
	return next
}

// planBuddyMove returns a move of the owner or a buddy, or one without a target and when to look again.
func (m *Mover) planBuddyMove(session *Session, view *planner.Session) (planner.Move, clock.Monotonic) {
	services := m.services
	if m.mustSecureStandby() && !view.HasNoSpare && !view.IsUrgent {
		return planner.Move{}, clock.Never
	}
	isUrgent := session.IsUrgent || services.Health.GetStatus().IsDraining || slices.ContainsFunc(m.record.Buddies, m.isShuttingDown)
	if retryAt := m.moveRetry.getRetryTime(services, isUrgent); services.Now.Monotonic < retryAt {
		return planner.Move{}, retryAt
	}
	m.fullMember = 0
	move, isNeeded := services.Planner.PlanMove(view)
	switch {
	case !isNeeded:
		m.ResetBackoff()
		return planner.Move{}, clock.Never
	case move.Target == 0:
		m.moveRetry.recordFailure(services)
		return move, m.moveRetry.getRetryTime(services, isUrgent)
	}
	return move, clock.Never
}

// StartMove begins move. No other may be in progress.
func (m *Mover) StartMove(move planner.Move) {
	m.move = move
	if slices.Contains(m.moveRefusers, move.Target) { // no other node is left to try
		m.moveRefusers, m.move.IsLastResort = nil, move.Reason == planner.ReasonDrain
	}
	if move.AddsBuddy() {
		m.startCopy(move.Target, wire.RoleLearner)
	}
}

// HasTargetFailed reports whether the move in progress cannot succeed.
func (m *Mover) HasTargetFailed() bool {
	return slices.ContainsFunc(m.followers.ListFollowers(), func(follower *replica.Progress) bool {
		return (follower.IsVoter || follower.ID == m.move.Target) && m.followers.HasFailed(follower)
	})
}

// CancelLearner follows the refusal of the standby id to become a buddy. No change of the record may be in progress.
func (m *Mover) CancelLearner(id wire.MemberID) {
	if m.GetLearner() == id {
		m.moveRefusers = append(m.moveRefusers, id)
		m.CancelMove()
	}
}

// isMoveObsolete reports whether the target has become unusable, or an optional move keeps a
// necessary one waiting.
func (m *Mover) isMoveObsolete(session *Session) bool {
	nodes, move := m.services.Peers, &m.move
	if move.Reason == planner.ReasonStandby {
		view := m.DescribeSession(session)
		return move.Replaced == 0 && m.services.Planner.PlanStandbyMove(&view).Target == 0
	}
	if spare := m.followers.FindFollower(m.spare.id); m.mustSecureStandby() && !move.IsHandover && spare != nil && spare.ID != move.Target && m.isSpareReady(spare) {
		return true
	}
	isDraining := func(id wire.MemberID) bool {
		return id != move.Replaced && nodes.GetPeer(id).Load.Has(wire.LoadDraining)
	}
	if isDraining(move.Target) || (!move.IsHandover && (!nodes.IsUsable(move.Target) || m.sendsNoBlocks())) {
		return true
	}
	losesEngine := nodes.HasOtherEngine(move.Target) && !m.followers.HasTurnOfOtherEngine()
	if session.Size.Streams > 0 && losesEngine {
		return true
	}
	return move.Priority != wire.AdmissionRepair && (m.services.Health.IsEvacuating() || session.HasEngineFailed || slices.ContainsFunc(m.record.Buddies, isDraining))
}

func (m *Mover) isTargetReady(session *Session) bool {
	move, target := &m.move, m.followers.FindFollower(m.move.Target)
	if move.Reason == planner.ReasonStandby {
		return true
	}
	knowsRole := target.HasAckedInRole() && !m.needsFollows
	// The target must have admitted the last turn. Once it is a voter, it is asked about the next.
	knowsTurn := !session.IsAdmitting && target.Ack.Length >= m.log.GetLastTurn().End
	if !knowsRole || !knowsTurn || !m.followers.HasLog(target) {
		return false
	}
	isReplacedLeaving := move.Replaced != 0 && m.services.Peers.GetPeer(move.Replaced).Load.Has(wire.LoadLeaving)
	isForced := move.IsForced || m.services.Health.GetStatus().IsLeaving || isReplacedLeaving
	hasBlocks := m.followers.HasAllAvailable(target)
	if move.Replaced != 0 && m.services.Peers.GetPeer(move.Replaced).IsDegraded() {
		// As a voter, the target gets the rest of an input with priority.
		hasBlocks = !m.followers.AwaitsRepair(target)
	}
	hasBlocks = hasBlocks && m.followers.KeepsLagBound(target, session.Ceiling)
	securesLog := move.Replaced != 0 && m.isShuttingDown(move.Replaced) && m.CountMissingLogs() > 0
	// One swap can replace both a draining buddy and the standby that takes its role.
	sharesSwap := move.Reason == planner.ReasonDrain && !move.IsHandover && m.awaitsSpare()
	return isForced || ((hasBlocks || securesLog) && !sharesSwap)
}

// CancelMove ends the move in progress, if any, and postpones the next. Its swap must not be unresolved.
func (m *Mover) CancelMove() {
	if !m.IsMoving() {
		return
	}
	learner := m.GetLearner()
	if follower := m.followers.FindFollower(learner); follower != nil && follower.HasRejected {
		m.moveRefusers = append(m.moveRefusers, learner)
	}
	if learner != 0 && (learner == m.spare.id || m.record.HasMember(learner)) {
		m.setRole(learner, wire.RoleStandby)
	} else if learner != 0 {
		m.setRole(learner, wire.RoleNone)
	}
	retry := &m.moveRetry
	if m.move.Reason == planner.ReasonStandby {
		retry = &m.standbyRetry
	}
	m.move = planner.Move{}
	if learner != 0 && m.sendsNoBlocks() {
		return // the stream has waited for two stall reports, so its handover must not be postponed
	}
	retry.recordFailure(m.services)
}
