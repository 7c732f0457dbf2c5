package history

import (
	"net/http"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// checkPauses checks promise 3: a connection breaks only with its gateway, and no
// client waits longer than the limit for anything but an error.
func (c *checker) checkPauses() {
	for _, exchange := range c.Exchanges {
		sessionID := exchange.Request.SessionID
		gatewayIsGone := c.hasFault(exchange.Gateway, FaultKill) || exchange.Status == 0 && c.hasFault(exchange.Gateway, FaultDrain)
		if exchange.Err != nil && !gatewayIsGone {
			c.reportf(sessionID, "the connection to %s of the request at %v failed: %v", exchange.Gateway, exchange.SentAt, exchange.Err)
		}
		limits := c.getLimits(sessionID)
		limit := PromisedPause + limits.ExtraPause + limits.ExtraResponseTime
		for index, event := range exchange.Events {
			pause := event.Wait
			if pause > limit && index == 0 && exchange.Operation == wire.OperationCreate && limits.AllowPromptCopy {
				pause = c.measurePromptStall(exchange)
			}
			if pause > limit && event.parseFields().kind != kindError {
				c.reportf(sessionID, "event %d arrived at %v after a pause of %v, limit %v", event.parseFields().id, event.Time, pause, limit)
			}
			limit = PromisedPause + limits.ExtraPause
		}
		if exchange.FinalWait > limit && exchange.Status < http.StatusBadRequest {
			c.reportf(sessionID, "the request at %v ended with a wait of %v, limit %v", exchange.SentAt, exchange.FinalWait, limit)
		}
	}
}

// measurePromptStall returns the longest time in which create received neither
// its status nor its first event, and no block of its prompt reached a buddy.
func (c *checker) measurePromptStall(create *Exchange) time.Duration {
	stall, progressAt, end := create.RespondedAt-create.SentAt, create.RespondedAt, create.Events[0].Time
	var buddies []wire.MemberID
	for _, record := range c.Records {
		if record.SessionID == create.Request.SessionID {
			buddies = append(buddies, record.Buddies...)
		}
	}
	for _, block := range c.Blocks {
		if block.SessionID == create.Request.SessionID && slices.Contains(buddies, block.To) && block.Time > progressAt && block.Time < end {
			stall = max(stall, block.Time-progressAt)
			progressAt = block.Time
		}
	}
	return max(stall, end-progressAt)
}

// checkRebuilds checks that blocks are recomputed only after the loss of every
// complete copy, or an eviction.
func (c *checker) checkRebuilds() {
	if c.limits.AllowEviction {
		return
	}
	for _, rebuild := range c.Rebuilds {
		wasComplete := slices.ContainsFunc(c.Messages, func(message Message) bool {
			ack, isAck := message.Body.(*wire.Ack)
			return isAck && ack.Blocks.Missing == 0 && ack.Epoch == rebuild.Epoch-1 && message.SessionID == rebuild.SessionID && c.getName(message.From) == rebuild.Node
		})
		if wasComplete || !c.allBuddiesFailed[rebuild.SessionID] {
			c.reportf(rebuild.SessionID, "%s rebuilt blocks in epoch %d although a complete copy existed (its own: %t)", rebuild.Node, rebuild.Epoch, wasComplete)
		}
	}
}

// checkExplicitErrors checks promise 5: no epoch lacks a buddy, no stream ends
// silently, and every error is timely, well formed and justified.
func (c *checker) checkExplicitErrors() {
	for _, exchange := range c.Exchanges {
		outcome := exchange.parseOutcome()
		isStream := exchange.Status == http.StatusOK && exchange.Operation.HasEvents()
		if outcome.kind == kindError {
			c.checkError(exchange, outcome)
		}
		if isStream && exchange.Complete && (outcome.kind != kindDone && outcome.kind != kindError || len(exchange.Remainder) > 0) {
			c.reportf(exchange.Request.SessionID, "the stream of the request at %v does not end with a done or an error event", exchange.SentAt)
		}
	}

	lastMembers := map[wire.UID][]wire.MemberID{}
	for _, record := range c.Records {
		if record.Failure == "" && (len(record.Buddies) == 0 || slices.Contains(record.Buddies, record.Owner)) {
			c.reportf(record.SessionID, "epoch %d has no buddy apart from its owner", record.Epoch)
		}
		if record.Failure != "" && !slices.Contains(c.getLimits(record.SessionID).ErrorCodes, record.Failure) {
			c.reportf(record.SessionID, "the session failed with %s at %v", record.Failure, record.Time)
		}
		for _, member := range lastMembers[record.UID] {
			if record.Failure == wire.CodeSessionLost && !c.hasFault(c.getName(member)) {
				c.reportf(record.SessionID, "the session was declared lost at %v, although %s had no fault", record.Time, c.getName(member))
			}
		}
		lastMembers[record.UID] = record.ListMembers()
	}
}

func (c *checker) checkError(exchange *Exchange, outcome eventFields) {
	sessionID, code := exchange.Request.SessionID, outcome.Error.Code
	if !c.isPermittedError(exchange, code) {
		c.reportf(sessionID, "the request at %v with status %d ended with the unexpected error %q", exchange.SentAt, exchange.Status, code)
	}
	retryableCodes := []wire.Code{wire.CodeSessionUnavailable, wire.CodeNoCapacity, wire.CodeDirectoryUnavailable, "gateway_draining"}
	if outcome.Error.Retryable != slices.Contains(retryableCodes, code) || outcome.id != 0 {
		c.reportf(sessionID, "the error %q has retryable %t and event ID %d", code, outcome.Error.Retryable, outcome.id)
	}
	if exchange.Status == http.StatusServiceUnavailable && exchange.RetryAfter == "" {
		c.reportf(sessionID, "the refusal %q has no Retry-After header", code)
	}
	wait := exchange.FinalWait
	if count := len(exchange.Events); count > 0 {
		wait = exchange.Events[count-1].Wait
	}
	if wait > PromisedErrorDelay {
		c.reportf(sessionID, "the error %q arrived after %v, limit %v", code, wait, PromisedErrorDelay)
	}
}

// isPermittedError reports whether exchange may end with code.
func (c *checker) isPermittedError(exchange *Exchange, code wire.Code) bool {
	limits, isRefusal := c.getLimits(exchange.Request.SessionID), len(exchange.Events) == 0
	switch {
	case slices.Contains(limits.ErrorCodes, code), isRefusal && slices.Contains(limits.RefusalCodes, code):
		return true
	case code == wire.CodeSessionDeleted, isRefusal && code == wire.CodeNotFound:
		return c.followsDeletion(exchange)
	case exchange.Status != http.StatusServiceUnavailable:
		return false
	case exchange.Operation == wire.OperationDelete && code == wire.CodeDirectoryUnavailable && limits.AllowElection:
		sinceFault := exchange.RespondedAt - c.Faults[0].Time
		return sinceFault > 0 && sinceFault <= PromisedPause
	}
	// A fault may cause the refusal of a new session, which loses nothing.
	followsFault := len(c.Faults) > 0 && c.Faults[0].Time <= exchange.RespondedAt
	return exchange.Operation == wire.OperationCreate && (followsFault && code != "" || limits.AllowFullCluster && code == wire.CodeNoCapacity)
}
