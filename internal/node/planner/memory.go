package planner

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// NeedsRepairSpace reports whether a turn of blockCount blocks could exceed the reserve of a full partner.
func (p *Planner) NeedsRepairSpace(blockCount int) bool {
	return slices.ContainsFunc(p.peers.Partners, func(member *wire.Member) bool {
		return member.MemoryBytes > 0 && !p.config.Ledger.CanRepairTurn(blockCount, member.MemoryBytes, member.MemoryBytes)
	})
}

// HasRepairSpace reports whether the partners could replace either copy of a new turn of blockCount
// blocks. The buddy's rack may fail, so the space must exist in two failure domains, if the partners have two.
// buddies have already reserved the turn.
func (p *Planner) HasRepairSpace(blockCount int, buddies ...wire.MemberID) bool {
	ledger, hasSpaceByDomain := p.config.Ledger, map[admission.Domain]bool{}
	for _, member := range p.peers.Partners {
		if node := p.config.DescribeNode(member.ID); node.IsUsable {
			reservedBytes := int64(node.Load.ReservedBlocks) * int64(p.config.BlockSize)
			hasSpace := member.MemoryBytes == 0 || slices.Contains(buddies, member.ID) || ledger.CanRepairTurn(blockCount, reservedBytes, member.MemoryBytes)
			hasSpaceByDomain[node.Domain] = hasSpaceByDomain[node.Domain] || hasSpace
		}
	}
	missingCount := min(len(hasSpaceByDomain), 2)
	for _, hasSpace := range hasSpaceByDomain {
		if hasSpace {
			missingCount--
		}
	}
	return missingCount <= 0
}

// planMemoryMove returns a move that takes a running turn away from a member whose turns outgrow its
// memory, or the zero value. Until that member suspends the turn, the node moves one session at a time.
// An owner first becomes a buddy, which its successor then replaces.
func (p *Planner) planMemoryMove(session *Session) Move {
	lacksMemory := func(buddy Copy) bool {
		return buddy.IsSuspended || p.config.DescribeNode(buddy.ID).Load.Has(wire.LoadMemoryExceeded)
	}
	if session.Streams == 0 || (session.IsNodeMoving && session.findBuddy(func(buddy Copy) bool { return buddy.IsSuspended }) == 0) {
		return Move{}
	}
	move := Move{UID: session.UID, Reason: ReasonMemory, Replaced: session.findBuddy(lacksMemory), Priority: wire.AdmissionRepair}
	if move.Replaced != 0 {
		move.Target = p.selectReplacement(session, move)
	} else if session.IsNodeMemoryExceeded {
		move.IsHandover, move.Priority = true, wire.AdmissionTurn
		move.Target = session.findBuddy(func(buddy Copy) bool {
			node := p.config.DescribeNode(buddy.ID)
			return buddy.IsComplete && node.IsUsable && !node.Load.Has(wire.LoadFull)
		})
	}
	return move
}
