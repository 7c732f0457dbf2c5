package api

import (
	"context"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// commitClaim waits until the buddies have the claim of the background turn that operation has
// started. No reader need follow, so nothing else would start the turn if this gateway failed. An
// error closes the call.
func (c *Call) commitClaim(ctx context.Context, owner tenant.Tenant, operation *wire.Request) *Error {
	request := newObservedTurn(c.Reply, false).newStatusRequest()
	if _, err := c.service.callRouter(ctx, request); err == nil {
		return nil
	}
	c.endEvents(func() {
		if c.turn != nil {
			c.turn.isUnanswered = true // Its polls must not claim it.
		}
		c.unregister()
	})
	// Only a create with a key from its client can be repeated, and get this turn.
	if operation.KeyIsNew || operation.Operation != wire.OperationCreate {
		request.Operation, request.ClaimsTurn, request.FollowsFault = wire.OperationErase, false, true
		go c.service.CallUntilAnswered(owner, request)
	}
	return NewError(wire.CodeSessionUnavailable, "no node has confirmed the start of the turn")
}
