// Package transport connects members over TCP, with mutual TLS if configured.
//
// Two members share one control connection, for frames, and two nodes also share
// one block connection, so a frame never waits behind a block. Either side may
// dial, and both send. Data is dropped when a connection breaks, a dial fails or
// a queue is full; the protocol detects that by sequence numbers and resends.
package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/internal/member/socket"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/membership"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// flushTimeout is how long Close waits for peers to read what was sent.
const flushTimeout = 250 * time.Millisecond

// Handler receives a Transport's input. Its methods run concurrently, on the
// Transport's goroutines, and may call any Transport method except Close.
type Handler interface {
	// HandleFrames receives the frames that one read returned, so that a backlog
	// costs one turn at the state machine's lock. It must not retain them.
	HandleFrames(from wire.MemberID, frames [][]byte)
	// HandleRefused reports that the peer's address refused a connection, or that
	// another incarnation answered there.
	HandleRefused(peer wire.MemberID)
}

// ReceivedBlock is one record of a block connection.
type ReceivedBlock struct {
	Header wire.BlockHeader
	// Block has the checksum of the received bytes. Its Handle is zero if only the
	// header was sent or the store was full.
	Block blockstore.Block
}

// Config holds a Transport's settings.
type Config struct {
	Self wire.Member
	// Listener accepts plain TCP connections. The Transport closes it.
	Listener net.Listener
	// ServerTLS and ClientTLS are both nil for plaintext.
	ServerTLS, ClientTLS *tls.Config
	Handler              Handler
	// Store and HandleBlocks are nil on a gateway. HandleBlocks runs like a method
	// of Handler. It takes over each block's reference, and must not retain blocks.
	Store        *blockstore.Store
	HandleBlocks func(from wire.MemberID, blocks []ReceivedBlock)
	Logger       *slog.Logger
}

// Transport implements link.Network. It is safe for concurrent use, and only
// Close blocks.
type Transport struct {
	config     Config
	ctx        context.Context // ends when Close starts
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	logLimiter *rate.Limiter
	startTime  time.Time

	mutex       sync.Mutex
	members     membership.Index
	peers       map[wire.MemberID]*peer
	connections map[*connection]struct{} // including retired ones
	unflushed   []*blockWriter           // those that SendBlock has used since FlushBlocks
}

// channelKind distinguishes the two connections to a peer.
type channelKind uint8

const (
	controlChannel channelKind = iota
	blockChannel
	channelCount
)

// peer is the state kept for one member. Transport.mutex guards it.
type peer struct {
	id wire.MemberID
	// member is nil until the directory or a handshake supplies it. It is kept
	// after the peer leaves the directory, which does not mean that it is dead.
	member *wire.Member
	// inUse is set by a send. Then only Disconnect removes the peer.
	inUse    bool
	channels [channelCount]channel
	// isReplaced reports that another incarnation answered the last control dial.
	isReplaced bool
}

// channel is the succession of connections of one kind to one peer.
type channel struct {
	current  *connection
	dialing  bool
	nextDial time.Time
	// isBroken is set from the break of a connection until the end of the next dial.
	isBroken bool
	// pendingFrames (encoded) and pendingBlocks wait for the dial in progress.
	pendingFrames []byte
	pendingBlocks []outgoingBlock
}

