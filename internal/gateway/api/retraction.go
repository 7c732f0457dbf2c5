package api

import (
	"context"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// RetractUsage records that the call's turn must not be billed, whatever its owner records.
func (c *Call) RetractUsage() {
	record := newObservedTurn(c.Reply, false).record
	record.Outcome, record.InputTokens, record.OutputTokens = usage.OutcomeUndelivered, 0, 0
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
