package session

import (
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Each node that sees the commit of a turn's done entry writes the turn's usage record, so neither a
// crash nor the loss of one machine's log loses it. A node starts at the first turn whose commit the
// owner had not seen when the node joined, and so does not repeat the older turns that it copies.

// getTurnState returns the wire.Checkpoint.Turn for the next Append.
func (o *owner) getTurnState() wire.TurnState {
	state := wire.TurnState{FirstUnbilledTurn: o.session.firstUnbilledTurn}
	o.claim.SaveState(o.session.node.Now.Running, &state)
	o.saveTimers(&state)
	o.writer.SaveState(&state)
	return state
}

// reportUsage follows an increase of committedLength, and reports whether that has ended a turn.
func (s *Session) reportUsage() (hasEndedTurn bool) {
	index := int(s.firstUnbilledTurn) - 1
	if index < 0 || index >= s.log.CountTurns() || s.log.GetTurn(index).DoneID == 0 {
		return false
	}
	kind := telemetry.EventTurnReplicated
	if s.owner != nil {
		kind = telemetry.EventTurnFinished
	}
	nextIndex := s.reporter.ReportBilledTurns(kind, index, s.log.CountEventsBefore(s.committedLength))
	s.firstUnbilledTurn = uint32(nextIndex + 1)
	return nextIndex > index
}

// reportCommittedUsage is the owner's reportUsage. The next Append tells the followers of the commit.
func (o *owner) reportCommittedUsage() {
	if o.session.reportUsage() {
		o.usageAppendIndex = o.followers.GetNextIndex()
		o.requestAppend()
		if n := o.session.node; !n.Health.IsEvacuating() {
			n.Waitlist.OfferSlot() // The buddy has freed its capacity too by now.
		}
	}
}

// isUsageReplicated reports whether all turns have ended, and the voters have their usage records.
func (o *owner) isUsageReplicated() bool {
	s := o.session
	return int(s.firstUnbilledTurn) > s.log.CountTurns() && o.followers.GetCommitted().Index >= o.usageAppendIndex
}
