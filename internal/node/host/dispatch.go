package host

import (
	"fmt"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/intake"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// dispatcher passes messages to their modules and sessions, and answers for the sessions that
// the node lacks. It implements link.Handler.
type dispatcher struct {
	services  *session.Services
	sessions  *sessionTable
	intake    *intake.Queue
	hintIndex *prefix.Index
	// prefillTokens is the result of the last measurePrefill.
	prefillTokens int
}

func (d *dispatcher) HandleMessage(from *peers.Peer, message wire.Message) error {
	n := d.services
	switch m := message.(type) {
	case *wire.Append:
		if s := d.sessions.FindSession(m.UID); s != nil {
			return s.HandleAppend(from.ID, m)
		}
		from.Send(&wire.Reject{UID: m.UID, Epoch: m.Epoch})
	case *wire.Ack:
		if s := d.sessions.FindSession(m.UID); s != nil {
			s.HandleAck(from.ID, m)
		} else {
			from.Send(&wire.Reject{UID: m.UID, Epoch: m.Epoch})
		}
	case *wire.Fetch:
		n.Copier.HandleFetch(from, m)
	case *wire.Chunk:
		return n.Copier.HandleChunk(from.ID, m)
	case *wire.CorruptBlock:
		n.Copier.HandleCorruptBlock(m)
	case *wire.SnapshotQuery:
		n.Copier.HandleSnapshotQuery(from.ID, m)
	case *wire.SnapshotList:
		n.Copier.HandleSnapshotList(m)
	case *wire.DirectoryForward:
		n.Directory.HandleForward(from.ID, m)
	case *wire.DirectoryAnswer:
		result, isExpected := n.Directory.HandleAnswer(from.ID, m)
		if isExpected {
			d.completeDirectoryCall(&result)
		}
	case *wire.EngineRates:
		n.Scheduler.RecordPeerRates(m)
	case *wire.Hint:
		return d.hintIndex.ApplyHint(m)
	case *wire.Lookup:
		from.Send(&wire.LookupReply{ID: m.ID, Matches: d.hintIndex.FindMatches(m)})
	default:
		return d.handleRoleMessage(from, message)
	}
	return nil
}

// handleRoleMessage handles the messages by which nodes change the roles and turns of a session.
func (d *dispatcher) handleRoleMessage(from *peers.Peer, message wire.Message) error {
	switch m := message.(type) {
	case *wire.Follow:
		return d.handleFollow(from.ID, m)
	case *wire.Prepare:
		if !reconfig.IsValidPrepare(m, from.ID, d.services.Settings.Self.ID) {
			return fmt.Errorf("prepare of record %+v on %+v: %w", m.Next, m.Base, wire.ErrMalformed)
		}
		return d.ensureSession(m.Key, m.Next.UID).HandlePrepare(m)
	case *wire.PrepareReply:
		if s := d.sessions.TouchSession(m.UID); s != nil {
			s.HandlePrepareReply(from.ID, m)
		}
	case *wire.Query:
		if s := d.sessions.FindSession(m.UID); s != nil {
			s.HandleQuery(from.ID, m)
		} else {
			from.Send((*wire.Abort)(m))
		}
	case *wire.Abort:
		if s := d.sessions.TouchSession(m.UID); s != nil {
			s.HandleAbort(from.ID, m)
		}
	case *wire.Notice:
		if s := d.sessions.TouchSession(m.Record.UID); s != nil {
			s.ObserveRecord(m.Record)
		}
	case *wire.Reject:
		if s := d.sessions.TouchSession(m.UID); s != nil {
			s.HandleReject(from.ID, m)
		}
	case *wire.Reserve:
		var shortage wire.Resource
		if s := d.sessions.TouchSession(m.UID); s != nil {
			shortage = s.HandleReserve(from.ID, m)
		}
		from.Send(&wire.ReserveReply{UID: m.UID, ID: m.ID, Accepted: shortage == "", Resource: shortage})
	case *wire.ReserveReply:
		if s := d.sessions.TouchSession(m.UID); s != nil {
			s.HandleReserveReply(from.ID, m)
		}
	default:
		return d.handleGatewayMessage(from, message)
	}
	return nil
}

// ensureSession returns the session that key and uid name, which it adds if necessary, and
// queues its reconcile.
func (d *dispatcher) ensureSession(key string, uid wire.UID) *session.Session {
	if s := d.sessions.TouchSession(uid); s != nil {
		return s
	}
	return session.Add(d.services, key, uid)
}

func (d *dispatcher) handleFollow(from wire.MemberID, follow *wire.Follow) error {
	record := &follow.Record
	isMember := record.HasMember(d.services.Settings.Self.ID)
	isRoleValid := follow.Role > wire.RoleNone && follow.Role < wire.RoleOwner && (follow.Role != wire.RoleBuddy || isMember)
	if !record.Exists() || !record.IsValid() || record.Owner != from || !isRoleValid || len(follow.Key) > wire.MaxKeySize {
		return fmt.Errorf("role %d in record %+v: %w", follow.Role, record, wire.ErrMalformed)
	}
	d.ensureSession(follow.Key, record.UID).HandleFollow(follow)
	return nil
}

// completeDirectoryCall passes result to the session that asked for it.
func (d *dispatcher) completeDirectoryCall(result *wire.DirectoryResult) {
	request, exists := d.services.Directory.TakeCall(result.ID)
	if s := d.sessions.FindSession(request.UID); exists && s != nil {
		s.HandleDirectoryResult(result, &request)
	}
	for _, id := range d.services.Directory.TakeSharingProbes(result.ID) {
		probe, _ := d.services.Directory.TakeCall(id)
		if s := d.sessions.FindSession(probe.UID); s != nil {
			s.HandleProbeResult(id, result.Err)
		}
	}
}

// HandleLoss drops a gateway's readers at once, because the gateway repeats its requests.
func (d *dispatcher) HandleLoss(p *peers.Peer) {
	d.services.Peers.NoteLoss(p)
	d.services.Copier.CancelSource(p.ID, wire.ObjectLog)
	if p.Member.Kind == wire.KindNode {
		return
	}
	d.intake.RedirectCalls(p.ID)
	for _, s := range d.sessions.ListActive() {
		s.RedirectReaders(p.ID)
	}
}

// HandleSuspicion does not report the exit of a node that protects no session, if it was
// draining or had ended before the first contact.
func (d *dispatcher) HandleSuspicion(p *peers.Peer) {
	n := d.services
	n.Peers.NoteSuspicion(p)
	if n.Peers.IsNode(p.ID) && !p.Load.IsShuttingDown() {
		n.Pacer.RecordFailure()
	}
	n.Copier.CancelSource(p.ID, wire.ObjectLog, wire.ObjectBlocks)
	if p.IsRefused() {
		d.intake.RedirectCalls(p.ID) // a crashed gateway cannot withdraw its calls
	}
	isExpected := p.Load.Has(wire.LoadDraining) || ((p.IsRefused() || !p.Registered) && p.GetEcho() == 0)
	if !isExpected || n.Ledger.GetPeerTotals(p.ID).CountSharedBlocks() > 0 {
		n.Recorder.Report(telemetry.Event{Kind: telemetry.EventSuspected, Peer: p.Member.Name, Duration: p.GetSilence()})
	}
}

func (d *dispatcher) DescribeSelf(p *peers.Peer) wire.Load {
	n := d.services
	var domain admission.Domain
	if p.Member.Kind == wire.KindNode {
		domain = n.Peers.GetDomain(p)
	}
	load := n.Ledger.DescribeLoad(domain)
	if p.Member.Kind == wire.KindGateway {
		d.describeOwnedWork(&load)
	}
	load.Flags |= n.Health.GetStatus().Flags | n.Copier.DescribeReception(p)
	load.MissingBlocks = n.Stats.GetTotals().MissingBlocks
	return load
}

// AdmitRelay keeps large relayed requests within the link budget of both nodes.
func (d *dispatcher) AdmitRelay(p *peers.Peer, size, unechoedBytes int) int {
	if p.Member.Kind != wire.KindNode || size <= d.services.Settings.Budget.PushBytes {
		return size
	}
	if p.Load.Has(wire.LoadCongested) {
		return 0
	}
	return d.services.Copier.AdmitBytes(size, unechoedBytes)
}
