package session

import (
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/session/mover"
	"github.com/caldera-inference/tandem/internal/node/session/proposer"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func (o *owner) describeSession() mover.Session {
	return mover.Session{
		Size: o.session.getSize(), IsUrgent: o.session.isUrgent(), IsAdmitting: o.pending != nil,
		HasEngineFailed: o.runner.HasFailed(), Ceiling: o.runner.GetCeiling(),
	}
}

// reviewFollowers returns when to look again.
func (o *owner) reviewFollowers() clock.Monotonic {
	s, next := o.session, clock.Monotonic(clock.Never)
	if s.change == nil {
		state := o.describeSession()
		next = min(o.reviewStandby(&state), o.reviewMove(&state))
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
	return min(next, o.mover.SendBatch())
}

func (o *owner) reviewStandby(state *mover.Session) clock.Monotonic {
	s := o.session
	o.mover.ReviewStandby(state)
	if s.node.Now.Monotonic >= o.mover.GetSearchTime() {
		if !s.requestWork(sessiontable.WorkStandby) {
			return clock.Never
		}
		o.mover.SelectStandby(state)
	}
	return o.mover.GetSearchTime()
}

// reviewMove swaps in the target of a move once it is ready. The stream continues (rule 18).
func (o *owner) reviewMove(state *mover.Session) clock.Monotonic {
	s := o.session
	step, next := o.mover.ReviewMove(state)
	if step == mover.StepNone {
		return next
	}
	if step == mover.StepPropose {
		if !s.requestWork(sessiontable.WorkChange) {
			return clock.Never
		}
		s.startChange(proposer.NewMove(s.node.Proposers, s.getBase(), o.mover.GetMove()))
		o.followers.BeginJoint(s.change.GetNext())
		o.requestAppend()
	}
	return s.getRetryTime()
}

// DescribeIfMovable returns the planner's view of an owned stream that rebalancing may move.
func (s *Session) DescribeIfMovable() (view planner.Session, isMovable bool) {
	o := s.owner
	if o == nil || !s.isSteady || s.change != nil || !s.log.IsStreaming() || o.mover.IsMoving() || o.mover.HasFailedRecently() || o.followers.IsRepairing() {
		return view, false
	}
	state := o.describeSession()
	return o.mover.DescribeSession(&state), true
}

// StartMove begins a move that was planned from the result of DescribeIfMovable.
func (s *Session) StartMove(move planner.Move) { s.owner.mover.StartMove(move) }
