package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/session/claim"
	"github.com/caldera-inference/tandem/internal/protocol/delivery"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ServeCall answers a gateway's request, or starts the work that does.
func (s *Session) ServeCall(c *call.Call) {
	request := c.Request
	switch {
	case !s.isDependent():
		c.SendAbsence(s.record)
	case s.owner == nil || s.isSealed() || request.Epoch > s.record.Epoch || s.owner.blocksCall(c):
		s.isRequested = true
		s.needsRead = s.needsRead || request.Epoch > s.record.Epoch
		c.SendRetry(s.record)
	case s.needsMissingStore(c):
		s.owner.refuseWithoutStore(c)
	case request.UnnamedSince != 0 && request.Operation != wire.OperationStatus && s.owner.hasOnlyUnnamedTurn(request.UnnamedSince):
		s.owner.queueReply(c, wire.Reply{Code: wire.CodeNotFound})
	case request.Operation == wire.OperationDelete:
		s.serveDelete(c)
	case s.owner.ending != nil || s.log.IsClosed() || s.owner.writer.HasConflict():
		c.SendRetry(s.record)
	default:
		s.owner.serveCall(c)
	}
}

// blocksCall reports whether c needs events that a blocked owner cannot send. It can still send those
// of a finished turn, and refuse a turn that conflicts with the running one.
func (o *owner) blocksCall(c *call.Call) bool {
	if !c.Request.Operation.HasEvents() || !o.isBlocked() {
		return false
	}
	turn, refusal := c.FindTurn(&o.session.log)
	return refusal.Code == wire.CodeOK && (turn == nil || turn.DoneID == 0 || !o.mayRelease())
}

func (o *owner) serveCall(c *call.Call) {
	s, operation := o.session, c.Request.Operation
	if c.Request.IsRestore {
		o.queueReply(c, wire.Reply{Code: wire.CodeNoEvents})
		return
	}
	if o.readsUnansweredTurn(c.Request) {
		o.queueReply(c, wire.Reply{Code: wire.CodeSessionUnavailable, Message: "the request that started the turn through another API has not been answered"})
		return
	}
	if s.change != nil && s.change.Kind == reconfig.KindDeletion && len(s.change.calls) == 0 {
		s.abandonChange(wire.Reply{}) // the deletion of a session that seemed unused
	}
	o.hasServedOnlyCreation = false
	turn, refusal := c.FindTurn(&s.log)
	if refusal.Code != wire.CodeOK {
		o.queueReply(c, refusal) // rule 14
		return
	}
	if turn == nil && s.change != nil && s.change.Kind == reconfig.KindDeletion {
		c.SendRetry(s.record) // the swap would end the turn without its bill
		return
	}
	if turn == nil {
		if o.admitsTurnAfterDeferral(c) {
			o.serveNewTurn(c)
		}
		return
	}
	if c.Request.RenewsSession {
		s.usedAt = s.node.Now.Monotonic
	}
	if turn.DoneID == 0 && c.Request.ClaimsTurn && turn.After == c.Request.After {
		o.claim.Confirm()
	}
	if turn.DoneID == 0 && c.Request.IsDisconnect && o.keepsTurnForReader(c) {
		return
	}
	if turn.DoneID == 0 && (operation == wire.OperationCancel || operation == wire.OperationErase) {
		// The client of an ephemeral turn that ends unclaimed gets an error, and so no bill is due.
		if o.claim.IsPending() && !c.Request.FollowsFault && turn.Lifetime != wire.LifetimeEphemeral {
			c.SendRetry(s.record) // The done event must state whether the turn is billed.
			return
		}
		o.cancelForClient(c.Request)
	}
	o.resolveDeferral(c.Request, turn)
	if operation == wire.OperationErase && !turn.IsErased {
		c.ChangeLog(&s.log, func() { o.eraseTurn(turn) })
	}
	reply := c.NewAcceptance(s.key, &s.log, turn)
	if c.Request.IsPoll && o.defersBill(turn) {
		reply.Turn.DoneID = 0 // The turn may yet be erased, so nothing may depend on it.
	}
	if c.Request.SettlesBill {
		o.releaseReply(c, reply) // No client sees it, and a timeout of the store would fail a billed request.
	} else {
		o.queueReply(c, reply)
	}
}

// keepsTurnForReader answers c, which has wire.Request.IsDisconnect, and reports true if another gateway
// reads the running turn, or may be about to repeat its read. The router of c checks its own readers.
func (o *owner) keepsTurnForReader(c *call.Call) bool {
	isOther := func(id wire.MemberID) bool { return id != c.Gateway }
	interruptedAt := o.publisher.GetInterruptionTime()
	switch {
	case slices.ContainsFunc(o.publisher.ListCalls(), func(other delivery.Call) bool { return isOther(other.Gateway) }):
		o.queueReply(c, wire.Reply{Code: wire.CodeConflict})
	case interruptedAt != 0 && o.session.node.Now.Monotonic.Sub(interruptedAt) < claim.MinReaderWait && slices.ContainsFunc(o.publisher.ListAttached(), isOther):
		c.SendRetry(o.session.record)
	default:
		return false
	}
	return true
}

