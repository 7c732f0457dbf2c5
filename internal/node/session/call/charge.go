package call

import (
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ComputeCharge returns what the session of log counts against its tenant's quota: its context, its log, and the output
// that its running turn has reserved or must produce. It depends only on the log, so neither a failover nor an eviction
// changes it.
func ComputeCharge(settings *nodeconfig.Settings, log *sessionlog.Log) wire.Charge {
	charge := wire.Charge{
		TokenBytes:      getTokenCharge(settings, log.GetFeatures()),
		RemainingTokens: int64(log.CountRemainingTokens()),
		IsStored:        log.HasStoredTurn(),
	}
	if log.IsRunning() {
		turn := log.GetLastTurn()
		charge.HorizonTokens = int64(max(nodeconfig.CountReservedTokens(turn.MaxTokens, turn.IsReserved), wire.CountForcedTokens(log.GetFeatures(), log.GetMinTokens(), turn.MaxTokens)))
	}
	if charge.IsStored || log.IsRunning() {
		charge.SessionBytes = computeIdleCharge(settings, log, len(log.GetTokens())) + min(charge.RemainingTokens, charge.HorizonTokens)*charge.TokenBytes
	}
	return charge
}

func getTokenCharge(settings *nodeconfig.Settings, features engine.Features) int64 {
	return int64(settings.Self.BytesPerToken + wire.GetLogBytesPerToken(features))
}

// computeIdleCharge returns the charge of log with a context of tokenCount tokens, and without further output. The
// events count at their real size if that exceeds the estimate, as with log probabilities or a replaced context.
func computeIdleCharge(settings *nodeconfig.Settings, log *sessionlog.Log, tokenCount int) int64 {
	eventsSize := max(tokenCount*nodeconfig.LogBytesPerToken, log.GetLength()-log.GetRequestsSize())
	return settings.GetSessionCharge() + int64(log.GetRequestsSize()+eventsSize) + int64(tokenCount)*int64(settings.Self.BytesPerToken)
}

// ChangeLog runs change, and records its effect on the charge of log for the call's reply.
func (c *Call) ChangeLog(log *sessionlog.Log, change func()) {
	before := ComputeCharge(c.services.Settings, log)
	change()
	c.addedBytes = ComputeCharge(c.services.Settings, log).SessionBytes - before.SessionBytes
}

// checkQuota returns a refusal if appending turn to log would exceed request.QuotaBytes. A turn
// that is likely to end early needs only its input and the start of its output to fit.
func checkQuota(settings *nodeconfig.Settings, request *wire.Request, log *sessionlog.Log, turn *wire.Turn) wire.Reply {
	if request.QuotaBytes == 0 {
		return wire.Reply{}
	}
	outputCount := nodeconfig.CountReservedTokens(turn.MaxTokens, turn.IsReserved)
	if request.HasUpperBound(slices.Contains(settings.Engine.EndlessModels, turn.Model)) {
		outputCount = int(min(request.MaxTokens, wire.ChargeHorizon))
	}
	outputCount = max(outputCount, wire.CountForcedTokens(turn.Features, turn.MinTokens, turn.MaxTokens))
	addedBytes := computeIdleCharge(settings, log, turn.Context.Keep+len(turn.Context.Suffix)/wire.TokenSize) + int64(turn.GetEntrySize()) +
		int64(outputCount)*getTokenCharge(settings, turn.Features) - ComputeCharge(settings, log).SessionBytes
	if addedBytes <= request.QuotaBytes {
		return wire.Reply{}
	}
	message := fmt.Sprintf("the input and max_tokens need %d context bytes, and the tenant's context-bytes limit has %d left", addedBytes, request.QuotaBytes)
	return wire.Reply{Code: wire.CodeQuotaExceeded, Message: message}
}

// CheckRestoreQuota returns a refusal if the session of log would exceed the call's QuotaBytes once it is resident.
func (c *Call) CheckRestoreQuota(log *sessionlog.Log) wire.Reply {
	if quotaBytes, sessionBytes := c.Request.QuotaBytes, ComputeCharge(c.services.Settings, log).SessionBytes; quotaBytes != 0 && sessionBytes > quotaBytes {
		return formatRefusal(wire.CodeQuotaExceeded, "the stored session needs %d context bytes, and the tenant's context-bytes limit has %d left", sessionBytes, quotaBytes)
	}
	return wire.Reply{}
}
