package remote

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/engine/queue"
)

const (
	maxMessageSize = 256 << 20
	bufferSize     = 64 << 10
	// silenceIntervals is the number of read deadlines in one heartbeat timeout. A pause
	// of the reading process expires only one, so it does not look like the peer's.
	silenceIntervals = 5
)

// decodeMode leaves invalid UTF-8 to the node, which fails only that sequence.
var decodeMode, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // The options are valid.

// connection frames messages on a socket. One goroutine may receive, and any may send.
type connection struct {
	socket net.Conn
	// heartbeatTimeout is the longest silence that receiveMessage accepts; 0 is no limit.
	heartbeatTimeout time.Duration
	reader           *bufio.Reader
	body             []byte
	outgoing         *queue.Queue[*message]
	failures         chan error
}

// newConnection takes over file, which is a stream socket.
func newConnection(file *os.File) (*connection, error) {
	defer file.Close()
	socket, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	c := &connection{socket: socket, outgoing: queue.New[*message](), failures: make(chan error, 1)}
	c.reader = bufio.NewReaderSize(c, bufferSize)
	return c, nil
}

// Read reads from the socket, within the heartbeat timeout.
func (c *connection) Read(buffer []byte) (int, error) {
	for range silenceIntervals {
		if c.heartbeatTimeout > 0 {
			_ = c.socket.SetReadDeadline(time.Now().Add(c.heartbeatTimeout / silenceIntervals)) // Read reports a closed socket.
		}
		count, err := c.socket.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
	return 0, fmt.Errorf("no heartbeat for %v", c.heartbeatTimeout)
}

func (c *connection) receiveMessage() (*message, error) {
	var size uint32
	if err := binary.Read(c.reader, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if size > maxMessageSize {
		return nil, fmt.Errorf("message of %d bytes exceeds %d", size, maxMessageSize)
	}
	c.body = slices.Grow(c.body[:0], int(size))[:size]
	if _, err := io.ReadFull(c.reader, c.body); err != nil {
		return nil, err
	}
	m := &message{}
	return m, decodeMode.Unmarshal(c.body, m)
}

// hasBufferedInput reports whether more than the received messages has been read.
func (c *connection) hasBufferedInput() bool { return c.reader.Buffered() > 0 }

// sendMessages queues messages for runWriter, and retains them. It does not block.
func (c *connection) sendMessages(messages ...*message) { c.outgoing.Push(messages...) }

// failWriter makes runWriter return err. It does not block.
func (c *connection) failWriter(err error) {
	select {
	case c.failures <- err:
	default: // An earlier failure is pending.
	}
}

// runWriter writes the queued messages until it fails or ctx ends. The end of ctx
// closes the socket.
func (c *connection) runWriter(ctx context.Context) error {
	context.AfterFunc(ctx, func() { c.socket.Close() })
	writer := bufio.NewWriterSize(c.socket, bufferSize)
	var messages []*message
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-c.failures:
			return err
		case <-c.outgoing.Ready():
			messages = c.outgoing.PopAll(messages)
		}
		for _, m := range messages {
			body, err := cbor.Marshal(m)
			if err != nil {
				return err
			}
			// Flush returns the error of an earlier write.
			_, _ = writer.Write(binary.LittleEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(body))))
			_, _ = writer.Write(body)
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}

// isDisconnect reports whether err means that the peer has closed the socket.
func isDisconnect(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
