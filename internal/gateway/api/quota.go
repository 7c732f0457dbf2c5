package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxContextTokens is the largest context limit that a node can have.
	maxContextTokens = wire.MaxInputSize / wire.TokenSize

	// Only nodes have a tokenizer, so a turn is charged an estimate until its reply.
	inputBytesPerToken = 4
	logBytesPerToken   = wire.LogBytesPerToken
	turnOverheadBytes  = 2048
)

// estimateContextBytes returns what operation adds if it continues no session.
func (s *Service) estimateContextBytes(operation *wire.Request) int64 {
	var blockBytes int64
	for model, bytesPerToken := range *s.bytesPerToken.Load() {
		if operation.Model == model || operation.Model == "" {
			blockBytes = max(blockBytes, bytesPerToken)
		}
	}
	// The requests of a burst must not all get the same remainder of the quota, so this includes what the node will reserve.
	model := s.GetModel(operation.Model)
	contextLimit := uint64(cmp.Or(model.MaxContextTokens, maxContextTokens))
	outputCount := int(min(cmp.Or(operation.MaxTokens, contextLimit), contextLimit))
	if operation.HasUpperBound(model.IsEndless) {
		outputCount = max(min(outputCount, wire.GrowthHorizon), wire.CountForcedTokens(operation.Features, operation.MinTokens, outputCount))
	}
	return (estimateInputTokens(operation)+int64(outputCount))*blockBytes + estimateTurnBytes(operation, outputCount)
}

func estimateInputTokens(operation *wire.Request) int64 {
	return int64((len(operation.Input) + len(operation.Parameters)) / inputBytesPerToken)
}

// estimateLogBytes returns what operation is likely to add to the store.
func estimateLogBytes(operation *wire.Request) int64 {
	return estimateTurnBytes(operation, int(min(operation.MaxTokens, wire.ChargeHorizon)))
}

func estimateTurnBytes(operation *wire.Request, outputCount int) int64 {
	requestSize := len(operation.Input) + len(operation.Parameters) + len(operation.Source) + len(operation.Metadata)
	return estimateInputTokens(operation)*logBytesPerToken + int64(outputCount*wire.GetLogBytesPerToken(operation.Features)) + int64(requestSize) + turnOverheadBytes
}

func addsStoredTurn(operation *wire.Request) bool {
	return operation.Operation != wire.OperationRead && operation.Lifetime.IsStored()
}

// admitOperation applies owner's share and quotas to an operation with events. It sets
// operation.QuotaBytes, because only the node knows what the turn adds to its session.
func (c *Call) admitOperation(ctx context.Context, owner tenant.Tenant, operation *wire.Request) *Error {
	share := c.service.shares.getShare(owner.Name)
	if err := share.addReader(owner, c.requestedKey); err != nil {
		return err
	}
	c.share = share
	c.hasQuota = owner.HasQuota()
	if addsStoredTurn(operation) {
		if err := c.service.config.StoredUsage.CheckQuota(ctx, owner); err != nil {
			return c.admitOnlyRepetition(ctx, operation, err)
		}
	}
	if !c.hasQuota || operation.Operation == wire.OperationRead {
		return nil
	}
	turn := tenant.Turn{Key: operation.Key, After: operation.After, EstimatedBytes: c.service.estimateContextBytes(operation)}
	reservation := getRequest(ctx).reservation
	turn.HasStream = reservation != nil
	admission, err := c.service.config.Ledger.AdmitTurn(owner, turn)
	if err == nil {
		reservation.Release()
		c.admission = admission
		operation.QuotaBytes = admission.GetAllowance()
		return nil
	}
	return c.admitOnlyRepetition(ctx, operation, err)
}

// admitOnlyRepetition refuses operation for quotaError, unless it adds no turn.
func (c *Call) admitOnlyRepetition(ctx context.Context, operation *wire.Request, quotaError error) *Error {
	refusal := NewError(CodeQuotaExceeded, quotaError.Error())
	operation.BoundUID = c.service.findRepeatedTurn(ctx, operation)
	if operation.BoundUID == 0 {
		return refusal
	}
	if operation.Operation == wire.OperationCreate {
		c.absenceError = refusal
	}
	return nil
}

