package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// continuationTimeout is how long a create waits for a session without a working owner.
	// It outlasts a failover, which is cheaper than a prefill of the whole context.
	continuationTimeout = 1500 * time.Millisecond
	// maxContinuationAttempts bounds the sessions that one create tries to continue.
	maxContinuationAttempts = 2
	// A session's first maxAbandonedCount unanswered continuations are remembered for abandonedRetention.
	maxAbandonedCount  = 64
	abandonedRetention = 2 * time.Minute
)

// continuation is a create's attempt to run as the next turn of an existing session.
type continuation struct {
	// createKey is the key that the create uses if no attempt succeeds.
	createKey    string
	attemptCount int
	// holder is the first owner that has refused the turn for lack of capacity, or 0.
	holder wire.MemberID
}

// selectContinuedSession returns the next session that the call should try to continue. A
// session with a shorter common prefix than another is not worth continuing.
func (c *Call) selectContinuedSession() (candidate prefix.Candidate, exists bool) {
	if c.getOperation() != wire.OperationCreate || !c.request.KeyIsNew {
		return prefix.Candidate{}, false
	}
	candidates, attemptCount := c.request.lookup.Candidates, c.request.continuation.attemptCount
	if key := c.request.PreviousKey; key != "" {
		if index := slices.IndexFunc(candidates, func(other prefix.Candidate) bool { return other.Key == key }); index >= 0 {
			return candidates[index], attemptCount == 0
		}
		return prefix.Candidate{Key: key}, attemptCount == 0
	}
	if attemptCount >= min(len(candidates), maxContinuationAttempts) {
		return prefix.Candidate{}, false
	}
	candidate = candidates[attemptCount]
	if wire.IsEphemeralKey(candidate.Key) && c.request.Lifetime != wire.LifetimeEphemeral {
		return prefix.Candidate{}, false // The new session still shares its blocks.
	}
	return candidate, candidate.IsExtended && candidate.SharedBytes == candidates[0].SharedBytes
}

// startContinuation turns a create into wire.OperationContinue.
func (d *dispatcher) startContinuation(call *Call, candidate prefix.Candidate) {
	call.request.continuation.attemptCount++
	call.request.continuation.createKey = call.request.Key
	d.observeHint(d.routes.getRoute(candidate.Key), candidate.Record, nil)
	d.restartCall(call, wire.OperationContinue, candidate.Key)
}

// abandonContinuation follows any outcome but success, which a new session need not share.
func (d *dispatcher) abandonContinuation(call *Call, cause wire.Code) {
	if cause == wire.CodeNoCapacity {
		call.request.continuation.holder = cmp.Or(call.request.continuation.holder, call.route.record.Owner)
	}
	if cause == wire.CodeSessionUnavailable {
		call.request.continuation.attemptCount = maxContinuationAttempts
		d.recordAbandonment(call)
	} else if call.request.PreviousKey != "" && call.route.record.Exists() {
		call.request.lookup.AddParent(call.route.key, call.route.record)
	}
	d.restartCall(call, wire.OperationCreate, call.request.continuation.createKey)
}

// abandonedRequests is one session's wire.FenceAck.Abandoned.
type abandonedRequests struct {
	traces    []wire.Trace
	expiresAt clock.Running
}

func (d *dispatcher) recordAbandonment(call *Call) {
	uid := call.route.record.UID
	if traces := d.abandoned[uid].traces; uid != 0 && len(traces) < maxAbandonedCount {
		d.abandoned[uid] = abandonedRequests{append(traces, call.request.Trace), d.links.GetRunTime().Add(abandonedRetention)}
	}
}

// restartCall gives call a new ID, so that no late answer to its former request reaches it.
func (d *dispatcher) restartCall(call *Call, operation wire.Operation, key string) {
	d.removeCall(call)
	call.request.Operation = operation
	call.request.Key = key
	call.request.KeyIsNew = operation == wire.OperationCreate
	*call = Call{handler: call.handler, paused: call.paused, request: call.request}
	d.addCall(call)
	d.dispatchCall(call)
}
