package completion

import (
	"context"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// renewalInterval is that of the renewals of a deferred bill.
const renewalInterval = wire.MinDeferralTimeout / 10

// ending is the way in which a request has ended. It decides the bill of each turn of that request (rule B1).
type ending uint8

const (
	// endingAnswered gives the client its result.
	endingAnswered ending = iota
	// endingDisconnected and endingByTenant are the tenant's own, so the tokens so far are billed.
	endingDisconnected
	endingByTenant
	// endingFailed follows a fault or a refusal, and bills nothing that has not been billed yet.
	endingFailed
)

// classifyEnding takes the first error of the request of t, if it has one. isStreamed reports that the client may have received tokens.
func (t *Turn) classifyEnding(isDisconnected bool, err *api.Error, isStreamed bool) ending {
	switch {
	case isDisconnected && t.service.HasJustStalled(t.arrivalTime): // The client has timed out.
		return endingFailed
	case isDisconnected:
		return endingDisconnected
	case err == nil:
		return endingAnswered
	case err.Code == ErrCancelled.Code || err.Code == wire.CodeSessionDeleted || err.Code == wire.CodeRestoreFailed:
		return endingByTenant
	case isStreamed && (!err.Retryable || err.IsInputRefused): // An input can be made to fail late.
		return endingByTenant
	}
	return endingFailed
}

// EndRequest must precede the answer to a request that is not streamed, given its error if it has one. client ends
// when the client has left. The result is the error that the client gets.
func (t *Turn) EndRequest(client context.Context, err *api.Error) *api.Error {
	outcome := t.classifyEnding(client.Err() != nil, err, false)
	if outcome == endingAnswered && t.lifetime.IsStored() {
		if err = t.SettleBill(); err != nil {
			outcome = endingFailed
		}
	}
	t.endTurn(outcome)
	return err
}

// EndStream is EndRequest for a streamed turn.
func (t *Turn) EndStream(outcome api.Outcome) {
	switch outcome {
	case api.OutcomeError: // If the tenant has caused it, the turn has ended and is billed already.
		t.endTurn(endingFailed)
	case api.OutcomeOverLimit:
		t.endTurn(endingByTenant)
	default:
		t.endTurn(t.classifyEnding(outcome == api.OutcomeDisconnected, nil, true))
	}
}

// SettleBill must succeed before a client gets the ID of a stored turn with wire.Request.DefersBill, which its owner
// would otherwise erase.
func (t *Turn) SettleBill() *api.Error {
	if !t.isDeferred {
		return nil
	}
	operation := t.newBoundOperation(wire.OperationStatus)
	operation.SettlesBill, operation.ClaimsTurn = true, true
	_, err := t.service.Call(context.Background(), t.ID.Owner, operation)
	t.isDeferred = err != nil
	if err != nil {
		t.isUnreachable = err.Retryable
		return api.NewError(wire.CodeSessionUnavailable, "no node has confirmed the response")
	}
	return nil
}

// Discard ends a turn whose client gets err before anything else. One with an idempotency key stays for its retry, if that can succeed.
func (t *Turn) Discard(err *api.Error) {
	t.Call.Close()
	switch {
	case !t.hasKey || (!err.Retryable && t.Call.Reply.Turn.NeedsConfirmation):
		t.sendEnding(t.newErasure(endingFailed))
	case t.isDeferred:
		operation := t.newBoundOperation(wire.OperationStatus)
		operation.SettlesBill = true
		t.sendEnding(operation)
	}
}

// endTurn cancels or erases a turn that must not outlive its request. If that fails, the owner does the same after a timeout.
func (t *Turn) endTurn(outcome ending) {
	if t.stopRenewals != nil {
		t.stopRenewals()
	}
	switch {
	case t.hasKey:
	case t.lifetime == wire.LifetimeDefault && outcome == endingDisconnected:
		operation := t.newBoundOperation(wire.OperationCancel)
		operation.IsDisconnect = true
		t.sendEnding(operation)
	case t.lifetime == wire.LifetimeEphemeral || t.isDeferred:
		t.sendEnding(t.newErasure(outcome))
	}
}

// releaseContext erases an ended turn whose request goes on, which frees its quota. A deferred bill waits for endTurn.
func (t *Turn) releaseContext() {
	if t.lifetime != wire.LifetimeEphemeral {
		return
	}
	operation := t.newBoundOperation(wire.OperationErase)
	operation.DefersBill = true
	_, _ = t.service.Call(context.Background(), t.ID.Owner, operation) // The renewals repeat it.
	ctx, cancel := context.WithCancel(context.Background())
	t.stopRenewals = cancel
	go func() {
		for ticks := time.Tick(renewalInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				if _, err := t.service.Call(ctx, t.ID.Owner, operation); err != nil && !err.Retryable {
					return
				}
			}
		}
	}()
}

func (t *Turn) newBoundOperation(kind wire.Operation) wire.Request {
	operation := t.ID.NewOperation(kind)
	operation.BoundUID, operation.Lifetime = t.Call.Reply.Record.UID, t.lifetime
	return operation
}

func (t *Turn) newErasure(outcome ending) wire.Request {
	operation := t.newBoundOperation(wire.OperationErase)
	operation.FollowsFault = outcome == endingFailed
	return operation
}

// sendEnding waits for at most one attempt, because the owner may never get operation.
func (t *Turn) sendEnding(operation wire.Request) {
	if !t.isUnreachable {
		if _, err := t.service.Call(context.Background(), t.ID.Owner, operation); err == nil || !err.Retryable {
			return
		}
	}
	go t.service.CallUntilAnswered(t.ID.Owner, operation)
}
