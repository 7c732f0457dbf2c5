package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// turnAdmission is a turn that waits for its buddies' capacity.
type turnAdmission struct {
	session    *session
	call       *call
	turn       *wire.Turn
	reserve    wire.Reserve
	unanswered []wire.MemberID
}

func (a *turnAdmission) repeatReserve(buddy wire.MemberID) {
	if slices.Contains(a.unanswered, buddy) {
		a.session.node.peers.Send(buddy, &a.reserve)
	}
}

func (a *turnAdmission) refuseTurn(fullMember wire.MemberID, resource admission.Resource) {
	s := a.session
	s.owner.admission = nil
	s.owner.mover.fullMember = fullMember
	s.accounts.update(s)
	a.call.replyWhenCommitted(s, a.call.newRefusal(resource), 0)
}

func (a *turnAdmission) handleReply(from wire.MemberID, reply *wire.ReserveReply) {
	s := a.session
	if reply.ID != a.reserve.ID {
		return
	}
	if !reply.Accepted {
		a.refuseTurn(from, resourceBuddy)
		return
	}
	a.unanswered = wire.RemoveMember(a.unanswered, from)
	if len(a.unanswered) > 0 {
		return
	}
	s.owner.admission = nil
	if s.isSealed() || a.turn.Context.Keep > len(s.log.GetTokens()) { // an erasure has shortened the context
		a.call.sendRetry(s)
		return
	}
	state := a.call.request.State
	if a.call.request.Operation == wire.OperationTurn {
		state = s.owner.runner.state
	}
	a.call.changeLog(s, func() { s.owner.runner.startTurn(a.turn, state) })
	a.call.acceptWhenCommitted(s, s.log.GetLastTurn())
}

func (f *follower) reserveTurn(growthBytes int64) {
	f.reservedBytes = growthBytes
	f.reservedUntil = f.session.node.now.Running.Add(reservationDuration)
}

// answerReserve keeps a buddy's capacity for an announced turn.
func answerReserve(n *node, from wire.MemberID, reserve *wire.Reserve) {
	s := n.sessions.touchSession(reserve.UID)
	// A node that is not this owner's buddy will reject the turn's Append, which tells the
	// owner more than a refusal.
	isAccepted := true
	if s != nil && s.follower != nil && s.record.Owner == from {
		s.follower.reserveTurn(min(max(reserve.GrowthBytes, 0), n.config.MemoryBytes))
		isAccepted = s.accounts.claimCapacity(s, wire.AdmissionTurn) == ""
		if !isAccepted {
			s.follower.reservedUntil = 0
			s.accounts.update(s)
		}
	}
	n.peers.Send(from, &wire.ReserveReply{UID: reserve.UID, ID: reserve.ID, Accepted: isAccepted})
}