// New starts accepting connections. The Handler may be called before it returns.
func New(config Config) *Transport {
	t := &Transport{
		config:      config,
		startTime:   time.Now(),
		logLimiter:  rate.NewLimiter(rate.Every(5*time.Second), 5),
		peers:       map[wire.MemberID]*peer{},
		connections: map[*connection]struct{}{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(t.acceptConnections)
	return t
}

// SetMembers supplies the addresses of peers. It retains members.
func (t *Transport) SetMembers(members []*wire.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.members.SetMembers(t.readClock(), members)
}

// AddDeparted supplies the addresses of nodes that have no registration but may return. It retains nodes.
func (t *Transport) AddDeparted(nodes []*wire.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.members.AddDeparted(t.readClock(), nodes)
}

func (t *Transport) readClock() clock.Running {
	return clock.Running(1).Add(time.Since(t.startTime))
}

// SendFrame implements link.Network.
func (t *Transport) SendFrame(to wire.MemberID, frame []byte) {
	if len(frame) > wire.MaxFrameSize {
		go t.logWarning("dropped oversized frame", "size", len(frame), "limit", wire.MaxFrameSize)
		return
	}
	t.mutex.Lock()
	channel := t.openChannel(to, controlChannel)
	current := channel.current
	if current == nil && channel.dialing && len(channel.pendingFrames) < maxQueuedFrameBytes {
		channel.pendingFrames = appendFrame(channel.pendingFrames, frame)
	}
	t.mutex.Unlock()
	if current != nil {
		current.frames.writeFrame(frame)
	}
}

// SendBlock queues header and block, or only header if block is zero. FlushBlocks
// must follow. It holds its own reference to block until that is sent or dropped.
func (t *Transport) SendBlock(to wire.MemberID, header wire.BlockHeader, block blockstore.Handle) {
	if block != 0 {
		t.config.Store.Retain(block)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch channel, outgoing := t.openChannel(to, blockChannel), (outgoingBlock{header: header, handle: block}); {
	case channel.current != nil:
		channel.current.blocks.enqueueBlocks(outgoing)
		if !slices.Contains(t.unflushed, channel.current.blocks) {
			t.unflushed = append(t.unflushed, channel.current.blocks)
		}
	case channel.dialing:
		channel.pendingBlocks = appendBounded(t.config.Store, channel.pendingBlocks, outgoing)
	default:
		releaseBlocks(t.config.Store, outgoing)
	}
}

// FlushBlocks starts sending all queued blocks.
func (t *Transport) FlushBlocks() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, writer := range t.unflushed {
		writer.flushQueue()
	}
	clear(t.unflushed)
	t.unflushed = t.unflushed[:0]
}

// IsSending implements link.Network.
func (t *Transport) IsSending(id wire.MemberID, period time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	return p != nil && slices.ContainsFunc(p.channels[:], func(c channel) bool {
		return c.current != nil && socket.IsReceiving(c.current.tcp, period)
	})
}

// Disconnect implements link.Network. The peer receives what was sent on an
// established connection, and does not redial.
func (t *Transport) Disconnect(id wire.MemberID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	if p == nil {
		return
	}
	delete(t.peers, id)
	for kind := range p.channels {
		if current := p.channels[kind].current; current != nil {
			current.retire()
		}
	}
}

// Close flushes briefly, closes everything and waits for Handler calls to
// return. Peers redial and are refused, as after a crash.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	_ = t.config.Listener.Close() // It fails only if the listener is already closed.
	for c := range t.connections {
		c.closeWrite(false, flushTimeout)
	}
	t.mutex.Unlock()
	t.goroutines.Wait()
}

// ensurePeer returns the state of a peer, which it creates if necessary.
func (t *Transport) ensurePeer(id wire.MemberID) *peer {
	p := t.peers[id]
	if p == nil {
		p = &peer{id: id}
		t.peers[id] = p
		t.resolveMember(p)
	}
	return p
}

// resolveMember sets p.member, if it is unknown and the directory has listed it.
func (t *Transport) resolveMember(p *peer) {
	if p.member == nil {
		p.member, _ = t.members.FindMember(p.id)
	}
}

// hasEnded reports whether p can never answer again. Neither condition suffices: a live member
// can lose its registration, and a stale DNS record can lead to its predecessor.
func (t *Transport) hasEnded(p *peer) bool {
	_, isRegistered := t.members.FindMember(p.id)
	return p.isReplaced && !isRegistered
}

// openChannel returns the channel for a send, and dials if it is not connected.
func (t *Transport) openChannel(id wire.MemberID, kind channelKind) *channel {
	p := t.ensurePeer(id)
	p.inUse = true
	t.startDial(p, kind)
	return &p.channels[kind]
}

// isActive reports whether neither Disconnect nor Close has ended p.
func (t *Transport) isActive(p *peer) bool { return t.peers[p.id] == p && t.ctx.Err() == nil }

// removeIfUnused forgets a peer that has no connection and was never sent to.
func (t *Transport) removeIfUnused(p *peer) {
	isBusy := func(c channel) bool { return c.current != nil || c.dialing }
	if t.isActive(p) && !p.inUse && !slices.ContainsFunc(p.channels[:], isBusy) {
		delete(t.peers, p.id)
	}
}

// logWarning is rate-limited, because a peer can cause warnings at any rate.
func (t *Transport) logWarning(message string, attributes ...any) {
	if t.ctx.Err() == nil && t.logLimiter.Allow() {
		t.config.Logger.Warn(message, attributes...)
	}
}
