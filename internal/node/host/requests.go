package host

import (
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func (d *dispatcher) handleGatewayMessage(from *peers.Peer, message wire.Message) error {
	switch m := message.(type) {
	case *wire.Request:
		d.intake.CancelCall(from.ID, m.CallID)
		d.services.Waitlist.HandleRequest(from.ID, m)
		d.serveCall(call.New(d.services.Calls, from.ID, m))
	case *wire.Demand:
		d.services.Waitlist.HandleDemand(from.ID, m)
	case *wire.OfferDecline:
		d.services.Waitlist.HandleDecline(from.ID)
	case *wire.PayloadChunk:
		if c := d.intake.HandleChunk(from.ID, m); c != nil {
			d.serveCall(c)
		}
	case *wire.Flow:
		if m.Action == wire.FlowWithdraw {
			d.intake.CancelCall(from.ID, m.CallID)
			return nil
		}
		s := d.sessions.TouchSession(m.UID)
		isReader := s != nil && s.HandleFlow(from.ID, m)
		if !isReader && m.Action == wire.FlowResume {
			from.Send(&wire.Reply{CallID: m.CallID, Code: wire.CodeRetry})
		}
	case *wire.FenceAck:
		if s := d.sessions.TouchSession(m.UID); s != nil {
			s.HandleFenceAck(from.ID, m)
		}
	case *wire.Locate:
		d.handleLocate(from, m)
	default:
		return fmt.Errorf("%T sent to a node: %w", message, wire.ErrMalformed)
	}
	return nil
}

// handleLocate answers a search by key only for a session of which the node is a member.
func (d *dispatcher) handleLocate(from *peers.Peer, locate *wire.Locate) {
	s := d.sessions.FindSession(locate.UID)
	if locate.UID == 0 {
		s = d.sessions.findMember(locate.Key)
	}
	if s != nil {
		s.HandleLocate(from.ID, locate)
	} else if locate.UID != 0 {
		from.Send((*wire.Absent)(locate))
	}
}

// serveCall runs again once the call has its payload, and once its input is rendered.
func (d *dispatcher) serveCall(c *call.Call) {
	if c.Request.Operation == wire.OperationCount || c.CreatesSession() {
		d.serveWithoutSession(c)
		return
	}
	s := d.sessions.TouchSession(c.Request.UID)
	switch {
	case s == nil:
		c.SendAbsence(wire.Record{})
	case s.GetRole() == wire.RoleOwner && !c.CanDeferReply():
		c.SendRetry(wire.Record{})
	case s.GetRole() == wire.RoleOwner && c.Request.IsPayloadDetached():
		d.intake.FetchPayload(c)
	default:
		s.ServeCall(c)
	}
}

// serveWithoutSession counts tokens or creates a session. A create holds a slot from its arrival
// on, so a full node refuses it before any work on its payload.
func (d *dispatcher) serveWithoutSession(c *call.Call) {
	n, request := d.services, c.Request
	shortage := n.FindSlotShortage(request, d.intake.CountCreates())
	switch {
	case !slices.Contains(n.Settings.Engine.Models, request.Model):
		c.SendReply(wire.Reply{Code: wire.CodeModelNotFound, Message: fmt.Sprintf("no node serves model %q", request.Model)})
	case request.Operation == wire.OperationCreate && !n.Directory.IsConnected(n.Now.Running):
		c.SendReply(wire.Reply{Code: wire.CodeDirectoryUnavailable})
	case c.CreatesSession() && request.Lifetime.IsStored() && n.Storage.IsUnavailableFor(c.Gateway):
		c.SendReply(n.Storage.NewUnavailableReply(wire.Record{}))
	case !n.Scheduler.IsHealthy():
		c.SendReply(c.RecordRefusal(wire.ResourceEngine))
	case n.Health.IsEvacuating():
		c.SendReply(c.RecordRefusal(wire.ResourceDraining))
	case c.IsRendered():
		d.serveRendered(c)
	case request.LoadLimit > 0 && d.countTurns() >= request.LoadLimit:
		c.SendReply(wire.Reply{Code: wire.CodeNoCapacity})
	case c.CreatesSession() && shortage != "":
		c.SendReply(c.RecordRefusal(shortage))
	case c.CreatesSession() && request.IsRestore:
		n.Storage.StartRestore(c)
	case request.IsPayloadDetached():
		request.LoadLimit = 0 // it has admitted the call
		d.intake.FetchPayload(c)
	default:
		c.StartRendering(request.Model)
	}
}

// describeOwnedWork sets the fields of load by which a gateway selects owners.
func (d *dispatcher) describeOwnedWork(load *wire.Load) {
	totals := d.services.Stats.GetTotals()
	load.Generating = d.countTurns()
	load.IdleCount = totals.Owned + totals.Cached - totals.Generating
	load.PrefillTokens = d.prefillTokens
}

// measurePrefill runs at each tick, because each frame cannot visit all sequences.
func (d *dispatcher) measurePrefill() {
	settings, blockCount := d.services.Settings, 0
	for _, sequence := range d.services.Scheduler.ListSequences() {
		blockCount += max(settings.CountBlocks(sequence.GetStartLength())-sequence.BlockCount, 0)
	}
	d.prefillTokens = settings.CountTokens(blockCount)
}

// countTurns returns the wire.Load.Generating for gateways, which includes the turns about to start.
func (d *dispatcher) countTurns() int {
	return d.services.Ledger.GetTotals().Owned.Streams + d.intake.CountCalls()
}

func (d *dispatcher) serveRendered(c *call.Call) {
	refusal := c.CheckRendering()
	switch {
	case refusal.Code != wire.CodeOK:
		c.SendReply(refusal)
	case c.Request.Operation == wire.OperationCount:
		c.SendReply(c.NewCountReply())
	default:
		session.Create(d.services, c)
	}
}
