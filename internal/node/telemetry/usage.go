package telemetry

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// errorCodes holds what the readers of a billed turn get instead of its done event.
var errorCodes = map[wire.Abandonment]wire.Code{
	wire.AbandonmentRestoreFailed: wire.CodeRestoreFailed, wire.AbandonmentInvalidInput: wire.CodeInvalidRequest,
}

// ReportBilledTurns reports an event of kind for each billed turn from index firstTurn on that ends
// within the first committedEvents, except the one with index waivedTurn. It returns the index of the first turn that does not end there.
func (r *Reporter) ReportBilledTurns(kind EventKind, firstTurn int, committedEvents uint64, waivedTurn int) (nextTurn int) {
	for nextTurn = firstTurn; nextTurn < r.log.CountTurns(); nextTurn++ {
		turn := r.log.GetTurn(nextTurn)
		if turn.DoneID == 0 || turn.DoneID > committedEvents {
			break
		}
		event := r.newTurnEvent(kind, turn)
		event.Cause = Cause(errorCodes[event.Turn.Done.Abandonment])
		if event.Turn.Done.IsBilled() && nextTurn != waivedTurn {
			r.Report(event)
		}
	}
	return nextTurn
}
