package planner

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// planRefusalMove completes move, which replaces a buddy because Session.FullMember has refused a turn.
// Drains collect idle sessions on few nodes, and only these moves spread them again.
func (p *Planner) planRefusalMove(session *Session, move Move) Move {
	// A full standby needs no copy, but would only exchange its role with the buddy at each refusal.
	search := p.describeReplacement(session, move)
	search.ExcludesFull, search.MinFreeBlocks = true, session.Blocks
	if move.Target = p.selectBuddyBelow(penaltyUnreliable, search); move.Target != 0 {
		return move
	}
	if session.FullMember != p.config.Self.ID {
		// A node that can own no further turn may still back one of this rack.
		search.ExcludesFull, search.Streams = false, 1
		move.Target = p.selectBuddyBelow(penaltyUnreliable, search)
		return move
	}
	// The buddy has other partners, among them the nodes of this rack. An idle session takes none of its slots.
	move.Target = session.findBuddy(func(buddy Copy) bool { return buddy.IsComplete })
	return Move{UID: session.UID, Reason: move.Reason, Target: move.Target, IsHandover: true, Priority: wire.AdmissionTurn}
}
