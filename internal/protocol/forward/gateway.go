package forward

import (
	"cmp"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// GatewayNetwork is the link.Network of a gateway in one cell. It also forwards whatever other members
// ask it to. It is not safe for concurrent use.
type GatewayNetwork struct {
	bundler
	forwarder wire.MemberID
	// isPathNew makes the frames until the next Flush urgent, because paused streams wait for them.
	isPathNew bool
	// forwardedCount counts the frames of other members.
	forwardedCount uint64
}

// NewGatewayNetwork returns the network of the gateway self, on top of its connections.
func NewGatewayNetwork(self wire.MemberID, direct link.Network) *GatewayNetwork {
	return &GatewayNetwork{bundler: newBundler(self, direct)}
}

// SetCell names the cell in each bundle, because two gateways have one connection for all cells.
func (n *GatewayNetwork) SetCell(cell wire.CellID) { n.cell = cell }

// SetForwarder routes the frames for nodes through the gateway id, which may be this one. With 0 they go directly.
func (n *GatewayNetwork) SetForwarder(id wire.MemberID) { n.forwarder, n.isPathNew = id, true }

// GetForwarder returns the argument of the last SetForwarder.
func (n *GatewayNetwork) GetForwarder() wire.MemberID { return n.forwarder }

// CountForwardedFrames returns the number of frames that the gateway has passed on for other members.
func (n *GatewayNetwork) CountForwardedFrames() uint64 { return n.forwardedCount }

// selectHop returns the neighbor that gets the frames for peer in bundles, or 0.
func (n *GatewayNetwork) selectHop(peer wire.MemberID) wire.MemberID {
	member := n.receiver.FindMember(peer)
	switch isForwarded := member != nil && member.Kind == wire.KindNode && n.forwarder != 0; {
	case isForwarded && n.forwarder != n.self:
		return n.forwarder
	case isForwarded, n.byNeighbor[peer] != nil, member != nil && member.Kind == wire.KindGateway:
		return peer
	default:
		return 0
	}
}

// SendFrame implements link.Network.
func (n *GatewayNetwork) SendFrame(peer wire.MemberID, frame []byte) {
	hop := n.selectHop(peer)
	if hop == 0 {
		n.Network.SendFrame(peer, frame)
		return
	}
	envelope := wire.Envelope{Source: n.self, Destination: peer, IsUrgent: n.isPathNew || wire.ClassifyFrame(frame) == wire.ContentOther, Frame: frame}
	now := n.receiver.GetTime()
	n.addEnvelope(n.useQueue(now, hop), &envelope, now)
}

// IsSending implements link.Network.
func (n *GatewayNetwork) IsSending(peer wire.MemberID, period time.Duration) bool {
	return n.Network.IsSending(cmp.Or(n.selectHop(peer), peer), period)
}

// HandleFrame passes a frame from a connection, or those of a bundle, to the receiver or towards their destinations.
func (n *GatewayNetwork) HandleFrame(from wire.MemberID, frame []byte) (err error) {
	if !wire.IsBundle(frame) {
		return n.receiver.HandleFrame(from, frame)
	}
	now := n.receiver.GetTime()
	n.useQueue(now, from).isRefused = false
	reader, intervalEnd := wire.NewBundleReader(frame, from, n.self), now.GetNextMultiple(Interval)
	var envelope wire.Envelope
	for reader.ReadEnvelope(&envelope) {
		switch {
		case envelope.IsRefusal:
			if n.selectHop(envelope.Source) == from {
				n.receiver.HandleRefused(envelope.Source)
			}
		case envelope.Destination == n.self:
			err = cmp.Or(n.receiver.HandleFrame(envelope.Source, envelope.Frame), err)
		default:
			dueAt := intervalEnd
			if envelope.IsUrgent {
				dueAt = now
			}
			envelope.Source = from
			n.forwardedCount++
			n.addEnvelope(n.useQueue(now, envelope.Destination), &envelope, dueAt)
		}
	}
	return cmp.Or(reader.GetError(), err)
}

// HandleRefused passes the refusal of peer to the receiver, and to the members that may reach peer through this gateway.
func (n *GatewayNetwork) HandleRefused(peer wire.MemberID) {
	if refused := n.byNeighbor[peer]; refused != nil && n.forwardedCount > 0 {
		refused.isRefused = true
		for _, q := range n.queues {
			if !q.isRefused { // Two ended members would cause each other's refusals without end.
				n.addEnvelope(q, &wire.Envelope{Source: peer, Destination: q.neighbor, IsRefusal: true}, n.receiver.GetTime().GetNextMultiple(Interval))
			}
		}
	}
	n.receiver.HandleRefused(peer)
}

// Flush sends the bundles that are due, and returns the time of the next. It must follow each link.Table.Flush.
func (n *GatewayNetwork) Flush() clock.Monotonic {
	n.isPathNew = false
	n.flushQueues(n.receiver.GetTime())
	return n.dueAt
}
