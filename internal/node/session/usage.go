package session

import (
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newUsageCursor returns the position at which the owner that made start left the usage records.
func (s *Session) newUsageCursor(start *wire.Checkpoint) telemetry.UsageCursor {
	turnIndex := int(start.Turn.FirstUnbilledTurn) - 1
	if turnIndex < 0 {
		turnIndex = s.log.CountTurns()
		if s.log.IsRunning() || len(start.Gateways) > 0 || s.node.Now.Monotonic.Sub(s.usedAt) <= retentionDuration {
			turnIndex-- // it may have ended in an Append that its owner never saw committed
		}
	}
	return telemetry.NewUsageCursor(s.node.Now.Running, turnIndex, start.Turn.UnbilledFor.ToDuration())
}

// getTurnState returns the wire.Checkpoint.Turn for the next Append.
func (o *owner) getTurnState() (state wire.TurnState) {
	now := o.session.node.Now.Running
	o.claim.SaveState(now, &state)
	o.usage.SaveState(now, &state)
	o.saveTimers(&state)
	return state
}

func (o *owner) reconcileUsage() {
	s := o.session
	if s.reporter.ConfirmRecords(&o.usage) {
		o.needsAppend = true // so that a successor does not repeat them
	}
	if o.claim.IsClaimed() && o.followers.GetCommitted().Index > 0 {
		s.reporter.ReportProgress(s.node.Now.Running, &o.usage, o.followers.GetCommitted().EventCount)
	}
}

// reportFinalUsage follows the end of the session.
func (o *owner) reportFinalUsage() {
	s, failure := o.session, o.session.record.Failure
	// The member that has ended the session may know more of it than this one.
	if hasProposed := s.change != nil && s.change.GetNext().Failure == failure; !hasProposed && !s.record.IsLostByReset() {
		return
	}
	// The former owner may have committed and delivered all that the epoch started with.
	releasedLength := max(s.committedLength, o.startLength)
	eventCount := s.log.CountEventsBefore(releasedLength)
	s.reporter.ReportFinishedTurns(&o.usage, eventCount)
	wasFirstEpoch := s.record.Epoch == 2
	if releasedLength < s.log.GetLastTurn().End || (wasFirstEpoch && o.followers.GetCommitted().Index == 0) {
		return // the request of the last turn has not been answered
	}
	// A gateway reports the failure of its turn, because only it knows what was delivered.
	if o.claim.IsBillable(eventCount) && (failure == wire.CodeSessionDeleted || len(o.publisher.ListAttached()) == 0) {
		s.reporter.ReportUnfinishedTurn(&o.usage, eventCount, failure)
	}
}

// reportUsageForOwner follows a deletion whose owner may have crashed between its swap and its
// usage records. An absent record does not tell its last epoch, so a buddy that was itself cut off
// may have missed the turn's end. Only evidence of the owner's failure excludes that.
func (s *Session) reportUsageForOwner(owner *peers.Peer) {
	applied, _ := s.follower.GetApplied()
	cursor, eventCount := s.newUsageCursor(applied), s.log.CountEvents()
	s.reporter.ReportFinishedTurns(&cursor, eventCount)
	if s.log.IsStreaming() && (owner.IsRefused() || owner.IsConfirmed()) {
		s.reporter.ReportUnfinishedTurn(&cursor, eventCount, s.record.Failure)
	}
}
