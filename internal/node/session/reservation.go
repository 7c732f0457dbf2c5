package session

import (
	"cmp"
	"time"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// reservationDuration is how long a voter keeps capacity for an announced turn.
const reservationDuration = time.Second

// pendingTurn is a turn that waits for the capacity of the voters.
type pendingTurn struct {
	call       *call.Call
	reserve    wire.Reserve
	unanswered []wire.MemberID
}

// FindSlotShortage returns the resource that the turn of request would exhaust on its owner, or "", if reservedCount others
// are about to start.
func (n *Services) FindSlotShortage(request *wire.Request, reservedCount int) wire.Resource {
	priority, offeredCount := n.Waitlist.GetAdmission(request)
	return n.Ledger.GetTierView(request.Tier).FindSlotShortage(priority, reservedCount+offeredCount)
}

// serveNewTurn runs again once the call's input is rendered.
func (o *owner) serveNewTurn(c *call.Call) {
	s, n := o.session, o.session.node
	if o.pending != nil || !n.Scheduler.IsHealthy() {
		s.isRequested = true
		c.SendRetry(s.record)
		return
	}
	if isRefused := o.refuseDuringOutage(c); isRefused {
		o.noteWaitingTurn()
		return
	}
	if !c.IsRenderedFor(&s.log) {
		if shortage := n.FindSlotShortage(c.Request, 0); shortage != "" {
			o.refuseCall(c, n.Settings.Self.ID, shortage)
			return
		}
		c.RenderNextTurn(&s.log)
		return
	}
	refusal := c.CheckContinuation(s.key, &s.log)
	if refusal.Code != wire.CodeOK {
		o.queueReply(c, refusal)
		return
	}
	if other := o.findBlockingEngine(); other != 0 {
		o.mover.NoteRefusal(other)
		o.mover.ResetBackoff()
		c.SendRetry(s.record)
		return
	}
	pending := &pendingTurn{call: c}
	for _, follower := range o.followers.ListFollowers() {
		if follower.IsVoter {
			pending.unanswered = append(pending.unanswered, follower.ID)
		}
	}
	o.reserveTurn(pending)
}

// findBlockingEngine returns a follower for whose other weights a new turn has to wait, or 0. One
// usable buddy must be able to continue the turn.
func (o *owner) findBlockingEngine() wire.MemberID {
	nodes, buddies := o.session.node.Peers, o.followers.ListBuddies()
	// The turn would cancel a move to another engine, and keep the draining buddy until it ends.
	if learner := o.mover.GetLearner(); learner != 0 && nodes.HasOtherEngine(learner) {
		return learner
	}
	var other wire.MemberID
	for _, buddy := range buddies {
		if nodes.HasOtherEngine(buddy.ID) {
			other = buddy.ID
		} else if nodes.IsUsable(buddy.ID) {
			return 0
		}
	}
	return other
}

func (o *owner) reserveTurn(pending *pendingTurn) {
	s, n := o.session, o.session.node
	n.lastReserveID++
	pending.reserve = wire.Reserve{UID: s.uid, ID: n.lastReserveID, Tier: pending.call.Request.Tier, GrowthBytes: pending.call.GetGrowthBytes(), LogBytes: pending.call.GetLogMemorySize() - s.log.GetMemorySize()}
	o.pending = pending
	shortage := s.claimCapacity(wire.AdmissionTurn)
	if shortage != "" {
		o.refuseTurn(n.Settings.Self.ID, shortage)
		return
	}
	for _, voter := range pending.unanswered {
		n.Peers.Send(voter, &pending.reserve)
	}
}

func (o *owner) refuseTurn(fullMember wire.MemberID, resource wire.Resource) {
	c := o.pending.call
	o.pending = nil
	o.session.updateAccounts()
	o.refuseCall(c, fullMember, resource)
}

// refuseCall also moves the session away from fullMember, unless it would only change between full nodes.
func (o *owner) refuseCall(c *call.Call, fullMember wire.MemberID, resource wire.Resource) {
	if !c.Request.IsCellFull {
		o.mover.NoteRefusal(fullMember)
	}
	o.noteWaitingTurn()
	o.queueReply(c, c.RecordRefusal(resource))
}

func (o *owner) redirectPendingTurn() {
	if o.pending != nil {
		o.pending.call.SendRetry(o.session.record)
		o.pending = nil
	}
}

// HandleReserveReply starts the pending turn once every voter has the capacity.
func (s *Session) HandleReserveReply(from wire.MemberID, reply *wire.ReserveReply) {
	o := s.owner
	if o == nil || o.pending == nil || reply.ID != o.pending.reserve.ID {
		return
	}
	if standby := o.mover.FindStandby(); !reply.Accepted && standby != nil && standby.ID == from && reply.Resource == wire.ResourceLogMemory {
		o.mover.NoteRefusal(from) // The turn starts once a move has dropped the standby.
		o.redirectPendingTurn()
		return
	}
	if !reply.Accepted {
		o.refuseTurn(from, cmp.Or(reply.Resource, wire.ResourceBuddy))
		return
	}
	o.pending.unanswered = wire.RemoveMember(o.pending.unanswered, from)
	if len(o.pending.unanswered) == 0 {
		o.startPendingTurn()
	}
}

func (o *owner) startPendingTurn() {
	s, c := o.session, o.pending.call
	if s.isSealed() || !c.IsRenderedFor(&s.log) { // a turn was erased meanwhile
		o.redirectPendingTurn()
		return
	}
	o.pending = nil
	state := c.Request.State
	if c.Request.Operation == wire.OperationTurn {
		state = o.runner.GetState()
	}
	s.log = c.TakeLog()
	o.runner.StartTurn(state)
	o.queueReply(c, c.NewAcceptance(s.key, &s.log, s.log.GetLastTurn()))
}

func (s *Session) keepCapacity(growthBytes int64, tier wire.Tier) {
	s.follower.reservedBytes, s.follower.reservedTier = growthBytes, tier
	s.follower.reservedUntil = s.node.Now.Running.Add(reservationDuration)
}

// HandleReserve keeps a follower's capacity for an announced turn, or returns the resource
// that it lacks. A node that does not follow this owner will reject the turn's Append, which tells
// the owner more than a refusal.
func (s *Session) HandleReserve(from wire.MemberID, reserve *wire.Reserve) wire.Resource {
	if s.follower == nil || s.record.Owner != from {
		return ""
	}
	growthBytes := reserve.GrowthBytes
	if s.findClaimingRecord() == nil {
		growthBytes = reserve.LogBytes
	}
	s.keepCapacity(min(max(growthBytes, 0), s.node.Settings.MemoryBytes), reserve.Tier)
	shortage := s.claimCapacity(wire.AdmissionTurn)
	if shortage != "" {
		s.follower.reservedUntil = 0
		s.updateAccounts()
	}
	return shortage
}
