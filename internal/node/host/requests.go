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
		d.serveCall(call.New(d.services.Calls, from.ID, m))
	case *wire.Flow:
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

// serveCall runs again once the call's input is rendered.
func (d *dispatcher) serveCall(c *call.Call) {
	request := c.Request
	if request.Operation == wire.OperationCount || (request.Operation == wire.OperationCreate && request.UID == 0) {
		d.serveWithoutSession(c)
	} else if s := d.sessions.TouchSession(request.UID); s != nil {
		s.ServeCall(c)
	} else {
		c.SendAbsence(wire.Record{})
	}
}

// serveWithoutSession counts tokens or creates a session.
func (d *dispatcher) serveWithoutSession(c *call.Call) {
	n, request := d.services, c.Request
	switch {
	case !slices.Contains(n.Settings.Engine.Models, request.Model):
		c.SendReply(wire.Reply{Code: wire.CodeModelNotFound, Message: fmt.Sprintf("no node serves model %q", request.Model)})
	case request.Operation == wire.OperationCreate && !n.Arbiter.IsConnected(n.Now.Running):
		c.SendReply(wire.Reply{Code: wire.CodeDirectoryUnavailable})
	case !n.Scheduler.IsHealthy():
		c.SendReply(c.RecordRefusal(call.ResourceEngine))
	case n.Health.IsEvacuating():
		c.SendReply(c.RecordRefusal(call.ResourceDraining))
	case !c.IsRendered() && request.LoadLimit > 0 && d.countTurns() >= request.LoadLimit:
		c.SendReply(wire.Reply{Code: wire.CodeNoCapacity})
	case !c.IsRendered():
		c.StartRendering(request.Model)
	default:
		d.serveRendered(c)
	}
}

// countTurns returns the wire.Load.Generating for gateways, which includes the turns about to start.
func (d *dispatcher) countTurns() int {
	return d.services.Ledger.GetTotals().Owned.Streams + d.services.Calls.CountRendering()
}

func (d *dispatcher) serveRendered(c *call.Call) {
	refusal := c.CheckRendering()
	switch {
	case refusal.Code != wire.CodeOK:
		c.SendReply(refusal)
	case c.Request.Operation == wire.OperationCount:
		c.SendReply(wire.Reply{Status: wire.Status{Model: c.Request.Model, ContextTokens: uint64(c.CountInputTokens())}})
	default:
		session.Create(d.services, c)
	}
}
