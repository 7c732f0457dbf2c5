package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// dialTimeout is the kernel's first SYN retransmission timeout. A new attempt
	// then avoids its exponential backoff.
	dialTimeout = time.Second
	// firstRedialTimeout applies after a connection broke, and doubles up to dialTimeout.
	// The kernel drops a SYN that arrives just while it closes the listener.
	firstRedialTimeout = 5 * time.Millisecond
	// redialInterval is the least time between the starts of two dials.
	redialInterval = 50 * time.Millisecond
	// rejectedRedialInterval follows a handshake that failed for a lasting cause,
	// such as a protocol version or certificate mismatch.
	rejectedRedialInterval = time.Second
	// maxResetAttempts bounds the immediate attempts of one dial. A dying process
	// can close its listener after its connections, and resets those in between.
	maxResetAttempts = 3
)

var errUnknownAddress = errors.New("peer's address is unknown")

// startDial starts a dial unless the channel has a connection or a dial. The
// caller holds t.mutex.
func (t *Transport) startDial(p *peer, kind channelKind) {
	channel := &p.channels[kind]
	if channel.current != nil || channel.dialing || !t.isActive(p) {
		return
	}
	if t.hasEnded(p) {
		// Another incarnation has the address, so the result of a dial is known.
		if kind == controlChannel && time.Now().After(channel.nextDial) {
			channel.nextDial = time.Now().Add(redialInterval)
			t.goroutines.Go(func() { t.config.Handler.HandleRefused(p.id) })
		}
		return
	}
	channel.dialing = true
	delay := time.Until(channel.nextDial)
	t.goroutines.Go(func() { t.runDial(p, kind, delay) })
	if kind == controlChannel && t.canExchangeBlocks(p.member) {
		t.startDial(p, blockChannel)
	}
}

func (t *Transport) canExchangeBlocks(member *wire.Member) bool {
	return t.config.Store != nil && member != nil && member.Kind == wire.KindNode && member.Fingerprint == t.config.Self.Fingerprint
}

// runDial dials after delay and then reads from the connection until it ends.
func (t *Transport) runDial(p *peer, kind channelKind, delay time.Duration) {
	select {
	case <-time.After(delay):
	case <-t.ctx.Done():
	}
	channel := &p.channels[kind]
	t.mutex.Lock()
	if channel.current != nil || !t.isActive(p) {
		t.finishDial(p, kind)
		t.mutex.Unlock()
		return
	}
	t.resolveMember(p)
	member := p.member
	timeout := dialTimeout
	if channel.isBroken && kind == controlChannel {
		timeout = firstRedialTimeout
	}
	channel.nextDial = time.Now().Add(redialInterval)
	t.mutex.Unlock()

	c, err := t.dialMember(member, kind, timeout)

	t.mutex.Lock()
	if kind == controlChannel {
		p.isReplaced = errors.Is(err, errWrongIncarnation)
	}
	if err == nil {
		t.registerConnection(p, c)
	} else if isRejection(err) {
		channel.nextDial = time.Now().Add(rejectedRedialInterval)
	}
	t.finishDial(p, kind)
	t.mutex.Unlock()

	switch {
	case err == nil:
		t.serveConnection(p, c)
	case errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, errWrongIncarnation):
		if kind == controlChannel {
			t.config.Handler.HandleRefused(p.id)
		}
	case member != nil:
		t.logWarning("cannot connect to peer", "peer", member.Name, "address", member.Address, "error", err)
	}
}

// finishDial drops the data that no connection took. The caller holds t.mutex.
func (t *Transport) finishDial(p *peer, kind channelKind) {
	channel := &p.channels[kind]
	releaseBlocks(t.config.Store, channel.pendingBlocks...)
	channel.dialing, channel.pendingFrames, channel.pendingBlocks = false, nil, nil
	channel.isBroken = false
	t.removeIfUnused(p)
}

func (t *Transport) dialMember(member *wire.Member, kind channelKind, timeout time.Duration) (c *connection, err error) {
	if member == nil {
		return nil, errUnknownAddress
	}
	for range maxResetAttempts {
		var conn net.Conn
		if conn, err = t.connectTCP(member.Address, timeout); err == nil {
			c, err = t.establishConnection(conn, member, kind)
		}
		if !isReset(err) {
			break
		}
	}
	return c, err
}

// connectTCP doubles timeout after each attempt that exceeds it, up to dialTimeout.
func (t *Transport) connectTCP(address string, timeout time.Duration) (net.Conn, error) {
	for {
		dialer := net.Dialer{Timeout: timeout}
		conn, err := dialer.DialContext(t.ctx, "tcp", address)
		timeout *= 2
		if !isTimeout(err) || timeout > dialTimeout {
			return conn, err
		}
	}
}

func isTimeout(err error) bool {
	netErr, ok := errors.AsType[net.Error](err)
	return ok && netErr.Timeout()
}

// isReset reports whether err means that the peer closed the connection.
func isReset(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// isRejection reports whether one side of a handshake did not accept the other.
func isRejection(err error) bool {
	return errors.Is(err, errHandshake) && !isReset(err) && !isTimeout(err)
}

func (t *Transport) acceptConnections() {
	for {
		conn, err := t.config.Listener.Accept()
		switch {
		case err == nil:
			t.goroutines.Go(func() { t.runAccepted(conn) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			t.logWarning("cannot accept connection", "error", err)
			time.Sleep(redialInterval)
		}
	}
}

// runAccepted completes the handshake and reads from conn until it ends.
func (t *Transport) runAccepted(conn net.Conn) {
	c, err := t.establishConnection(conn, nil, 0)
	if err != nil {
		if isRejection(err) && !errors.Is(err, errWrongIncarnation) {
			t.logWarning("rejected connection", "address", conn.RemoteAddr().String(), "error", err)
		}
		return
	}
	t.mutex.Lock()
	p := t.ensurePeer(c.remote.ID)
	if p.member == nil {
		p.member = c.remote
	}
	t.registerConnection(p, c)
	t.mutex.Unlock()
	t.serveConnection(p, c)
}
