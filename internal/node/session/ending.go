package session

import (
	"cmp"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ending is an end of the session that its tenant has caused. Only a committed done entry bills a
// turn, so the swap waits for that of the last. Meanwhile readers get no events, and other calls a retry.
type ending struct {
	code wire.Code
	// calls are the deletes that wait for the swap.
	calls []*call.Call
}

func (s *Session) serveDelete(c *call.Call) {
	o := s.owner
	o.hasServedOnlyCreation = false
	// A read can still start the unclaimed turn of a session whose deletion has begun, so that turn must end first.
	if s.change != nil && s.change.Kind == reconfig.KindDeletion && !s.log.IsRunning() {
		s.change.calls = append(s.change.calls, c)
		return
	}
	if isRefused := o.refuseDuringOutage(c); isRefused {
		return
	}
	if s.change != nil && s.change.CanAbandon() {
		s.abandonChange(wire.Reply{})
	}
	if s.change != nil {
		c.SendRetry(s.record)
		return
	}
	o.redirectPendingTurn() // It would start after the last done entry.
	if s.log.IsRunning() {
		o.cancelForClient(c.Request)
	}
	if o.ending == nil {
		o.ending = &ending{}
	}
	o.ending.code, o.ending.calls = wire.CodeSessionDeleted, append(o.ending.calls, c)
	s.QueueReconcile()
}

// cancelForClient ends the running turn, as request asks.
func (o *owner) cancelForClient(request *wire.Request) {
	// The tokens that ran ahead of the claim stay readable, and a client that cancels their turn knows of it.
	hasReadableTokens := request.Operation == wire.OperationCancel && !request.IsDisconnect && o.session.log.CountOutputTokens() > 0
	if request.FollowsFault || (!o.claim.IsClaimed() && !hasReadableTokens) {
		o.cancelTurn(wire.AbandonmentUnclaimed)
	} else {
		o.cancelTurn(wire.AbandonmentNone)
	}
}

// findEndCause returns the code with which the state of the session ends it, or "".
func (o *owner) findEndCause() wire.Code {
	switch s := o.session; {
	case o.writer.HasConflict() && o.writer.HasChain(): // rule S3
		return wire.CodeSessionLost
	case o.writer.HasConflict() || s.log.IsClosed():
		return wire.CodeSessionDeleted
	case s.log.HasUnrecoverableTurn():
		return wire.CodeRestoreFailed
	}
	return ""
}

// saveEnd reports whether no bill and no object depends on the log any more. A deletion's last object is its tombstone (rule S4).
func (o *owner) saveEnd() bool {
	s := o.session
	if !o.isUsageReplicated() {
		return false
	}
	if o.ending.code == wire.CodeSessionDeleted && o.writer.IsEnabled() && !s.log.IsClosed() && !s.isSealed() {
		o.closeLog(wire.StoreDelete)
	}
	return !o.writer.IsPending()
}

// reconcileEnding proposes the end of the session once nothing depends on its log.
func (o *owner) reconcileEnding() {
	s := o.session
	if code := o.findEndCause(); code != "" && (s.change == nil || s.change.Kind == reconfig.KindMove) {
		o.ending = cmp.Or(o.ending, &ending{code: code})
		if o.writer.HasConflict() {
			o.ending.code = code
		}
	}
	if o.ending != nil && o.claim.IsBillDeferred() {
		o.claim.SettleBill()
		o.reportCommittedUsage()
	}
	if o.ending == nil || (!o.writer.HasConflict() && !o.saveEnd()) {
		return
	}
	if s.canAbandonMove() {
		s.abandonChange(wire.Reply{})
	}
	if s.change != nil {
		return
	}
	s.proposeEnd(o.ending.code)
	s.change.calls = o.ending.calls
	// The gateway of a delete has just read the record.
	s.change.SkipsRead = len(o.ending.calls) > 0 && s.node.Directory.IsConnected(s.node.Now.Running)
	o.ending = nil
}

// redirectEnding makes the gateways repeat their deletes. The last turn stays ended.
func (o *owner) redirectEnding() {
	if o.ending == nil {
		return
	}
	for _, c := range o.ending.calls {
		c.SendRetry(o.session.record)
	}
	o.ending = nil
}
