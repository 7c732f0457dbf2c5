// Package link keeps a member's state for each peer: it batches messages into
// frames, delivers them in order or reports a loss, relays around a cut path and
// carries the messages of package detector. It performs no I/O and reads no clock.
package link

import (
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/membership"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// TickInterval is the period at which a Table's user calls Tick.
	TickInterval = detector.TickInterval
	// unusedTimeout is the time after which a peer that is neither watched nor
	// exchanging frames is forgotten.
	unusedTimeout = 10 * time.Second
	// frameSplitSize is the amount of messages that is sent without waiting for
	// Flush, and the largest buffer that a Table keeps for reuse.
	frameSplitSize = 64 << 10
)

// Handler receives a Table's results.
type Handler[State any] interface {
	// HandleMessage delivers a message; see wire.FrameReader for its lifetime.
	HandleMessage(peer *Peer[State], message wire.Message) error
	// HandleLoss reports that frames to or from peer were lost.
	HandleLoss(peer *Peer[State])
	// HandleSuspicion reports that peer has become suspected.
	HandleSuspicion(peer *Peer[State])
	// DescribeSelf returns the load for a frame to peer.
	DescribeSelf(peer *Peer[State]) wire.Load
	// AdmitRelay returns how many of size relayed bytes may be sent to peer now. unechoedBytes
	// of the earlier ones may not have reached it.
	AdmitRelay(peer *Peer[State], size, unechoedBytes int) int
}

// Table holds the peers of one member. It is not safe for concurrent use.
type Table[State any] struct {
	self    wire.MemberID
	network Network
	handler Handler[State]

	members membership.Index
	byID    map[wire.MemberID]*Peer[State]
	peers   []*Peer[State]
	queue   []*Peer[State]
	// backlogged holds the peers for which relayed frames wait.
	backlogged []*Peer[State]
	// observed holds the peers that have a second observer.
	observed []*Peer[State]
	// departedPings is the schedule of pingDeparted.
	departedPings Schedule

	detector    detector.Detector
	health      detector.Health
	assessments Schedule
	isDegraded  bool

	header              [wire.MaxHeaderSize]byte
	reader, relayReader wire.FrameReader
}

// NewTable returns an empty table for the member self.
func NewTable[State any](self wire.MemberID, network Network, handler Handler[State]) *Table[State] {
	return &Table[State]{self: self, network: network, handler: handler, byID: map[wire.MemberID]*Peer[State]{}}
}

// SetTime records the clock reading for the calls that follow.
func (t *Table[State]) SetTime(now clock.Monotonic) { t.detector.SetTime(now) }

// GetTime returns the argument of the last SetTime.
func (t *Table[State]) GetTime() clock.Monotonic { return t.detector.GetTime().Monotonic }

// GetRunTime returns a clock that stops while this member is itself stalled.
// Timeouts use it, so that a member that was paused or starved of CPU reads its
// sockets before it suspects anyone. Leases must not use it.
func (t *Table[State]) GetRunTime() clock.Running { return t.detector.GetTime().Running }

// SetMembers replaces the membership.
func (t *Table[State]) SetMembers(members []*wire.Member) {
	t.members.SetMembers(t.GetRunTime(), members)
	t.resolveMembers()
}

func (t *Table[State]) resolveMembers() {
	for _, peer := range t.peers {
		peer.resolveMember()
	}
}

// AddDeparted is membership.Index.AddDeparted.
func (t *Table[State]) AddDeparted(nodes []*wire.Member) {
	if len(nodes) > 0 {
		t.members.AddDeparted(t.GetRunTime(), nodes)
		t.resolveMembers()
	}
}

// ListRegisteredNodes is membership.Index.ListRegisteredNodes.
func (t *Table[State]) ListRegisteredNodes() []wire.MemberID { return t.members.ListRegisteredNodes() }

// NewPrecondition returns what the directory must verify of the nodes in ended, for which Peer.HasEnded holds.
func (t *Table[State]) NewPrecondition(ended []wire.MemberID) *wire.Precondition {
	unknown := slices.DeleteFunc(slices.Clone(ended), func(id wire.MemberID) bool { return t.members.HasExpired(t.GetRunTime(), id) })
	return &wire.Precondition{Ended: ended, Unknown: unknown}
}

// ListDeparted returns the nodes that have lost their registration, but may return.
func (t *Table[State]) ListDeparted() []wire.MemberID { return t.members.ListDeparted() }

// GetPeer returns the peer with id, adding it if necessary. The pointer stays
// valid for as long as the peer is watched before every Tick.
func (t *Table[State]) GetPeer(id wire.MemberID) *Peer[State] {
	if peer := t.byID[id]; peer != nil {
		peer.usedAt, peer.isOnlyPinged = t.GetRunTime(), false
		return peer
	}
	peer := &Peer[State]{ID: id, Member: &wire.Member{ID: id}, table: t, usedAt: t.GetRunTime()}
	peer.Peer = t.detector.NewPeer(func(period time.Duration) bool { return t.network.IsSending(id, period) })
	peer.resolveMember()
	t.byID[id] = peer
	t.peers = append(t.peers, peer)
	return peer
}

// ListPeers returns the peers in use. The caller must not modify the slice.
func (t *Table[State]) ListPeers() []*Peer[State] { return t.peers }

