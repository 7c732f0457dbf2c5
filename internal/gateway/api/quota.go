package api

import (
	"context"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxContextTokens is the largest context limit that a node can have.
	maxContextTokens = wire.MaxInputSize / wire.TokenSize
	// inputBytesPerToken estimates an input's token count, because only nodes
	// have a tokenizer. Their usage reports correct any difference.
	inputBytesPerToken   = 4
	detachedPollInterval = 500 * time.Millisecond
)

// getBytesPerToken returns the block memory of one token of model. A turn names
// no model, and is charged at the lowest rate.
func (s *Service) getBytesPerToken(model string) int64 {
	rates := *s.bytesPerToken.Load()
	rate := rates[model]
	if model == "" {
		for _, other := range rates {
			if rate == 0 || other < rate {
				rate = other
			}
		}
	}
	return rate
}

// admitOperation applies owner's share and quotas to a create, turn or read.
func (c *Call) admitOperation(ctx context.Context, owner tenant.Tenant, operation wire.Request) *Error {
	share := c.service.shares.getShare(owner.Name)
	if err := share.addReader(owner, c.key); err != nil {
		return err
	}
	c.share = share
	c.hasQuota = owner.HasQuota()
	if !c.hasQuota || operation.Operation == wire.OperationRead {
		return nil
	}
	admission, err := c.service.config.Ledger.AdmitTurn(owner, tenant.Turn{
		Key:           operation.Key,
		After:         operation.After,
		InputTokens:   int64(len(operation.Input)+inputBytesPerToken-1) / inputBytesPerToken,
		MaxTokens:     int64(operation.MaxTokens),
		BytesPerToken: c.service.getBytesPerToken(operation.Model),
	})
	if err != nil && !c.service.hasTurn(ctx, operation) {
		return NewError(CodeQuotaExceeded, err.Error())
	}
	c.admission = admission
	return nil
}

// hasTurn reports whether the turn that operation would start exists already.
// The operation is then a replay or a conflict, and needs no quota: a client at
// its limit must be able to repeat a request on another gateway.
func (s *Service) hasTurn(ctx context.Context, operation wire.Request) bool {
	if operation.KeyIsNew {
		return false
	}
	reply, err := s.callRouter(ctx, wire.Request{Operation: wire.OperationStatus, Key: operation.Key})
	return err == nil && operation.After <= reply.Turn.After
}

// releaseQuota reverts admitOperation, except for the charge of a running turn.
func (c *Call) releaseQuota() {
	if c.admission != nil {
		c.admission.Release()
	}
	if c.share != nil {
		c.share.removeReader(c.key)
	}
}

// PollDetachedTurns frees the quota of turns that end after their client has
// left, until ctx ends. A reader would keep them from being abandoned.
func (s *Service) PollDetachedTurns(ctx context.Context) {
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, detachedPollInterval)
		var polls sync.WaitGroup
		for _, turn := range s.config.Ledger.ListDetachedTurns() {
			polls.Go(func() { s.pollTurn(round, turn) })
		}
		<-round.Done()
		cancel()
		polls.Wait()
	}
}

func (s *Service) pollTurn(ctx context.Context, turn tenant.Turn) {
	reply, err := s.callRouter(ctx, wire.Request{Operation: wire.OperationStatus, Key: turn.Key, After: turn.After, HasAfter: true})
	if reply.Turn.DoneID != 0 || err != nil && !err.Retryable {
		s.config.Ledger.FinishTurn(turn.Key, turn.After, max(reply.Turn.DoneID, turn.After+1))
	}
}

// callAndRefund performs a cancel or a delete, and returns what that frees to
// the tenant's quotas.
func (s *Service) callAndRefund(ctx context.Context, operation wire.Request) (*wire.Reply, *Error) {
	if operation.Operation == wire.OperationCancel {
		reply, err := s.callRouter(ctx, operation)
		if err == nil && reply.Turn.DoneID != 0 {
			s.config.Ledger.FinishTurn(operation.Key, reply.Turn.After, reply.Turn.DoneID)
		}
		return reply, err
	}
	var unchargedBytes int64
	if !s.config.Ledger.IsCharged(operation.Key) {
		// The reply to a delete does not state the session's size.
		before, err := s.callRouter(ctx, wire.Request{Operation: wire.OperationStatus, Key: operation.Key})
		if err != nil && err.Retryable {
			return before, err
		}
		unchargedBytes = int64(before.Status.ContextTokens) * s.getBytesPerToken(before.Status.Model)
	}
	reply, err := s.callRouter(ctx, operation)
	if err == nil {
		s.config.Ledger.RemoveSession(operation.Key, unchargedBytes)
	}
	return reply, err
}
