package planner

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// PlanDisplacement returns the moves that free the memory for prepare.Offer on one of its refusers, by replacing
// that buddy of some of sessions with the proposer. It sorts sessions, which must be running.
//
// Admission reserves enough memory on all survivors together, but the first failovers can fill
// every node that a later one can use. A stream is paused meanwhile, so the moves do not wait for blocks.
func (p *Planner) PlanDisplacement(prepare *wire.Prepare, sessions []Session) (selected []Move) {
	offer, target := &prepare.Offer, p.config.DescribeNode(prepare.Next.Proposer)
	if !target.IsUsable || target.HasOtherEngine {
		return nil
	}
	// The moves that give up no complete copy go first.
	countLostBlocks := func(session Session) int {
		if (session.Standby.ID == target.ID && session.Standby.IsComplete) || session.findBuddy(func(buddy Copy) bool { return buddy.IsComplete }) == 0 {
			return 0
		}
		return session.Blocks
	}
	slices.SortStableFunc(sessions, func(a, b Session) int { return cmp.Compare(countLostBlocks(a), countLostBlocks(b)) })
	mostFreeBlocks := 0
	for _, source := range offer.Refusers {
		if source == p.config.Self.ID {
			continue
		}
		moves, freeBlocks := p.displaceBuddy(prepare, sessions, source)
		if freeBlocks = min(freeBlocks, offer.NeededBlocks); len(moves) > 0 && (selected == nil || freeBlocks > mostFreeBlocks) {
			selected, mostFreeBlocks = moves, freeBlocks
		}
	}
	return selected
}

// displaceBuddy returns the moves for one source, and its free memory after them. They can be too few, because
// source backs the turns of other owners too. source has refused, so it needs one whatever its load reports.
func (p *Planner) displaceBuddy(prepare *wire.Prepare, sessions []Session, source wire.MemberID) (moves []Move, freeBlocks int) {
	offer, target := prepare.Offer, p.config.DescribeNode(prepare.Next.Proposer)
	freeBlocks = p.config.DescribeNode(source).Load.FreeBlocks
	if freeBlocks+offer.FreeBlocks < offer.NeededBlocks {
		return nil, freeBlocks
	}
	for _, session := range sessions {
		hasBuddy := func(id wire.MemberID) bool {
			return session.findBuddy(func(buddy Copy) bool { return buddy.ID == id }) != 0
		}
		needsBuddy := session.IsRebuilding || session.Evacuation != "" || len(session.TurnNodes) > 0
		if needsBuddy || !hasBuddy(source) || hasBuddy(target.ID) || session.TurnBlocks > offer.FreeBlocks || !session.Requirement.IsMetBy(target.Member) {
			continue
		}
		moves = append(moves, Move{
			UID: session.UID, Reason: ReasonMemory, Target: target.ID, Replaced: source,
			IsForced: true, Priority: wire.AdmissionRepair, DisplacedBy: prepare.Next.UID,
		})
		offer.FreeBlocks -= session.TurnBlocks
		if freeBlocks += session.TurnBlocks; freeBlocks >= offer.NeededBlocks {
			break
		}
	}
	return moves, freeBlocks
}
