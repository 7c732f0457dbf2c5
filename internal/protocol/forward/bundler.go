// Package forward carries the frames between the nodes of a cell and many gateways through a few
// of those, the cell's forwarders. A connection then has one packet a step, however many pairs of
// members share it.
//
// It is a link.Network. A forwarder neither reads nor changes a frame and keeps nothing about a
// session, so leases, permits and claims stay between the node and the client's gateway. To them, a
// change of the forwarder is a lost frame. The gateway selects the path, and the node answers along it.
//
// The package performs no I/O and reads no clock. See journal/fan-in.md.
package forward

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// Interval is the longest time for which a forwarder collects frames. It is a step of a fast engine.
	Interval = 20 * time.Millisecond
	// MaxAddedRoundTrip bounds what the waits of a forwarder, in both directions, and of a generating
	// node add to a ping.
	MaxAddedRoundTrip = 2*Interval + link.TickInterval
	// unusedTimeout is the time without a bundle after which a connection is closed.
	unusedTimeout = 10 * time.Second
)

// Receiver is the link.Table above a network.
type Receiver interface {
	HandleFrame(source wire.MemberID, frame []byte) error
	HandleRefused(peer wire.MemberID)
	FindMember(id wire.MemberID) *wire.Member
	GetTime() clock.Monotonic
}

// queue holds the next bundle for one neighbor.
type queue struct {
	neighbor wire.MemberID
	// bundle is empty, or has to be sent at dueAt.
	bundle []byte
	dueAt  clock.Monotonic
	usedAt clock.Monotonic
	// isRefused reports that the neighbor has refused a connection since its last bundle.
	isRefused bool
}

// bundler is the part that nodes and gateways share. Its neighbors are the members with which it
// exchanges bundles.
type bundler struct {
	link.Network
	receiver Receiver
	self     wire.MemberID
	cell     wire.CellID

	byNeighbor map[wire.MemberID]*queue
	queues     []*queue // in a deterministic order
	// dueAt is not after the dueAt of any queue with a bundle.
	dueAt    clock.Monotonic
	expiries link.Schedule
}

func newBundler(self wire.MemberID, direct link.Network) bundler {
	return bundler{Network: direct, self: self, byNeighbor: map[wire.MemberID]*queue{}, dueAt: clock.Never}
}

// SetReceiver must precede all other calls.
func (b *bundler) SetReceiver(receiver Receiver) { b.receiver = receiver }

// useQueue returns the queue for neighbor, which it adds if necessary.
func (b *bundler) useQueue(now clock.Monotonic, neighbor wire.MemberID) *queue {
	q := b.byNeighbor[neighbor]
	if q == nil {
		q = &queue{neighbor: neighbor}
		b.byNeighbor[neighbor] = q
		b.queues = append(b.queues, q)
	}
	q.usedAt = now
	return q
}

// addEnvelope makes the first Flush from dueAt on send envelope, unless an earlier bundle has taken it.
func (b *bundler) addEnvelope(q *queue, envelope *wire.Envelope, dueAt clock.Monotonic) {
	if len(q.bundle) == 0 {
		q.bundle, q.dueAt = wire.BeginBundle(q.bundle, b.cell), dueAt
	}
	q.bundle = envelope.Encode(q.bundle, b.self, q.neighbor)
	q.dueAt, b.dueAt = min(q.dueAt, dueAt), min(b.dueAt, dueAt)
	if len(q.bundle) >= link.MaxReusedFrameSize/2 {
		b.sendBundle(q)
	}
}

func (b *bundler) sendBundle(q *queue) {
	bundle := q.bundle
	if q.bundle = bundle[:0]; cap(bundle) > link.MaxReusedFrameSize {
		q.bundle = nil
	}
	b.SendFrame(q.neighbor, bundle)
}

// flushQueues sends the bundles that are due, and reports whether it has looked for unused neighbors.
func (b *bundler) flushQueues(now clock.Monotonic) (hasExpired bool) {
	if now >= b.dueAt {
		b.dueAt = clock.Never
		for _, q := range b.queues {
			switch {
			case len(q.bundle) == 0:
			case now >= q.dueAt:
				b.sendBundle(q)
			default:
				b.dueAt = min(b.dueAt, q.dueAt)
			}
		}
	}
	if !b.expiries.Advance(now, time.Second) {
		return false
	}
	b.queues = slices.DeleteFunc(b.queues, func(q *queue) bool {
		if now.Sub(q.usedAt) < unusedTimeout || len(q.bundle) > 0 {
			return false
		}
		delete(b.byNeighbor, q.neighbor)
		b.Network.Disconnect(q.neighbor)
		return true
	})
	return true
}

// Disconnect implements link.Network. It spares a connection that carries the frames of other members.
func (b *bundler) Disconnect(peer wire.MemberID) {
	if b.byNeighbor[peer] == nil {
		b.Network.Disconnect(peer)
	}
}
