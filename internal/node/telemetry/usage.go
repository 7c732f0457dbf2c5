package telemetry

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// ReportBilledTurns reports an event of kind for each billed turn from index firstTurn on that ends
// within the first committedEvents, as ownerState describes it. It returns the index of the first turn that does not end there.
func (r *Reporter) ReportBilledTurns(kind EventKind, firstTurn int, committedEvents uint64, ownerState *wire.TurnState) (nextTurn int) {
	for nextTurn = firstTurn; nextTurn < r.log.CountTurns(); nextTurn++ {
		turn := r.log.GetTurn(nextTurn)
		if turn.DoneID == 0 || turn.DoneID > committedEvents {
			break
		}
		event := r.newTurnEvent(kind, turn)
		event.Cause = Cause(event.Turn.Done.GetErrorCode())
		if ownerState.UsesKeyedID {
			event.Turn.KeyedBillID = r.log.ReadRequest(turn).KeyedBillID
		}
		if event.Turn.Done.IsBilled() && nextTurn+1 != int(ownerState.WaivedTurn) {
			r.Report(event)
		}
	}
	return nextTurn
}