// ReserveStream keeps the stream of the call's turn for Request.UseReservation. It returns nil for a tenant without quotas.
func (c *Call) ReserveStream() *tenant.Reservation {
	if c.admission == nil {
		return nil
	}
	return c.admission.ReserveStream()
}

// UseReservation gives the next turn of r the stream of an earlier one that has ended, so that the streams quota does not refuse it.
func (r *Request) UseReservation(reservation *tenant.Reservation) { r.reservation = reservation }

// findRepeatedTurn returns the session that already has the turn that operation would start, or 0.
// In that session the operation is a replay or a conflict, and needs no quota: a client at
// its limit must be able to repeat a request on another gateway.
func (s *Service) findRepeatedTurn(ctx context.Context, operation *wire.Request) wire.UID {
	if operation.KeyIsNew {
		return 0
	}
	reply, err := s.callRouter(ctx, operation.NewStatusRequest())
	if err != nil || operation.After > reply.Turn.After {
		return 0
	}
	return reply.Record.UID
}

// releaseQuota reverts admitOperation, except for the charge of a running turn.
func (c *Call) releaseQuota() {
	if c.admission != nil {
		c.admission.Release()
	}
	if c.share != nil {
		c.share.removeReader(c.requestedKey)
	}
}

// endTurnAndRefund performs a cancel or an erase, and returns what that frees to the
// tenant's quotas.
func (s *Service) endTurnAndRefund(ctx context.Context, operation wire.Request) (*wire.Reply, *Error) {
	reply, err := s.callRouter(ctx, operation)
	if err == nil && reply.Turn.DoneID != 0 {
		s.config.Ledger.FinishTurn(operation.Key, reply.Turn.After, reply.Turn.DoneID-1)
		s.config.Ledger.RefundBytes(operation.Key, -reply.Charge.AddedBytes)
	}
	return reply, err
}

// deleteAndRefund is like endTurnAndRefund for a delete, whose reply has no Charge.
func (s *Service) deleteAndRefund(ctx context.Context, operation wire.Request) (*wire.Reply, *Error) {
	before, err := s.callRouter(ctx, operation.NewStatusRequest())
	if err != nil && (err.Retryable || err.Status == http.StatusNotFound && !before.Record.Exists()) {
		return before, err
	}
	operation.BoundUID = before.GetSessionUID()
	// The running turn's stream may free a charged session before the delete's reply does.
	isCharged := s.config.Ledger.IsCharged(operation.Key, before.Turn.After)
	reply, err := s.callRouter(ctx, operation)
	if err != nil {
		return reply, err
	}
	if isCharged {
		s.config.Ledger.RemoveSession(operation.Key, before.Turn.After, before.Status.LastEventID)
	} else {
		s.config.Ledger.RefundBytes(operation.Key, before.Charge.SessionBytes)
	}
	return reply, nil
}

// setRateLimitHeaders describes owner's quotas before the request. The streams quota uses the names
// that OpenAI's clients know.
func (s *Service) setRateLimitHeaders(header http.Header, owner tenant.Tenant) {
	if !owner.HasQuota() {
		return
	}
	setHeaders := func(resource string, limit, remaining int64) {
		if limit > 0 {
			header.Set("X-Ratelimit-Limit-"+resource, strconv.FormatInt(limit, 10))
			header.Set("X-Ratelimit-Remaining-"+resource, strconv.FormatInt(remaining, 10))
		}
	}
	remaining := s.config.Ledger.GetRemaining(owner)
	setHeaders("Requests", owner.Quota.Streams, remaining.Streams)
	setHeaders("Context-Bytes", owner.Quota.ContextBytes, remaining.ContextBytes)
}

// getRetrySeconds returns the Retry-After of a refusal. A GET can exceed only a limit on readers.
func (s *Service) getRetrySeconds(request *http.Request, refusal *Error) int {
	if refusal.Code != CodeQuotaExceeded || request.Method == http.MethodGet {
		return max(int(refusal.RetryAfter.Seconds()), 1)
	}
	owner, _ := s.authenticateRequest(request) // A key that was just removed gives no usage.
	return int(s.config.Ledger.GetRetryDelay(owner).Seconds()) + 1
}
