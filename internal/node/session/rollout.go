package session

import (
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// reconcileRollout handles a turn of another engine, which the node has taken over from the last node
// with that engine. While such a node exists or may return, the turn waits for its move there. Otherwise
// the turn ends, and the session continues with the next. It returns when to look again.
func (o *owner) reconcileRollout() clock.Monotonic {
	s, turn := o.session, o.session.log.GetLastTurn()
	switch {
	case turn.Fingerprint == s.node.Settings.Fingerprint:
		return clock.Never
	case s.log.IsRunning():
		if !s.isSealed() && len(o.followers.ListTurnNodes()) == 0 {
			o.endTurnWithoutEngine()
		}
		return s.getRetryTime()
	case !s.log.HasOnlyRequest() || s.log.ReadDone(turn).Abandonment != wire.AbandonmentEngineRemoved:
		return clock.Never
	}
	// Only a failed session passes its idempotency key on to a retry. Its reader first gets the done event.
	o.hasHadCall = o.hasHadCall || o.hasCalls()
	if (o.hasHadCall || s.node.Now.Monotonic.Sub(s.usedAt) >= wire.MinReaderWait) && s.change == nil && !o.isBusy() {
		s.proposeEnd(wire.CodeRestoreFailed)
	}
	return s.getBatchTime()
}

func (o *owner) endTurnWithoutEngine() {
	if o.claim.IsClaimed() || o.claim.IsPending() {
		o.cancelTurn(wire.AbandonmentEngineRemoved)
	} else {
		o.cancelTurn(wire.AbandonmentUnclaimed)
	}
}
