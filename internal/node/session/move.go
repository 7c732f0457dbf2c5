package session

import (
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/session/mover"
	"github.com/caldera-inference/tandem/internal/node/session/proposer"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func (o *owner) describeSession() mover.Session {
	return mover.Session{
		Size: o.session.getSize(), IsUrgent: o.session.isUrgent(), IsAdmitting: o.pending != nil,
		HasEngineFailed: o.runner.HasFailed(), Ceiling: o.runner.GetCeiling(), AwaitsStore: o.awaitsStore(),
	}
}

// reconcileFollowers returns when to look again.
func (o *owner) reconcileFollowers() clock.Monotonic {
	s, next := o.session, clock.Monotonic(clock.Never)
	if s.change == nil && (s.isUrgent() || !o.mover.HasOnlySlowVoters()) {
		state := o.describeSession()
		next = min(o.mover.ReconcileSpare(&state, s.requestSpare), o.reconcileMove(&state))
	} else if o.mover.IsMoving() {
		if s.canAbandonMove() && o.mover.HasTargetFailed() {
			s.abandonChange(wire.Reply{})
		}
		next = s.getRetryTime()
	}
	hasNewRoles := o.mover.AnnounceRoles()
	if hasNewRoles {
		o.requestAppend()
	}
	return next
}

// requestSpare is requestMove for the copy to a spare.
func (s *Session) requestSpare(need mover.SpareNeed) bool {
	work := sessiontable.WorkStandby
	switch {
	case s.owner.mover.CountMissingLogs() > 0:
		return s.requestLogCopy()
	case need == mover.SpareForRack:
		work = sessiontable.WorkOptional
	case s.log.IsRunning():
		work = sessiontable.WorkTurn
	case s.owner.mover.IsMoving():
		work = sessiontable.WorkRepair // the move waits for it
	}
	return s.node.Sessions.RequestWork(s, work)
}

// requestLogCopy is requestMove for a copy by which a drain secures the log. No token waits for it, so that of
// a running turn queues too: all at once would delay their receivers beyond the leases.
func (s *Session) requestLogCopy() bool {
	work := sessiontable.WorkSecondLog
	if s.owner.mover.CountMissingLogs() == mover.SecuredLogCount {
		work = sessiontable.WorkFirstLog
	} else if s.isUrgent() {
		work = sessiontable.WorkTurn
	}
	return s.node.Sessions.RequestWork(s, work)
}

// requestMove reports whether a step of move may start. If not, the session is reconciled again once it may.
func (s *Session) requestMove(move planner.Move) bool {
	work := sessiontable.WorkRepair
	switch {
	case s.isUrgent() && move.EndsDelay():
		return true
	case s.owner.mover.CountMissingLogs() > 0: // A log that has been copied does not queue again for its swap.
		return s.owner.mover.IsMoving() || move.Reason == planner.ReasonStandby || s.requestLogCopy()
	case move.Priority != wire.AdmissionRepair:
		work = sessiontable.WorkOptional
	case s.log.IsRunning():
		work = sessiontable.WorkTurn
	}
	return s.node.Sessions.RequestWork(s, work)
}

// hasBackgroundJob implements sessionstats.Counts.BackgroundJobs.
func (s *Session) hasBackgroundJob() bool {
	if s.owner != nil && (s.owner.mover.IsCopyingLog() || (s.change != nil && s.change.Kind == reconfig.KindMove)) {
		return true
	}
	return !s.isUrgent() && (s.directoryCall != 0 || (s.change != nil && s.change.GetPhase() != reconfig.PhaseSelecting))
}

// reconcileMove swaps in the target of a move once it is ready. The stream continues (rule 18).
func (o *owner) reconcileMove(state *mover.Session) clock.Monotonic {
	s := o.session
	step, next := o.mover.ReconcileMove(state, s.requestMove)
	if step == mover.StepNone {
		return next
	}
	if step == mover.StepPropose {
		if !s.requestMove(o.mover.GetMove()) {
			return clock.Never
		}
		s.startChange(proposer.NewMove(s.node.Proposers, s.getBase(), o.mover.GetMove(), o.mover.ListNextBuddies(state)))
		// An unresolved swap makes the stream depend on no node that it should not depend on anyway.
		addsVoter := o.mover.GetMove().Reason == planner.ReasonStandby && len(s.record.Buddies) == 1
		s.change.SkipsRead = (addsVoter || o.mover.CountMissingLogs() > 0) && s.node.Directory.IsConnected(s.node.Now.Running)
		o.followers.BeginJoint(s.change.GetNext())
		o.requestAppend()
	}
	return s.getRetryTime()
}

// DescribeIfMovable returns the planner's view of an owned stream that rebalancing may move, up to maxTier.
func (s *Session) DescribeIfMovable(maxTier wire.Tier) (view planner.Session, isMovable bool) {
	o := s.owner
	if o == nil || !s.isSteady || s.change != nil || !s.log.IsStreaming() || o.mover.IsMoving() || o.mover.HasFailedRecently() || o.followers.HasIncompleteMember() {
		return view, false
	}
	state := o.describeSession()
	view = o.mover.DescribeSession(&state)
	view.IsLogOnly = s.log.IsLogOnly()
	return view, s.getTier() <= maxTier
}

// StartMove begins a move that was planned from the result of DescribeIfMovable.
func (s *Session) StartMove(move planner.Move) { s.owner.mover.StartMove(move) }
