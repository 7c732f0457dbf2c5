package api

import (
	"context"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// RetractUsage records that the call's turn must not be billed, unless it has another reader.
func (c *Call) RetractUsage() { c.recordOutcome(usage.OutcomeUndelivered, false) }

// RecordOutput follows the delivery of the whole result of Collect, which has tokenCount tokens.
// It revokes any retraction by another request with the same idempotency key.
func (c *Call) RecordOutput(tokenCount int) {
	c.recordReplay()
	if c.HasStartedTurn() && c.Reply.Turn.After == 0 && wire.IsDerivedKey(c.Reply.Key) {
		c.service.usage.AddDelivery(c.newDelivery(uint64(tokenCount)))
	}
}

// recordReplay follows the delivery of the whole turn. It revokes any retraction by the request that started a
// turn with an idempotency key, because that turn stays readable.
func (c *Call) recordReplay() {
	if !c.HasStartedTurn() && c.Reply.Turn.After == 0 && wire.IsDerivedKey(c.Reply.Key) {
		c.recordOutcome(usage.OutcomeReplayed, true)
	}
}

// RecordBackgroundAcceptance follows the delivery of the ID of a background turn, which is billed
// whether or not it is read. It revokes any retraction by another request with the same idempotency key.
func (c *Call) RecordBackgroundAcceptance() {
	if !c.HasStartedTurn() {
		c.recordReplay()
	} else if c.Reply.Turn.After == 0 && wire.IsDerivedKey(c.Reply.Key) {
		// Unlike usage.OutcomeReplayed, this lets an interruption of the call's stream lower the bill.
		record := newObservedTurn(c.Reply, false).record
		record.Outcome, record.IsShared = usage.OutcomeRunning, true
		c.service.usage.AddRecord(record)
	}
}

// HasStartedTurn reports whether the call is that of the request that started its turn.
func (c *Call) HasStartedTurn() bool {
	return c.Reply.Turn.NeedsConfirmation && c.Reply.Turn.Trace == c.trace
}

// RecordDelivery records that the client has the turn's tokens up to event lastTokenID. An
// interruption of the request that started the turn then lowers the bill no further than that.
func (c *Call) RecordDelivery(lastTokenID uint64) {
	if lastTokenID > c.Reply.Turn.After && !c.HasStartedTurn() {
		c.service.usage.AddDelivery(c.newDelivery(lastTokenID))
	}
}

// recordDetachment follows the end of a stream that its client may resume after event lastTokenID.
func (c *Call) recordDetachment(lastTokenID uint64) {
	if c.HasStartedTurn() && (!c.isSelfContained || !wire.IsEphemeralKey(c.Reply.Key)) {
		delivery := c.newDelivery(lastTokenID)
		delivery.IsDetached = true
		c.service.usage.AddDelivery(delivery)
	}
}

// recordStreamFailure follows the failure of the session during a stream that has not started its turn.
func (c *Call) recordStreamFailure() {
	delivery := c.newDelivery(max(c.lastTokenID, c.Reply.Status.LastEventID))
	delivery.IsFailed = true
	c.service.usage.AddDelivery(delivery)
}

func (c *Call) newDelivery(lastTokenID uint64) usage.Delivery {
	after := c.Reply.Turn.After
	return usage.Delivery{UID: c.Reply.Record.UID, After: after, TokenCount: int(max(lastTokenID, after) - after)}
}

// SummaryTurn identifies the turn that has generated the summary for a request with an idempotency
// key. The answer's turn saves it with the summary's text. The zero value stands for no such turn.
type SummaryTurn struct {
	UID        wire.UID `json:"uid"`
	TokenCount int      `json:"token_count"`
}

// RecordSummaryDelivery records that a client has the output of turn. It revokes the retraction by
// a request that got only an error.
func (s *Service) RecordSummaryDelivery(turn SummaryTurn) {
	if turn.UID != 0 {
		s.usage.AddDelivery(usage.Delivery{UID: turn.UID, TokenCount: turn.TokenCount})
	}
}

// recordOutcome writes a record without tokens.
func (c *Call) recordOutcome(outcome string, isShared bool) {
	record := newObservedTurn(c.Reply, false).record
	record.Outcome, record.IsShared, record.InputTokens, record.OutputTokens = outcome, isShared, 0, 0
	c.service.usage.AddRecord(record)
}

// CallUntilAnswered repeats Call after each retryable error, until AbortOpenCalls.
func (s *Service) CallUntilAnswered(owner tenant.Tenant, operation wire.Request) {
	repeatWhileRetryable(s.serving, func() *Error {
		_, err := s.Call(s.serving, owner, operation)
		return err
	})
}

func repeatWhileRetryable(ctx context.Context, runAttempt func() *Error) {
	for err := runAttempt(); err != nil && err.Retryable; err = runAttempt() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(detachedPollInterval):
		}
	}
}
