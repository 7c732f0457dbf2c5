package planner

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// planEngineMove returns the next step that takes a running turn to one of session.TurnNodes, or the
// zero value. That node first becomes a buddy and then the owner, and recomputes the blocks.
func (p *Planner) planEngineMove(session *Session) Move {
	targets := slices.DeleteFunc(slices.Clone(session.TurnNodes), func(id wire.MemberID) bool {
		node := p.config.DescribeNode(id)
		return !node.IsUsable || !session.Requirement.IsMetBy(node.Member)
	})
	if len(targets) == 0 {
		return Move{}
	}
	move := Move{UID: session.UID, Reason: ReasonEngineChange, IsForced: true, IsHandover: true, Priority: wire.AdmissionRepair}
	move.Target = session.findBuddy(func(buddy Copy) bool { return slices.Contains(targets, buddy.ID) })
	if move.Target == 0 {
		move.IsHandover, move.Replaced = false, session.Buddies[0].ID
		move.Target = targets[p.config.Random.IntN(len(targets))]
	}
	return move
}
