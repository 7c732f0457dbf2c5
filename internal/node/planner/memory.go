package planner

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// planMemoryMove returns a move that takes a running turn away from a member whose turns exceed its
// memory, or the zero value. The node moves one complete copy at a time, whose memory the others may get.
// An owner first becomes a buddy, which its successor then replaces.
func (p *Planner) planMemoryMove(session *Session) Move {
	lacksMemory := func(buddy Copy) bool {
		return p.config.DescribeNode(buddy.ID).Load.Has(wire.LoadMemoryExceeded) && (!buddy.IsComplete || !session.IsNodeMoving)
	}
	if session.Streams == 0 {
		return Move{}
	}
	move := Move{UID: session.UID, Reason: ReasonMemory, Replaced: session.findBuddy(lacksMemory), Priority: wire.AdmissionRepair}
	if move.Replaced != 0 && session.awaitsThirdVoter() {
		return Move{}
	}
	if move.Replaced != 0 {
		move.Target = p.selectReplacement(session, move)
	} else if session.IsNodeMemoryExceeded && !session.IsNodeMoving && session.Evacuation == "" {
		move.IsHandover, move.Priority = true, wire.AdmissionTurn
		move.Target = session.findBuddy(func(buddy Copy) bool {
			node := p.config.DescribeNode(buddy.ID)
			return buddy.IsComplete && node.IsUsable && !node.Load.Has(wire.LoadFull)
		})
	}
	return move
}
