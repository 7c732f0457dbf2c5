package telemetry

import (
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// UsageCursor is an owner's position among the turns that need an EventTurnFinished, from
// which usage records are made.
type UsageCursor struct {
	// TurnIndex is that of the first turn that is not reported.
	TurnIndex int
	// IsUnclaimed reports that no client has received the first turn, so that it is not billed.
	IsUnclaimed bool
}

// findTurn returns the turn to report next, or nil.
func (c *UsageCursor) findTurn(log *sessionlog.Log) *sessionlog.Turn {
	if c.TurnIndex >= log.CountTurns() || c.IsUnclaimed {
		return nil
	}
	return log.GetTurn(c.TurnIndex)
}

// ReportFinishedTurns advances cursor past the turns that end within the first committedEvents.
func (r *Reporter) ReportFinishedTurns(cursor *UsageCursor, committedEvents uint64) {
	for turn := cursor.findTurn(r.log); turn != nil && turn.DoneID != 0 && turn.DoneID <= committedEvents; turn = cursor.findTurn(r.log) {
		r.ReportTurn(EventTurnFinished, turn, 0)
		cursor.TurnIndex++
	}
}

// ReportUnfinishedTurn follows the failure of the session. It reports the part of the turn at
// cursor, if any, that precedes committedLength.
func (r *Reporter) ReportUnfinishedTurn(cursor *UsageCursor, committedLength int, failure wire.Code) {
	turn := cursor.findTurn(r.log)
	if turn == nil {
		return
	}
	outputCount := int(max(r.log.CountEventsBefore(committedLength), turn.After) - turn.After)
	event := r.newTurnEvent(EventTurnFinished, turn)
	if turn.DoneID == 0 || turn.DoneID > turn.After+uint64(outputCount) {
		event.Cause = Cause(failure)
		event.Turn.Done = wire.Done{InputTokens: turn.InputTokens, CachedTokens: turn.CachedTokens, OutputTokens: outputCount, ContextTokens: turn.OutputStart + outputCount}
	}
	r.Report(event)
}