// readsUnansweredTurn reports whether request is a read that must not start the running
// turn, whose own request may yet be refused or run in another session.
func (o *owner) readsUnansweredTurn(request *wire.Request) bool {
	log := &o.session.log
	return request.IsSessionRead && log.IsRunning() && !o.claim.IsClaimed() &&
		request.After == log.GetLastTurn().After && log.ReadRequest(log.GetLastTurn()).HasNonce
}

// queueReply sends reply once the store has what it reveals, and the next Append has committed (rule 14).
func (o *owner) queueReply(c *call.Call, reply wire.Reply) {
	if isHeld := o.holdReply(c, &reply); !isHeld {
		o.releaseReply(c, reply)
	}
}

func (o *owner) releaseReply(c *call.Call, reply wire.Reply) {
	o.noteAcceptance(c, &reply)
	o.publisher.QueueReply(c.NewDeferredReply(reply, o.followers.GetNextIndex()))
	o.requestAppend()
}

func (o *owner) noteAcceptance(c *call.Call, reply *wire.Reply) {
	if o.isReplyForRunningTurn(reply) && c.Request.Operation.HasEvents() {
		o.claim.NoteAcceptance(o.session.node.Now.Running, c.Gateway, c.Request)
		reply.Turn.NeedsConfirmation = !o.claim.IsClaimed()
	}
}

func (o *owner) isReplyForRunningTurn(reply *wire.Reply) bool {
	log := &o.session.log
	return reply.Code == wire.CodeOK && log.IsRunning() && reply.Turn.After == log.GetLastTurn().After
}

// HandleFlow takes a gateway's change of a reader, and reports whether the reader exists.
func (s *Session) HandleFlow(from wire.MemberID, flow *wire.Flow) (isReader bool) {
	if s.owner == nil {
		return false
	}
	s.owner.claim.HandleFlow(s.node.Now.Running, flow)
	if flow.Action == wire.FlowConfirm {
		if s.owner.writer.IsEnabled() {
			s.owner.requestAppend() // see getEventLimit
		}
		return true
	}
	if !s.owner.claim.IsClaimed() {
		s.owner.requestAppend() // a successor must know of a FlowDecline
	}
	isReader = s.owner.publisher.HandleFlow(s.node.Now.Monotonic, from, flow)
	if flow.Action == wire.FlowDecline && s.owner.hasServedOnlyCreation && s.change == nil {
		s.deleteUnclaimed()
	}
	return isReader
}

// RedirectReaders makes gateway repeat the requests of its readers.
func (s *Session) RedirectReaders(gateway wire.MemberID) {
	if s.owner != nil {
		s.owner.publisher.RedirectReaders(s.node.Now.Monotonic, gateway)
	}
}

// HandleFenceAck takes a gateway's confirmation of an epoch.
func (s *Session) HandleFenceAck(from wire.MemberID, ack *wire.FenceAck) {
	if s.owner != nil && s.record.Epoch == ack.Epoch {
		s.owner.publisher.MarkFenced(from)
		s.owner.claim.HandleAbandoned(ack.Abandoned)
	}
}

// HandleLocate answers a gateway that is looking for the owner.
func (s *Session) HandleLocate(from wire.MemberID, locate *wire.Locate) {
	if s.record.Epoch > locate.Epoch {
		s.node.Peers.Send(from, &wire.Fence{Key: s.key, Record: s.record})
	}
	mayBeMember := s.IsMember() || (s.isChanging() && locate.Epoch > s.record.Epoch)
	if !mayBeMember {
		s.node.Peers.Send(from, (*wire.Absent)(locate))
		return
	}
	s.isRequested = s.isRequested || !locate.IsSweep
	s.isSwept = s.isSwept || locate.IsSweep
	s.needsRead = s.needsRead || locate.Epoch > s.record.Epoch
	s.QueueReconcile()
}

// completeReply adds to reply what is known only at its release.
func (o *owner) completeReply(reply *wire.Reply) {
	s, n := o.session, o.session.node
	s.isRequested = false
	s.isSwept = false
	reply.StoredUID = o.writer.GetStoredUID()
	reply.IsUnverified = !n.Directory.IsRegisteredAs(n.Now.Monotonic, s.verifiedIn) // rule 17
	if reply.Code == wire.CodeNoCapacity {
		reply.Status.Model = s.log.GetModel()
	}
	if reply.Code != wire.CodeOK {
		return
	}
	status, summary := &reply.Status, s.Summarize()
	status.Owner = summary.Owner
	status.Buddies = summary.Buddies
	status.Standby = summary.Standby
	status.Repairing = summary.Repairing
	status.IsLogOnly = summary.IsLogOnly
	status.SameRack = summary.SameRack
	status.CompleteCopies = summary.CompleteCopies
}
