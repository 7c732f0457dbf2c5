package mover

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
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
		IsRebuilding: m.log.IsRunning() && m.blocks.NeedsRebuild() && !m.blocks.IsLoading(), IsStarting: !m.log.IsStreaming(),
	}
	if m.followers.HasTurnOfOtherEngine() {
		view.IsRebuilding, view.TurnNodes = false, m.followers.ListTurnNodes()
	}
	view.Refusers = m.moveRefusers
	view.IsLastAttempt = m.log.CountFaults() >= generation.MaxFaultCount
	view.IsNodeQuiet = m.services.Totals.Moves+m.services.Totals.StandbyIncomplete == 0
	view.IsNodeMoving, view.IsNodeMemoryExceeded = m.services.Totals.Moves > 0, m.services.Ledger.IsMemoryExceeded()
	view.TurnBlocks, view.Requirement = m.blocks.CountTurnBlocks(), m.log.GetRequirement()
	if session.HasEngineFailed {
		view.Evacuation = planner.ReasonEngine
	}
	view.IsUrgent = status.IsLeaving || m.sendsNoBlocks() || (m.log.IsRunning() && view.Evacuation == planner.ReasonEngine)
	for _, follower := range m.followers.ListFollowers() {
		described := planner.Copy{ID: follower.ID, IsRepairing: follower.Ack.Epoch != 0 && m.followers.AwaitsRepair(follower)}
		if follower.Role == wire.RoleBuddy {
			described.IsComplete, described.IsSuspended = m.followers.HasAllAvailable(follower), m.followers.IsSuspended(follower)
			described.IsDelayed = m.followers.IsDelayedByPath(follower)
			view.Buddies = append(view.Buddies, described)
		} else if follower.ID == m.standby.id {
			described.IsComplete = m.followers.IsComplete(follower)
			view.Standby = described
			view.IsStandbyUnrecorded = m.needsRecord(follower)
		}
	}
	return view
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
		step, next := m.planMove(session, requestStart)
		if !m.IsMoving() {
			return step, next
		}
	}
	if m.HasTargetFailed() || m.isMoveObsolete(session) {
		m.CancelMove()
	} else if m.isTargetReady(session) {
		return StepPropose, clock.Never
	}
	return StepWait, clock.Never
}

// planMove starts the move that the session needs, if any.
func (m *Mover) planMove(session *Session, requestStart func(planner.Move) bool) (Step, clock.Monotonic) {
	if m.followers.FindFailedVoter() != 0 {
		return StepNone, clock.Never
	}
	services := m.services
	isShuttingDown := func(id wire.MemberID) bool { return services.Peers.GetPeer(id).Load.IsShuttingDown() }
	isUrgent := session.IsUrgent || services.Health.GetStatus().IsDraining || slices.ContainsFunc(m.record.Buddies, isShuttingDown)
	if retryAt := m.moveRetry.getRetryTime(services, isUrgent); services.Now.Monotonic < retryAt {
		return StepNone, retryAt
	}
	view := m.DescribeSession(session)
	m.fullMember = 0
	move, isNeeded := services.Planner.PlanMove(&view)
	switch {
	case !isNeeded:
		m.ResetBackoff()
		return StepNone, clock.Never
	case move.Target == 0:
		m.moveRetry.recordFailure(services)
		return StepNone, m.moveRetry.getRetryTime(services, isUrgent)
	case !requestStart(move):
		m.fullMember = view.FullMember
		return StepNone, clock.Never
	}
	m.StartMove(move)
	return StepWait, clock.Never
}

// StartMove begins move. No other may be in progress.
func (m *Mover) StartMove(move planner.Move) {
	m.move = move
	if slices.Contains(m.moveRefusers, move.Target) { // no other node is left to try
		m.moveRefusers = nil
	}
	if move.AddsBuddy() {
		m.startCopy(move.Target, wire.RoleLearner)
	}
}

// HasTargetFailed reports whether the move in progress cannot succeed.
func (m *Mover) HasTargetFailed() bool {
	return m.followers.HasFailed(m.followers.FindFollower(m.move.Target))
}

// isMoveObsolete reports whether the target has become unusable, or an optional move keeps a
// necessary one waiting.
func (m *Mover) isMoveObsolete(session *Session) bool {
	nodes, move := m.services.Peers, &m.move
	isDraining := func(id wire.MemberID) bool {
		return id != move.Replaced && nodes.GetPeer(id).Load.Has(wire.LoadDraining)
	}
	if isDraining(move.Target) || (!move.IsHandover && (!nodes.IsUsable(move.Target) || m.sendsNoBlocks())) {
		return true
	}
	losesEngine := nodes.HasOtherEngine(move.Target) && !m.followers.HasTurnOfOtherEngine()
	if session.Size.Streams > 0 && (losesEngine || (move.Reason == planner.ReasonStandby && !m.isRecordedStandbySilent())) {
		return true
	}
	isOptional := move.Priority != wire.AdmissionRepair || move.Reason == planner.ReasonAddBuddy
	return isOptional && (m.services.Health.IsEvacuating() || session.HasEngineFailed || slices.ContainsFunc(m.record.Buddies, isDraining))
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
	return isForced || (hasBlocks && m.followers.KeepsLagBound(target, session.Ceiling))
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
	if learner == m.standby.id && learner != 0 {
		m.setRole(learner, wire.RoleStandby)
	} else if learner != 0 {
		m.setRole(learner, wire.RoleNone)
	}
	m.move = planner.Move{}
	if learner != 0 && m.sendsNoBlocks() {
		return // the stream has waited for two stall reports, so its handover must not be postponed
	}
	m.moveRetry.recordFailure(m.services)
}
