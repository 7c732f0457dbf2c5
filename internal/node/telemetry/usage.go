package telemetry

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// progressInterval separates the EventTurnProgressed of a turn, so that no fault leaves a minute
// of it unbilled.
const progressInterval = 55 * time.Second

// CauseGatewayLost is the Cause of an EventTurnFinished with wire.AbandonmentGatewayLost.
const CauseGatewayLost Cause = "gateway_lost"

// UsageCursor is an owner's position among the turns that need an EventTurnFinished, from
// which usage records are made.
type UsageCursor struct {
	// The turns before reportedIndex are reported, and the records of those before writtenIndex
	// are in the node's log.
	reportedIndex, writtenIndex int
	// progressAt is the running turn's start or its last EventTurnProgressed, if isRunning is set.
	progressAt clock.Running
	isRunning  bool
}

// NewUsageCursor returns a cursor at the turn with turnIndex, which has run for unbilledFor
// without a report.
func NewUsageCursor(now clock.Running, turnIndex int, unbilledFor time.Duration) UsageCursor {
	return UsageCursor{reportedIndex: turnIndex, writtenIndex: turnIndex, progressAt: now.Add(-unbilledFor), isRunning: unbilledFor > 0}
}

// SaveState sets the fields of state from which the next owner makes its cursor.
func (c *UsageCursor) SaveState(now clock.Running, state *wire.TurnState) {
	state.FirstUnbilledTurn = uint32(c.writtenIndex + 1)
	if c.isRunning {
		state.UnbilledFor = wire.RoundDuration(now.Sub(c.progressAt))
	}
}

// HasUnwrittenRecord reports whether the next owner would repeat a report.
func (c *UsageCursor) HasUnwrittenRecord() bool { return c.writtenIndex < c.reportedIndex }

// ConfirmRecords reports whether it has found further records of cursor to be written.
func (r *Reporter) ConfirmRecords(cursor *UsageCursor) bool {
	if !cursor.HasUnwrittenRecord() || !r.IsUsageWritten() {
		return false
	}
	cursor.writtenIndex = cursor.reportedIndex
	return true
}

// findTurn returns the turn to report next, or nil.
func (c *UsageCursor) findTurn(log *sessionlog.Log) *sessionlog.Turn {
	if c.reportedIndex >= log.CountTurns() {
		return nil
	}
	return log.GetTurn(c.reportedIndex)
}

// ReportFinishedTurns advances cursor past the turns that end within the first committedEvents.
func (r *Reporter) ReportFinishedTurns(cursor *UsageCursor, committedEvents uint64) {
	for turn := cursor.findTurn(r.log); turn != nil && turn.DoneID != 0 && turn.DoneID <= committedEvents; turn = cursor.findTurn(r.log) {
		event := r.newTurnEvent(EventTurnFinished, turn)
		if event.Turn.Done.Abandonment == wire.AbandonmentGatewayLost {
			event.Cause = CauseGatewayLost
		}
		if event.Turn.Done.Abandonment.IsEngineFailure() {
			event.Cause = Cause(wire.CodeRestoreFailed)
		}
		if event.Turn.Done.Abandonment != wire.AbandonmentUnclaimed {
			r.Report(event)
		}
		cursor.reportedIndex++
		cursor.isRunning = false
	}
}

// ReportProgress reports the turn at cursor once in each progressInterval. It must follow
// ReportFinishedTurns.
func (r *Reporter) ReportProgress(now clock.Running, cursor *UsageCursor, committedEvents uint64) {
	turn := cursor.findTurn(r.log)
	switch {
	case turn == nil:
	case !cursor.isRunning:
		cursor.progressAt, cursor.isRunning = now, true
	case now.Sub(cursor.progressAt) >= progressInterval:
		cursor.progressAt = now
		r.Report(r.newPartialEvent(EventTurnProgressed, turn, committedEvents))
	}
}

// ReportUnfinishedTurn follows the failure of the session, and ReportFinishedTurns. It reports
// the part of the turn at cursor, if any, that is within the first committedEvents.
func (r *Reporter) ReportUnfinishedTurn(cursor *UsageCursor, committedEvents uint64, failure wire.Code) {
	if turn := cursor.findTurn(r.log); turn != nil {
		event := r.newPartialEvent(EventTurnFinished, turn, committedEvents)
		event.Cause = Cause(failure)
		r.Report(event)
	}
}

func (r *Reporter) newPartialEvent(kind EventKind, turn *sessionlog.Turn, eventCount uint64) Event {
	outputCount := int(max(eventCount, turn.After) - turn.After)
	event := r.newTurnEvent(kind, turn)
	event.Turn.Done = wire.Done{InputTokens: turn.InputTokens, CachedTokens: turn.CachedTokens, OutputTokens: outputCount, ContextTokens: turn.OutputStart + outputCount}
	return event
}
