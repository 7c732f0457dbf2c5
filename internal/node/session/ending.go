package session

import (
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
	if request.FollowsFault || !o.claim.IsClaimed() {
		o.cancelTurn(wire.AbandonmentUnclaimed)
	} else {
		o.cancelTurn(wire.AbandonmentNone)
	}
}

// hasUnrecoverableTurn reports whether no engine could continue the last turn, and nothing can outlast it.
func (s *Session) hasUnrecoverableTurn() bool {
	turn := s.log.GetLastTurn()
	return !turn.IsErased && s.log.ReadDone(turn).Abandonment == wire.AbandonmentRestoreFailed && !s.log.HasIndependentTurns()
}

// reconcileEnding proposes the end of the session once no bill depends on its log.
func (o *owner) reconcileEnding() {
	s := o.session
	if o.ending == nil && (s.change == nil || s.change.Kind == reconfig.KindMove) && s.hasUnrecoverableTurn() {
		o.ending = &ending{code: wire.CodeRestoreFailed}
	}
	if o.ending == nil || !o.isUsageReplicated() {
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
