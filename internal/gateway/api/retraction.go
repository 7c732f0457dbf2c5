package api

import "github.com/caldera-inference/tandem/internal/member/usage"

// RetractUsage records that the call's turn must not be billed, whatever its owner records.
func (c *Call) RetractUsage() {
	record := newObservedTurn(c.Reply, false).record
	record.Outcome, record.InputTokens, record.OutputTokens = usage.OutcomeUndelivered, 0, 0
	c.service.usage.AddRecord(record)
}
