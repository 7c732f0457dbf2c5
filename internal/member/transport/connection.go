package transport

import (
	"errors"
	"net"
	"time"

	"github.com/caldera-inference/tandem/internal/member/socket"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// simultaneousDialWindow is the age up to which a connection counts as dialed
	// at the same time as a new one. After that, the peer dialed because it has
	// lost the old connection.
	simultaneousDialWindow = time.Second
	// retireTimeout is how long a retired connection waits for the peer's close record.
	retireTimeout = 2 * time.Second
	// The memory that a connection's reader holds permanently. That for frames
	// holds several steps.
	frameReadBufferSize = 32 << 10
	blockReadBufferSize = 4 << 10
)

// errRetired ends the input of a connection that the peer retired.
var errRetired = errors.New("peer retired the connection")

// connection is one TCP connection after its handshake.
type connection struct {
	kind        channelKind
	remote      *wire.Member
	dialer      wire.MemberID
	established time.Time
	tcp         net.Conn
	stream      net.Conn     // the top of the stack over tcp
	frames      *frameWriter // on a control connection
	blocks      *blockWriter // on a block connection
	// isSealed reports that both sides of a block connection replace TLS's records. inputSeals is nil otherwise.
	isSealed   bool
	inputSeals *sealSequence
	// closeTimer is set once the output has ended. Transport.mutex guards it.
	closeTimer *time.Timer
	// sampledStats is the reading of the last SamplePath. Transport.mutex guards it.
	sampledStats socket.SendStats
}

// retire closes a connection on purpose. Each side sends a close record and
// reads until the other's, so no data is lost and neither side redials.
func (c *connection) retire() { c.closeWrite(true, retireTimeout) }

// closeWrite ends the output with a close record, or else by closing the
// socket once the output is flushed. The socket is closed after timeout at the
// latest.
func (c *connection) closeWrite(sendCloseRecord bool, timeout time.Duration) {
	if c.closeTimer != nil {
		c.closeTimer.Reset(timeout)
		return
	}
	c.closeTimer = time.AfterFunc(timeout, func() { _ = c.tcp.Close() })
	if c.kind == controlChannel {
		c.frames.finishOutput(sendCloseRecord)
	} else {
		c.blocks.finishOutput(sendCloseRecord)
	}
}

// supersedes reports whether c replaces the older connection to the same peer.
// Of two simultaneous dials, both sides keep that of the lower member ID.
func (c *connection) supersedes(older *connection) bool {
	return c.dialer <= older.dialer || c.established.Sub(older.established) > simultaneousDialWindow
}

// registerConnection makes c the current connection of its channel, or retires
// it. The caller holds t.mutex.
func (t *Transport) registerConnection(p *peer, c *connection) {
	t.connections[c] = struct{}{}
	channel := &p.channels[c.kind]
	switch older := channel.current; {
	case t.ctx.Err() != nil:
		c.closeWrite(false, flushTimeout)
		return
	case !t.isActive(p), older != nil && !c.supersedes(older):
		c.retire()
		return
	case older != nil:
		older.retire()
	}
	if len(channel.pendingFrames) > 0 {
		c.frames.writeEncoded(channel.pendingFrames)
	}
	if len(channel.pendingBlocks) > 0 {
		c.blocks.enqueueBlocks(channel.pendingBlocks...)
		c.blocks.flushQueue()
	}
	channel.current, channel.pendingFrames, channel.pendingBlocks = c, nil, nil
}

// serveConnection delivers the input of c until it ends. If c was in use and
// broke, it redials at once: a refusal is the fastest evidence of a crash.
func (t *Transport) serveConnection(p *peer, c *connection) {
	var err error
	if c.kind == controlChannel {
		// A backlog must take one turn at the state machine, or it grows once a turn takes longer than the frames' interval.
		err = readFrames(c.frames.socket.DrainThrough(c.stream), func(frames [][]byte) { t.config.Handler.HandleFrames(p.id, frames) })
	} else {
		err = readBlocks(c.stream, c.inputSeals, t.config.Store, func(blocks []ReceivedBlock) { t.config.HandleBlocks(p.id, blocks) })
	}

	t.mutex.Lock()
	isRetired := errors.Is(err, errRetired)
	c.closeWrite(isRetired, flushTimeout)
	if channel := &p.channels[c.kind]; channel.current == c {
		channel.current = nil
		if !isRetired {
			channel.isBroken = true
			t.startDial(p, c.kind)
		}
		t.removeIfUnused(p)
	}
	t.mutex.Unlock()

	if errors.Is(err, wire.ErrMalformed) {
		t.logWarning("closed corrupt connection", "peer", c.remote.Name, "error", err)
	}
	if c.kind == controlChannel {
		c.frames.socket.WaitUntilDrained()
	} else {
		c.blocks.waitUntilFlushed()
	}
	_ = c.tcp.Close() // It may be closed already.

	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.closeTimer.Stop()
	delete(t.connections, c)
}
