package session

import (
	"fmt"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// dispatcher passes a node's messages to their sessions. It implements link.Handler.
type dispatcher struct{ node *node }

func (d *dispatcher) HandleMessage(from *peer, message wire.Message) error {
	n := d.node
	switch m := message.(type) {
	case *wire.Append:
		return d.handleAppend(from, m)
	case *wire.Ack:
		d.handleAck(from, m)
	case *wire.Fetch:
		n.server.HandleFetch(n.now.Monotonic, from.GetEcho(), from.ID, *m)
	case *wire.Chunk:
		return receiveChunk(n, from.ID, m)
	case *wire.Follow:
		return handleFollow(n, from.ID, m)
	case *wire.Prepare:
		return handlePrepare(n, from.ID, m)
	case *wire.Query:
		answerQuery(n, from.ID, m)
	case *wire.DirectoryForward:
		n.arbiter.HandleForward(from.ID, m)
	case *wire.DirectoryAnswer:
		if result, isExpected := n.arbiter.HandleAnswer(from.ID, m); isExpected {
			completeDirectoryCall(n, &result)
		}
	case *wire.Reserve:
		answerReserve(n, from.ID, m)
	case *wire.Request:
		newCall(n, from.ID, m).serve()
	case *wire.Flow:
		handleFlow(n, from.ID, m)
	case *wire.Hint:
		return n.hintIndex.ApplyHint(m)
	case *wire.Lookup:
		from.Send(&wire.LookupReply{ID: m.ID, Matches: n.hintIndex.FindMatches(m)})
	case *wire.Locate:
		answerLocate(n, from.ID, m)
	default:
		return d.handleNotification(from.ID, message)
	}
	return nil
}

// handleNotification handles the messages that mean nothing without their session.
func (d *dispatcher) handleNotification(from wire.MemberID, message wire.Message) error {
	sessions := &d.node.sessions
	switch m := message.(type) {
	case *wire.Notice:
		if s := sessions.touchSession(m.Record.UID); s != nil {
			s.observeRecord(m.Record)
		}
	case *wire.Reject:
		if s := sessions.touchSession(m.UID); s != nil && s.record.Epoch == m.Epoch {
			s.handleReject(from)
		}
	case *wire.PrepareReply:
		if s := sessions.touchSession(m.UID); s != nil && s.proposer != nil && s.proposer.HandlePrepareReply(from, m) {
			s.proposer.rejectCandidate(from)
		}
	case *wire.Abort:
		if s := sessions.touchSession(m.UID); s != nil {
			s.proposals.RemoveAttempt(from, m.Attempt)
		}
	case *wire.ReserveReply:
		if s := sessions.touchSession(m.UID); s != nil && s.owner != nil && s.owner.admission != nil {
			s.owner.admission.handleReply(from, m)
		}
	case *wire.CorruptBlock:
		if s := sessions.touchSession(m.UID); s != nil {
			d.node.blocks.DropBlock(&s.blocks.List, int(m.Index))
		}
	case *wire.FenceAck:
		if s := sessions.touchSession(m.UID); s != nil && s.owner != nil && s.record.Epoch == m.Epoch {
			s.owner.outlet.MarkFenced(from)
		}
	default:
		return fmt.Errorf("%T sent to a node: %w", message, wire.ErrMalformed)
	}
	return nil
}

func (d *dispatcher) handleAppend(from *peer, message *wire.Append) error {
	s := d.node.sessions.byUID[message.UID]
	switch {
	case s != nil && s.follower != nil && s.record.Owner == from.ID && message.Epoch == s.record.Epoch:
		return s.follower.handleAppend(message)
	case s != nil && message.Epoch < s.record.Epoch:
		d.node.counters.StaleRejected++
		from.Send(&wire.Notice{Record: s.record})
	case s != nil && message.Epoch > s.record.Epoch && (s.proposer != nil || len(s.proposals) > 0):
		s.requestRead() // the owner's Follow was lost
	default:
		from.Send(&wire.Reject{UID: message.UID, Epoch: message.Epoch})
	}
	return nil
}

func (d *dispatcher) handleAck(from *peer, ack *wire.Ack) {
	s := d.node.sessions.byUID[ack.UID]
	switch {
	case s != nil && s.owner != nil && ack.Epoch == s.record.Epoch && s.owner.leader.FindFollower(from.ID) != nil:
		s.owner.handleAck(from.ID, ack)
	case s != nil && ack.Epoch < s.record.Epoch:
		from.Send(&wire.Notice{Record: s.record})
	default:
		from.Send(&wire.Reject{UID: ack.UID, Epoch: ack.Epoch})
	}
}

// HandleLoss drops a gateway's readers at once, because the gateway repeats its requests.
func (d *dispatcher) HandleLoss(p *peer) {
	n := d.node
	p.State.hasLostFrames = true
	n.fetcher.CancelSource(p.ID, wire.ObjectLog)
	if p.Member.Kind == wire.KindNode {
		return
	}
	for _, s := range n.sessions.active {
		if s.owner != nil {
			s.owner.outlet.RedirectReaders(n.now.Monotonic, p.ID)
		}
	}
}

// HandleSuspicion does not report the exit of a node that protects no session, if it was
// draining or had ended before the first contact.
func (d *dispatcher) HandleSuspicion(p *peer) {
	n := d.node
	p.State.status.isSuspected = false // the peer may have answered since the last tick
	n.peers.publishChanges(p)
	n.fetcher.CancelSource(p.ID, wire.ObjectLog, wire.ObjectBlocks)
	isExpected := p.Load.Has(wire.LoadDraining) || (p.IsRefused() && p.GetEcho() == 0)
	if !isExpected || n.ledger.GetPeerTotals(p.ID).CountSharedBlocks() > 0 {
		n.environment.Report(Event{Kind: EventSuspected, Peer: p.Member.Name, Duration: p.GetSilence()})
	}
}

func (d *dispatcher) DescribeSelf(p *peer) wire.Load {
	n := d.node
	var domain admission.Domain
	if p.Member.Kind == wire.KindNode {
		domain = n.peers.getDomain(p)
	}
	load := n.ledger.DescribeLoad(domain)
	if p.Member.Kind == wire.KindGateway {
		load.Generating += n.renderingCount
	}
	load.Flags |= n.health.flags
	load.MissingBlocks = n.census.missingBlocks
	if n.fetcher.IsCongested(n.now.Monotonic) {
		load.Flags |= wire.LoadCongested
	}
	if n.fetcher.IsStalled(p.ID) && !p.IsSlow() {
		load.Flags |= wire.LoadBlocksStalled
	}
	return load
}

// AdmitsRelay keeps large relayed requests within the link budget of both nodes.
func (d *dispatcher) AdmitsRelay(p *peer, size int) bool {
	n := d.node
	if p.Member.Kind != wire.KindNode || size <= n.budget.PushBytes {
		return true
	}
	return !p.Load.Has(wire.LoadCongested) && n.server.AdmitsFrame(n.now.Monotonic, size)
}
