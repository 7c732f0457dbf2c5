package session

import (
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// countCopyBlocks returns the memory that a new buddy would reserve.
func (s *Session) countCopyBlocks() int {
	if s.log.IsRunning() {
		return s.blocks.CountTurnBlocks()
	}
	return s.countLogBlocks()
}

func (s *Session) countLogBlocks() int {
	return int(s.blocks.GetUsage().LogBytes/s.node.Settings.GetBlockBytes(1)) + 1
}

// fitsOffer reports whether the session has a running turn for which the proposer of offer has memory. That node may
// round the turn and allocate its log differently. If it rejected the same move in every search, its failover would never time out.
func (s *Session) fitsOffer(offer *wire.MemoryOffer) bool {
	return s.log.IsRunning() && !s.blocks.IsSuspended() && s.countCopyBlocks()+s.countLogBlocks()+1 <= offer.FreeBlocks
}

// awaitsSwapWithout reports whether a failover waits only for the directory, to an epoch without the node id.
func (s *Session) awaitsSwapWithout(id wire.MemberID) bool {
	c := s.change
	return c != nil && c.Kind == reconfig.KindFailover && c.GetPhase() != reconfig.PhaseSelecting && len(c.ListUnprepared()) == 0 && !c.GetNext().HasMember(id)
}

// displaceBuddies follows the refusal of prepare. It starts the moves that prepare.Offer asks for, and
// returns wire.PrepareReply.IsFreeingMemory.
func (n *Services) displaceBuddies(prepare *wire.Prepare) (isFreeingMemory bool) {
	offer, target := &prepare.Offer, prepare.Next.Proposer
	if len(offer.Refusers) == 0 || n.Health.IsEvacuating() {
		return false
	}
	var views []planner.Session
	for _, s := range n.Sessions.ListActive() {
		isFreeingMemory = isFreeingMemory || (s.awaitsSwapWithout(target) && s.fitsOffer(offer))
		o := s.owner
		if o == nil {
			continue
		}
		move := o.mover.GetMove()
		if move.DisplacedBy == prepare.Next.UID {
			return true
		}
		isFreeingMemory = isFreeingMemory || (move.DisplacedBy != 0 && move.Target == target) // it may free enough for both
		if s.change == nil && !o.mover.IsMoving() && s.fitsOffer(offer) && o.followers.FindFailedVoter() == 0 {
			state := o.describeSession()
			views = append(views, o.mover.DescribeSession(&state))
		}
	}
	moves := n.Planner.PlanDisplacement(prepare, views)
	for _, move := range moves {
		n.Sessions.TouchSession(move.UID).StartMove(move)
	}
	return isFreeingMemory || len(moves) > 0
}
