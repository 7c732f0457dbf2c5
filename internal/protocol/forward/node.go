package forward

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// routeTimeout is the silence of a gateway after which a node tries to reach it directly. It is three
// intervals of an idle gateway's pings.
const routeTimeout = 1500 * time.Millisecond

// route is the path of a gateway's latest frame.
type route struct {
	// hop is nil for a frame that came without a bundle.
	hop *queue
	// sentAt is that frame's wire.Header.SentAt.
	sentAt, arrivedAt clock.Monotonic
	// awaitsAnswer reports that an urgent frame has arrived since the node's last.
	awaitsAnswer bool
}

// NodeNetwork is the link.Network of a node. It is not safe for concurrent use.
type NodeNetwork struct {
	bundler
	routes map[wire.MemberID]*route
	reader wire.FrameReader
}

// NewNodeNetwork returns the network of the node self, on top of its connections.
func NewNodeNetwork(self wire.MemberID, direct link.Network) *NodeNetwork {
	return &NodeNetwork{bundler: newBundler(self, direct), routes: map[wire.MemberID]*route{}}
}

// findRoute returns nil if frames go directly to peer.
func (n *NodeNetwork) findRoute(peer wire.MemberID) *route {
	if r := n.routes[peer]; r != nil && r.hop != nil && n.receiver.GetTime().Sub(r.arrivedAt) < routeTimeout {
		return r
	}
	return nil
}

// SendFrame implements link.Network. An answer to a ping waits up to a tick for the next step's events.
func (n *NodeNetwork) SendFrame(peer wire.MemberID, frame []byte) {
	r := n.findRoute(peer)
	if r == nil {
		n.Network.SendFrame(peer, frame)
		return
	}
	content, dueAt := wire.ClassifyFrame(frame), n.receiver.GetTime()
	envelope := wire.Envelope{Source: n.self, Destination: peer, IsUrgent: content == wire.ContentOther || r.awaitsAnswer, Frame: frame}
	if content == wire.ContentNone && !envelope.IsUrgent {
		dueAt = dueAt.Add(link.TickInterval)
	}
	r.awaitsAnswer = false
	n.addEnvelope(r.hop, &envelope, dueAt)
}

// IsSending implements link.Network.
func (n *NodeNetwork) IsSending(peer wire.MemberID, period time.Duration) bool {
	if r := n.findRoute(peer); r != nil {
		peer = r.hop.neighbor
	}
	return n.Network.IsSending(peer, period)
}

// HandleFrame passes a frame from a connection, or those of a bundle, to the receiver.
func (n *NodeNetwork) HandleFrame(from wire.MemberID, frame []byte) (err error) {
	if !wire.IsBundle(frame) {
		if n.routes[from] != nil {
			n.learnRoute(&wire.Envelope{Source: from, Frame: frame}, nil)
		}
		return n.receiver.HandleFrame(from, frame)
	}
	hop, reader := n.useQueue(n.receiver.GetTime(), from), wire.NewBundleReader(frame, from, n.self)
	n.cell = reader.Cell
	var envelope wire.Envelope
	for reader.ReadEnvelope(&envelope) {
		switch {
		case envelope.Destination != n.self:
			err = fmt.Errorf("a node was asked to forward a frame to member %x: %w", envelope.Destination, wire.ErrMalformed)
		case !envelope.IsRefusal:
			n.learnRoute(&envelope, hop)
			err = cmp.Or(n.receiver.HandleFrame(envelope.Source, envelope.Frame), err)
		default:
			if r := n.findRoute(envelope.Source); r != nil && r.hop == hop {
				n.receiver.HandleRefused(envelope.Source)
			}
		}
	}
	return cmp.Or(reader.GetError(), err)
}

// learnRoute ignores the late frames of a former forwarder.
func (n *NodeNetwork) learnRoute(envelope *wire.Envelope, hop *queue) {
	header, err := n.reader.ReadHeader(envelope.Frame)
	if err != nil {
		return // The receiver reports it.
	}
	r := n.routes[envelope.Source]
	if r == nil {
		r = &route{}
		n.routes[envelope.Source] = r
	}
	if header.SentAt > r.sentAt {
		*r = route{hop: hop, sentAt: header.SentAt, arrivedAt: n.receiver.GetTime(), awaitsAnswer: r.awaitsAnswer || envelope.IsUrgent}
	}
}

// Flush sends the bundles that are due. It must follow each link.Table.Flush, and each tick.
func (n *NodeNetwork) Flush() {
	now := n.receiver.GetTime()
	if hasExpired := n.flushQueues(now); hasExpired {
		maps.DeleteFunc(n.routes, func(_ wire.MemberID, r *route) bool { return now.Sub(r.arrivedAt) >= routeTimeout })
	}
}
