package call

import (
	"fmt"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ComputeCharge returns what the session of log counts against its tenant's quota. It depends
// only on the log, so neither a failover nor an eviction changes it.
func ComputeCharge(settings *nodeconfig.Settings, log *sessionlog.Log) wire.Charge {
	charge := wire.Charge{
		TokenBytes:      int64(settings.Self.BytesPerToken) + nodeconfig.LogBytesPerToken,
		RemainingTokens: int64(log.CountRemainingTokens()),
		IsStored:        log.HasStoredTurn(),
	}
	if charge.IsStored || log.IsRunning() {
		tokenCount := int64(len(log.GetTokens())) + min(charge.RemainingTokens, wire.ChargeHorizon)
		charge.SessionBytes = settings.GetSessionCharge() + int64(log.GetRequestsSize()) + tokenCount*charge.TokenBytes
	}
	return charge
}

// ChangeLog runs change, and records its effect on the charge of log for the call's reply.
func (c *Call) ChangeLog(log *sessionlog.Log, change func()) {
	before := ComputeCharge(c.services.Settings, log)
	change()
	c.addedBytes = ComputeCharge(c.services.Settings, log).SessionBytes - before.SessionBytes
}

// checkQuota returns a refusal if appending turn to log would exceed request.QuotaBytes. A
// request without MaxTokens needs only its input to fit.
func checkQuota(settings *nodeconfig.Settings, request *wire.Request, log *sessionlog.Log, turn *wire.Turn) wire.Reply {
	if request.QuotaBytes == 0 {
		return wire.Reply{}
	}
	current := ComputeCharge(settings, log)
	requestsSize := log.GetRequestsSize() + turn.GetEntrySize()
	tokenCount := turn.Context.Keep + len(turn.Context.Suffix)/wire.TokenSize + int(min(request.MaxTokens, wire.ChargeHorizon))
	addedBytes := settings.GetSessionCharge() + int64(requestsSize) + int64(tokenCount)*current.TokenBytes - current.SessionBytes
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