// HandleRefused suspects the peer with id at once, unless a relay reaches it.
func (t *Table[State]) HandleRefused(id wire.MemberID) {
	peer := t.byID[id]
	if peer == nil || peer.isOnlyPinged || peer.isRecent(peer.relay.relayedAt) {
		return
	}
	isNew := peer.RecordRefusal()
	if isNew {
		t.handler.HandleSuspicion(peer)
	}
}

// HandleFrame passes the messages of frame to the handler.
func (t *Table[State]) HandleFrame(from wire.MemberID, frame []byte) error {
	if err := t.readFrame(&t.reader, t.GetPeer(from), nil, frame); err != nil {
		return fmt.Errorf("frame of %d bytes from member %x: %w", len(frame), from, err)
	}
	t.checkConfirmations()
	return nil
}

func (t *Table[State]) readFrame(reader *wire.FrameReader, peer, relay *Peer[State], frame []byte) error {
	header, err := reader.ReadHeader(frame)
	if err != nil {
		return err
	}
	peer.recordArrival(&header, relay)
	if header.SentAt <= peer.receivedAt || peer.ID == t.self {
		return nil
	}
	t.applyHeader(peer, &header)
	if err = t.readMessages(reader, peer, relay); err != nil {
		// The rest of the frame is lost.
		peer.recordLoss(header.SentAt)
		peer.ScheduleFrame()
		t.handler.HandleLoss(peer)
	}
	return err
}

func (t *Table[State]) readMessages(reader *wire.FrameReader, peer, relay *Peer[State]) error {
	for {
		message, err := reader.ReadMessage()
		if message == nil || err != nil {
			return err
		}
		switch message := message.(type) {
		case *wire.Relay:
			if relay == nil {
				err = t.handleRelay(peer, message)
			}
		case *wire.Probe:
			t.handleProbe(peer, message)
		case *wire.ProbeReply:
			t.handleProbeReply(peer, message)
		case *wire.PathReport:
			peer.path.RecordReport(*message)
		default:
			err = t.handler.HandleMessage(peer, message)
		}
		if err != nil {
			return err
		}
	}
}

func (t *Table[State]) applyHeader(peer *Peer[State], header *wire.Header) {
	lostIncoming, lostOutgoing := header.Previous != peer.receivedAt, header.LossAt > peer.handledLossAt
	peer.receivedAt, peer.handledLossAt = header.SentAt, max(peer.handledLossAt, header.LossAt)
	peer.Load = header.Load
	peer.SetCPUState(header.CPUState)
	if !peer.Registered {
		t.members.RecordFrame(t.GetRunTime(), peer.ID)
	}
	if header.Echo > peer.echo {
		peer.recordEcho(header.Echo)
	}
	if lostIncoming {
		peer.recordLoss(header.SentAt)
	}
	if header.Ping || lostIncoming {
		peer.ScheduleFrame()
	}
	if lostIncoming || lostOutgoing {
		t.handler.HandleLoss(peer)
	}
}

func (p *Peer[State]) recordLoss(before clock.Monotonic) {
	p.lossAt = before
	p.fragments.incoming = nil // the next fragment may be another frame's
}

// Tick pings and suspects the peers that were watched since the last Tick, and
// forgets unused ones.
func (t *Table[State]) Tick() {
	t.observed = nil
	if t.departedPings.Advance(t.GetTime(), departedPingInterval) {
		t.pingDeparted()
	}
	for _, peer := range t.peers {
		peer.applyPolicy()
	}
	if t.assessments.Advance(t.detector.GetTime().Monotonic, detector.SampleInterval) {
		t.assessPaths()
	}
	t.peers = slices.DeleteFunc(t.peers, func(peer *Peer[State]) bool {
		if t.GetRunTime().Sub(peer.usedAt) < unusedTimeout {
			return false
		}
		delete(t.byID, peer.ID)
		t.network.Disconnect(peer.ID)
		return true
	})
}

// Flush sends one frame to each peer that has messages waiting.
func (t *Table[State]) Flush() {
	t.sendBacklog()
	// Relaying a frame can extend the queue.
	for index := 0; index < len(t.queue); index++ {
		peer := t.queue[index]
		peer.queued = false
		t.sendFrame(peer)
	}
	t.queue = t.queue[:0]
}

func (t *Table[State]) sendFrame(peer *Peer[State]) {
	header := wire.Header{
		SentAt: max(t.detector.GetTime().Monotonic, peer.sentAt+1), Previous: peer.sentAt, Echo: peer.receivedAt, LossAt: peer.lossAt,
		Ping: peer.pingDue, HasDirectPath: peer.hasDirectPath(), CPUState: t.GetCPUState(),
	}
	header.Load = t.handler.DescribeSelf(peer)
	// The header goes in front of the messages, which can be too large to copy.
	encodedHeader, outbox := header.Encode(t.header[:0]), peer.getOutbox()
	frame := outbox[wire.MaxHeaderSize-len(encodedHeader):]
	copy(frame, encodedHeader)
	peer.sentAt = header.SentAt
	peer.usedAt = t.GetRunTime()
	peer.pingDue = false
	peer.outbox = outbox[:0]
	if cap(outbox) > frameSplitSize {
		peer.outbox = nil
	}
	t.network.SendFrame(peer.ID, frame)
	peer.relayFrame(frame)
}
