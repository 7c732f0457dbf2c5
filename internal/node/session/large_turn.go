package session

import (
	"cmp"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// repairCheck is the last step of a turn's admission. Two large turns may each count on the other's nodes
// for their repair. So once its members have reserved a turn, the owner reads its partners' reservations
// again, and the later of two such owners sees the other's turn.
type repairCheck struct {
	// reservedAt is the time at which all members had reserved the turn, or 0.
	reservedAt clock.Monotonic
}

// checkRepairSpace must be repeated until isComplete. buddies have reserved the turn.
func (s *Session) checkRepairSpace(check *repairCheck, buddies []wire.MemberID) (shortage admission.Resource, isComplete bool) {
	n := s.node
	blockCount := n.Ledger.CountTurnBlocks(s.blocks.GetUsage())
	if !n.Planner.NeedsRepairSpace(blockCount) {
		return "", true
	}
	check.reservedAt = cmp.Or(check.reservedAt, n.Now.Monotonic)
	if !n.Peers.RefreshLoads(check.reservedAt) {
		return "", false
	}
	if !n.Planner.HasRepairSpace(blockCount, buddies...) {
		return admission.ResourceMemory, true
	}
	return "", true
}

// confirmCreation reports whether the session may be created. It abandons a creation that lacks the space for its repair.
func (s *Session) confirmCreation() bool {
	c := s.change
	if !c.CanAbandon() || len(c.calls) == 0 {
		return true // A swap has been sent.
	}
	if c.GetPhase() == reconfig.PhaseSelecting || len(c.ListUnprepared()) > 0 {
		c.repairCheck = repairCheck{}
		return false
	}
	shortage, isComplete := s.checkRepairSpace(&c.repairCheck, c.GetNext().Buddies)
	if shortage != "" {
		s.abandonChange(c.calls[0].RecordRefusal(shortage))
	}
	return isComplete && shortage == ""
}

// reconcilePendingTurn starts or refuses the turn that all voters have reserved, and returns when to look again.
func (o *owner) reconcilePendingTurn() clock.Monotonic {
	s := o.session
	if o.pending == nil || len(o.pending.unanswered) > 0 {
		return clock.Never
	}
	switch shortage, isComplete := s.checkRepairSpace(&o.pending.repairCheck, s.record.Buddies); {
	case !isComplete:
		return s.getRetryTime()
	case shortage != "":
		o.refuseTurn(s.node.Settings.Self.ID, shortage)
	default:
		o.startPendingTurn()
	}
	return clock.Never
}
