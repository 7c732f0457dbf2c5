package session

import (
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The bill of a turn with wire.Request.DefersBill waits, even after its done event, for the outcome of its request (rule B1).

func (o *owner) defersBill(turn *sessionlog.Turn) bool {
	return o.claim.IsBillDeferred() && turn.Index == o.session.log.CountTurns()-1
}

// hasOnlyUnnamedTurn reports whether a request whose client lacks the session's ID has continued the cache of ended ones. A
// cancel or delete with wire.Request.UnnamedSince then means one of those.
func (o *owner) hasOnlyUnnamedTurn(since int64) bool {
	log := &o.session.log
	return o.claim.IsSecret() && log.CountTurns() > 1 && log.CountVisibleTurns() <= 1 && !log.HasStoredTurn() &&
		log.ReadRequest(log.GetLastTurn()).Trace.ArrivalTime >= since
}

// resolveDeferral applies request, which refers to turn, to a deferred bill.
func (o *owner) resolveDeferral(request *wire.Request, turn *sessionlog.Turn) {
	if !o.defersBill(turn) {
		return
	}
	switch operation := request.Operation; {
	case request.FollowsFault:
		o.claim.WaiveBill()
	case operation == wire.OperationErase && request.DefersBill:
		o.claim.RenewDeferral(o.session.node.Now.Running)
	case request.IsDisconnect && o.claim.IsSecret(): // No conversation may list it beside its retry.
		o.claim.SettleBill()
		o.eraseTurn(turn)
	// Neither a gateway's repetition of its own read nor a conversation's poll needs the source.
	case operation == wire.OperationRead && (request.IsSessionRead || request.NeedsSource) && !turn.IsErased,
		operation == wire.OperationCancel, operation == wire.OperationErase, request.SettlesBill:
		o.claim.SettleBill()
	}
	o.reportCommittedUsage()
}

// admitsTurnAfterDeferral reports whether c may start a turn, which settles a deferred bill. It otherwise answers c.
func (o *owner) admitsTurnAfterDeferral(c *call.Call) bool {
	if !o.claim.IsBillDeferred() {
		return true
	}
	if c.Request.Operation == wire.OperationContinue && c.Request.PreviousDoneID == 0 { // Its client has not named the turn.
		o.queueReply(c, wire.Reply{Code: wire.CodeConflict, Message: "the request of the last turn has not ended"})
		return false
	}
	o.claim.SettleBill()
	o.reportCommittedUsage()
	return true
}

// reconcileDeferral ends the deferral of an ended turn whose gateway has failed.
func (o *owner) reconcileDeferral() {
	s := o.session
	if !o.claim.IsDeferralExpired(s.node.Now.Running, o.observeReaders()) || s.isSealed() {
		return
	}
	if o.claim.IsSecret() {
		o.claim.WaiveBill()
		if turn := s.log.GetLastTurn(); !turn.IsErased {
			o.eraseTurn(turn)
		}
	} else {
		o.claim.SettleBill()
	}
	o.reportCommittedUsage()
}
