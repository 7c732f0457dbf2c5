package session

import (
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// linkHandler keeps the link.Handler methods out of the Host's API.
type linkHandler Host

func (l *linkHandler) HandleMessage(from *peer, message wire.Message) error {
	h := (*Host)(l)
	switch message := message.(type) {
	case *wire.Append:
		return h.handleAppend(from, message)
	case *wire.Ack:
		h.handleAck(from, message)
	case *wire.Reject:
		h.handleReject(from, message)
	case *wire.BlockRequest:
		h.handleBlockRequest(from, message)
	case *wire.BlockOffer:
		h.handleBlockOffer(from, message)
	case *wire.CorruptBlock:
		h.handleCorruptBlock(from, message)
	case *wire.Fragment:
		return h.handleFragment(from, message)
	case *wire.Offer:
		h.handleOffer(from, message)
	case *wire.Grant:
		h.handleGrant(from, message)
	case *wire.StandbyAppend:
		h.handleStandbyAppend(from, message)
	case *wire.StandbyAck:
		h.handleStandbyAck(from, message)
	case *wire.StandbyRelease:
		h.handleStandbyRelease(message)
	case *wire.StandbyList:
		h.handleStandbyList(from, message)
	case *wire.Prepare:
		return h.handlePrepare(from, message)
	case *wire.PrepareReply:
		h.handlePrepareReply(from, message)
	case *wire.Query:
		h.handleQuery(from, message)
	case *wire.Abort:
		h.handleAbort(from, message)
	case *wire.Delegation:
		h.handleDelegation(from, message)
	case *wire.Notice:
		h.handleNotice(message)
	case *wire.Reserve:
		h.handleReserve(from, message)
	case *wire.ReserveReply:
		h.handleReserveReply(from, message)
	case *wire.Request:
		h.handleRequest(from, message)
	case *wire.Flow:
		h.handleFlow(from, message)
	case *wire.FenceAck:
		h.handleFenceAck(from, message)
	case *wire.Locate:
		h.handleLocate(from, message)
	default:
		return fmt.Errorf("%T sent to a node: %w", message, wire.ErrMalformed)
	}
	return nil
}

// HandleLoss leaves a node's losses to the next tick. If the repeated messages are
// lost too, they would otherwise be sent again after every round trip.
func (l *linkHandler) HandleLoss(p *peer) {
	p.State.fragments = wire.Assembler{}
	if p.State.hasLostFrames = true; p.Member.Kind != wire.KindNode {
		(*Host)(l).repeatLostMessages(p)
	}
}

// repeatLostMessages repeats whatever may have been in the lost frames.
func (h *Host) repeatLostMessages(p *peer) {
	h.restartLogs(p)
	p.State.hasLostFrames = false
	for _, r := range h.replicaList {
		if r.change != nil && slices.Contains(r.change.unprepared, p.ID) {
			h.queuePrepare(r, p.ID, r.change.prepare)
		}
		if slices.ContainsFunc(r.proposals, func(prepared *proposal) bool { return prepared.next.HasMember(p.ID) }) {
			r.needsRead = true
		}
		if r.owner != nil {
			h.resynchronizePeer(r, p)
		} else if r.following != nil && r.following.owner == p {
			// The owner's Notice or Abort may be lost.
			r.needsRead = true
			if !r.isBuddy() {
				p.Send(&wire.Query{UID: r.uid, Attempt: r.following.learnerAttempt})
			}
		}
	}
}

// HandleSuspicion does not report the exit of a node that shares no session with this
// one, if it was draining or had ended before the first contact.
func (l *linkHandler) HandleSuspicion(p *peer) {
	l.activity.suspicionChanged = true
	isShared := func(r *replica) bool { return r.isMember() && r.record.HasMember(p.ID) }
	if (p.Load.Has(wire.LoadDraining) || p.IsRefused() && p.GetEcho() == 0) && !slices.ContainsFunc(l.replicaList, isShared) {
		return
	}
	l.environment.Report(Event{Kind: EventSuspected, Peer: p.Member.Name, Duration: p.GetSilence()})
}

func (l *linkHandler) DescribeSelf(p *peer) (wire.Load, uint64) {
	return (*Host)(l).getLoad(p), p.State.inbound.sequence
}
