package transport

import (
	"context"
	"crypto/fips140"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/internal/member/socket"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	handshakeTimeout = 3 * time.Second
	// retransmissionTimeout breaks a connection during a partition. TCP doubles
	// its retransmission interval, so the connection would otherwise stay silent
	// long after the partition has healed.
	retransmissionTimeout = 2500 * time.Millisecond
	// burstSize exceeds the blocks that one step, and the logs that one failover,
	// normally sends to one peer.
	burstSize = 3 << 20

	// A hello starts with helloMagic, then the protocol version, the size of the
	// body and its checksum, 4 bytes each. This prefix never changes.
	helloMagic      = "TNDM"
	helloPrefixSize = 16
	maxHelloSize    = 64 << 10
)

var (
	errHandshake        = errors.New("handshake")
	errWrongIncarnation = errors.New("another incarnation listens at the peer's address")
)

// hello is the message with which each side starts a connection.
type hello struct {
	From wire.Member   `cbor:"1,keyasint"`
	To   wire.MemberID `cbor:"2,keyasint"`
	Kind channelKind   `cbor:"3,keyasint"`
	// SealsBlocks offers sealed messages on a block connection with TLS, or accepts them.
	SealsBlocks bool `cbor:"520,keyasint,omitempty"`
}

func writeHello(writer io.Writer, message hello) error {
	body, err := cbor.Marshal(message)
	if err != nil {
		return err
	}
	encoded := []byte(helloMagic)
	for _, field := range [...]uint32{wire.MaxProtocolVersion, uint32(len(body)), crc32.Checksum(body, castagnoli)} {
		encoded = binary.LittleEndian.AppendUint32(encoded, field)
	}
	_, err = writer.Write(append(encoded, body...))
	return err
}

// readHello reads no byte beyond the hello.
func readHello(reader io.Reader) (hello, error) {
	var prefix [helloPrefixSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return hello{}, err
	}
	version, size := binary.LittleEndian.Uint32(prefix[4:]), binary.LittleEndian.Uint32(prefix[8:])
	switch {
	case string(prefix[:len(helloMagic)]) != helloMagic:
		return hello{}, errors.New("peer is not a Tandem member, or only one side uses TLS")
	case version < wire.MinProtocolVersion:
		return hello{}, fmt.Errorf("peer has protocol version %d, this member needs at least %d; %s", version, wire.MinProtocolVersion, wire.UpgradeAdvice)
	case size > maxHelloSize:
		return hello{}, fmt.Errorf("hello of %d bytes exceeds %d: %w", size, maxHelloSize, wire.ErrMalformed)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(reader, body); err != nil {
		return hello{}, err
	}
	var message hello
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(prefix[12:]) ||
		cbor.Unmarshal(body, &message) != nil || message.From.ID == 0 || message.Kind >= channelCount {
		return hello{}, fmt.Errorf("hello: %w", wire.ErrMalformed)
	}
	return message, nil
}

// replaceableConn lets the layer under TLS be replaced after the handshake.
type replaceableConn struct{ net.Conn }

// establishConnection runs the handshake on conn, which it closes on failure.
// dialed and kind apply to the dialer; the acceptor passes a nil member.
func (t *Transport) establishConnection(conn net.Conn, dialed *wire.Member, kind channelKind) (*connection, error) {
	stopInterrupt := context.AfterFunc(t.ctx, func() { _ = conn.Close() })
	defer stopInterrupt()

	base := &replaceableConn{conn}
	c := &connection{kind: kind, remote: dialed, tcp: conn, stream: conn}
	exchangeHellos, wrapTLS, tlsConfig := t.sendHello, tls.Client, t.config.ClientTLS
	if dialed == nil {
		exchangeHellos, wrapTLS, tlsConfig = t.answerHello, tls.Server, t.config.ServerTLS
	}
	if tlsConfig != nil {
		c.stream = wrapTLS(base, tlsConfig)
	}
	err := errors.Join(conn.SetDeadline(time.Now().Add(handshakeTimeout)), exchangeHellos(c))
	var outputSeals *sealSequence
	if err == nil && c.isSealed {
		var inputError error
		c.inputSeals, inputError = newSealSequence(c.stream.(*tls.Conn), dialed == nil, t.config.Store.GetBlockSize())
		outputSeals, err = newSealSequence(c.stream.(*tls.Conn), dialed != nil, t.config.Store.GetBlockSize())
		err = errors.Join(err, inputError)
	}
	if err == nil {
		err = errors.Join(
			conn.SetDeadline(time.Time{}),
			socket.SetRetransmissionTimeout(conn, retransmissionTimeout),
			socket.GrowReceiveBuffer(conn, burstSize),
		)
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("%w: %w", errHandshake, err)
	}

	c.established = time.Now()
	buffered := socket.NewBufferedConn(conn)
	if base.Conn = buffered; tlsConfig == nil {
		c.stream = buffered
	}
	if c.kind == controlChannel {
		c.frames = &frameWriter{stream: c.stream, socket: buffered}
		return c, nil
	}
	c.blocks = &blockWriter{store: t.config.Store, socket: buffered, seals: outputSeals}
	if c.isSealed {
		c.stream = buffered
	} else if tlsConfig != nil {
		c.blocks.tlsStream = c.stream
	}
	return c, nil
}

// canSeal reports whether this member would seal the messages of c, whose kind is kind.
func (c *connection) canSeal(kind channelKind) bool {
	return kind == blockChannel && c.stream != c.tcp && !fips140.Enabled()
}

// getConfirmationStream returns the stream of the handshake's final byte. On a sealed connection
// it bypasses TLS, which could otherwise read ahead into the first message.
func (c *connection) getConfirmationStream() net.Conn {
	if c.isSealed {
		return c.tcp
	}
	return c.stream
}

// sendHello is the dialer's half of the handshake. Its final byte confirms that
// it still uses the connection: a member that wakes from a freeze finds
// abandoned connections in its listen queue, which must not replace a live one.
func (t *Transport) sendHello(c *connection) error {
	c.dialer = t.config.Self.ID
	if err := writeHello(c.stream, hello{From: t.config.Self, To: c.remote.ID, Kind: c.kind, SealsBlocks: c.canSeal(c.kind)}); err != nil {
		return err
	}
	reply, err := readHello(c.stream)
	if err != nil {
		return err
	}
	if reply.From.ID != c.remote.ID {
		return errWrongIncarnation
	}
	c.isSealed = reply.SealsBlocks && c.canSeal(c.kind)
	_, err = c.getConfirmationStream().Write([]byte{0})
	return err
}

// answerHello is the acceptor's half of the handshake. It replies to an invalid
// hello too, so that the dialer learns this member's version and incarnation.
func (t *Transport) answerHello(c *connection) error {
	request, readErr := readHello(c.stream)
	c.isSealed = request.SealsBlocks && c.canSeal(request.Kind)
	writeErr := writeHello(c.stream, hello{From: wire.Member{ID: t.config.Self.ID}, SealsBlocks: c.isSealed})
	switch {
	case readErr != nil:
		return readErr
	case writeErr != nil:
		return writeErr
	case request.To != t.config.Self.ID:
		return errWrongIncarnation
	case request.Kind == blockChannel && !t.canExchangeBlocks(&request.From):
		return fmt.Errorf("block connection from %q has fingerprint %q, expected %q",
			request.From.Name, request.From.Fingerprint, t.config.Self.Fingerprint)
	}
	c.kind, c.remote, c.dialer = request.Kind, &request.From, request.From.ID
	_, err := io.ReadFull(c.getConfirmationStream(), make([]byte, 1))
	return err
}
