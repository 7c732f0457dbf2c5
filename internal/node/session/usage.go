package session

import (
	"cmp"
	"math"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Each node that sees the commit of a turn's done entry writes the turn's usage record, so neither a
// crash nor the loss of one machine's log loses it. A node starts at the first turn whose commit the
// owner had not seen when the node joined, and so does not repeat the older turns that it copies.
//
// In a session of the store, a turn is lost with its nodes until its end is stored. The owner therefore also
// waits for that write (rule S1), and for the end of a deferral (rule B1). The followers wait for the owner's bill.

// getTurnState returns the wire.Checkpoint.Turn for the next Append.
func (o *owner) getTurnState() wire.TurnState {
	state := wire.TurnState{FirstUnbilledTurn: o.session.firstUnbilledTurn}
	o.claim.SaveState(o.session.node.Now.Running, &state)
	o.saveTimers(&state)
	o.writer.SaveState(&state)
	return state
}

func (s *Session) hasUnbilledEnd() bool {
	index := int(s.firstUnbilledTurn) - 1
	return index >= 0 && index < s.log.CountTurns() && s.log.GetTurn(index).DoneID != 0
}

// reportUsage bills the committed turns that end at or before the event eventLimit, and reports whether there were any.
func (s *Session) reportUsage(eventLimit uint64, ownerState *wire.TurnState) (hasEndedTurn bool) {
	if !s.hasUnbilledEnd() {
		return false
	}
	index := int(s.firstUnbilledTurn) - 1
	kind := telemetry.EventTurnReplicated
	if s.owner != nil {
		kind = telemetry.EventTurnFinished
	}
	nextIndex := s.reporter.ReportBilledTurns(kind, index, min(s.log.CountEventsBefore(s.committedLength), eventLimit), ownerState)
	s.firstUnbilledTurn = uint32(nextIndex + 1)
	return nextIndex > index
}

// reportReplicatedUsage is a follower's reportUsage. ownerState is that of the owner's last Append.
func (s *Session) reportReplicatedUsage(ownerState *wire.TurnState) {
	s.firstUnbilledTurn = cmp.Or(s.firstUnbilledTurn, ownerState.FirstUnbilledTurn)
	eventLimit := uint64(math.MaxUint64)
	if index := max(int(ownerState.FirstUnbilledTurn)-1, 0); index < s.log.CountTurns() {
		eventLimit = s.log.GetTurn(index).After
	}
	s.reportUsage(eventLimit, ownerState)
}

// reportCommittedUsage is the owner's reportUsage. The next Append tells the followers of the commit.
func (o *owner) reportCommittedUsage() {
	s := o.session
	if !s.hasUnbilledEnd() || s.isInMissingStore() {
		return
	}
	eventLimit := o.writer.GetEventLimit()
	if o.claim.IsBillDeferred() {
		eventLimit = min(eventLimit, s.log.GetLastTurn().After)
	}
	if s.firstUnbilledTurn == 1 {
		o.claim.SetUsesKeyedID(!slices.ContainsFunc(o.followers.ListFollowers(), func(follower *replica.Progress) bool {
			return !s.node.Peers.Speaks(follower.ID, wire.KeyedBillProtocolVersion)
		}))
	}
	if state := o.getTurnState(); s.reportUsage(eventLimit, &state) {
		o.usageAppendIndex = o.followers.GetNextIndex()
		o.requestAppend()
		if n := s.node; !n.Health.IsEvacuating() {
			n.Waitlist.OfferSlot() // The buddy has freed its capacity too by now.
		}
	}
}

// isUsageReplicated reports whether all turns have ended, and the voters have their usage records.
func (o *owner) isUsageReplicated() bool {
	s := o.session
	return int(s.firstUnbilledTurn) > s.log.CountTurns() && o.followers.GetCommitted().Index >= o.usageAppendIndex
}
