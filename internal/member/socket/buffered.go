// Package socket provides TCP connections that can be written while a state
// machine's lock is held.
package socket

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// lingerTimeout is how long a closed connection keeps sending buffered bytes.
const lingerTimeout = 5 * time.Second

// BufferedConn is a net.Conn whose Write never blocks. A Write is normally one
// system call on the caller's goroutine. What the kernel does not accept is
// buffered and sent by a goroutine that exists only until the buffer is empty.
//
// The buffer has no limit; the caller bounds it with GetBufferedSize. A
// tls.Conn on top of a BufferedConn does not block in Write either, once its
// handshake is complete. All methods are safe for concurrent use.
type BufferedConn struct {
	net.Conn

	mutex        sync.Mutex
	vectors      [][]byte // the argument of writeDescriptor
	writtenSize  int      // its result
	queued       []byte   // bytes that flushBuffer has not taken yet
	bufferedSize int      // positive exactly while flushBuffer runs
	onDrained    func()
	closed       bool
	err          error // the first write error

	raw syscall.RawConn // nil if Conn has no file descriptor
	// writeCallback is writeDescriptor, bound once so that Write does not allocate.
	writeCallback func(descriptor uintptr)
	reader        descriptorReader
}

// NewBufferedConn takes ownership of conn.
func NewBufferedConn(conn net.Conn) *BufferedConn {
	c := &BufferedConn{Conn: conn}
	c.writeCallback = c.writeDescriptor
	c.reader.callback = c.reader.readDescriptor
	if source, ok := conn.(syscall.Conn); ok {
		c.raw, c.err = source.SyscallConn()
	}
	return c
}

// Write sends or buffers all of data, which it does not retain. It fails once
// the connection is closed or an earlier write has failed.
func (c *BufferedConn) Write(data []byte) (int, error) {
	if err := c.WriteVectors(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteVectors is Write for the concatenation of at most 1,024 vectors.
func (c *BufferedConn) WriteVectors(vectors ...[]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.writtenSize = 0
	if c.err == nil && c.bufferedSize == 0 && c.raw != nil {
		c.vectors = append(c.vectors[:0], vectors...)
		if err := c.raw.Control(c.writeCallback); err != nil {
			c.err = err
		}
		clear(c.vectors)
	}
	if c.err != nil {
		return c.err
	}
	for _, vector := range vectors {
		skippedSize := min(c.writtenSize, len(vector))
		c.writtenSize -= skippedSize
		if remainder := vector[skippedSize:]; len(remainder) > 0 {
			if c.bufferedSize == 0 {
				go c.flushBuffer()
			}
			c.queued = append(c.queued, remainder...)
			c.bufferedSize += len(remainder)
		}
	}
	return nil
}

// writeDescriptor never waits, so it needs none of the preparations of syscall.RawConn.Write.
func (c *BufferedConn) writeDescriptor(descriptor uintptr) {
	size, err := writeNonblocking(descriptor, c.vectors)
	if err == nil {
		c.writtenSize = size
	} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
		c.err = os.NewSyscallError("write", err)
	}
}

func (c *BufferedConn) flushBuffer() {
	c.mutex.Lock()
	for c.bufferedSize > 0 {
		data := c.queued
		c.queued = nil
		c.mutex.Unlock()
		_, err := c.Conn.Write(data)
		c.mutex.Lock()
		c.bufferedSize -= len(data)
		if err != nil {
			c.err, c.queued, c.bufferedSize = err, nil, 0
		}
	}
	onDrained, closed := c.onDrained, c.closed
	c.onDrained = nil
	c.mutex.Unlock()
	if closed {
		_ = c.Conn.Close() // Close has already returned.
	}
	if onDrained != nil {
		onDrained()
	}
}

// GetBufferedSize returns the number of written bytes that are held in memory
// because the kernel has not accepted all of them.
func (c *BufferedConn) GetBufferedSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.bufferedSize
}

// NotifyWhenDrained arranges one call of onDrained, on another goroutine, when
// the buffer has been sent or the connection has failed. It replaces a pending
// callback. If nothing is buffered, it returns false and arranges no call.
func (c *BufferedConn) NotifyWhenDrained(onDrained func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bufferedSize == 0 {
		return false
	}
	c.onDrained = onDrained
	return true
}

// WaitUntilDrained blocks until the buffer has been sent or the connection has
// failed. It replaces a pending callback of NotifyWhenDrained.
func (c *BufferedConn) WaitUntilDrained() {
	drained := make(chan struct{})
	if c.NotifyWhenDrained(func() { close(drained) }) {
		<-drained
	}
}

// SetDeadline sets only the read deadline, because Write does not block.
func (c *BufferedConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

// SetWriteDeadline does nothing, because Write does not block.
func (c *BufferedConn) SetWriteDeadline(time.Time) error { return nil }

// Close interrupts Read and returns at once. Buffered bytes are still sent, for
// at most 5 seconds.
func (c *BufferedConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	if c.bufferedSize == 0 {
		return c.Conn.Close()
	}
	now := time.Now()
	if err := c.Conn.SetWriteDeadline(now.Add(lingerTimeout)); err != nil {
		return err
	}
	return c.SetReadDeadline(now)
}

// Abort closes the connection at once and discards the buffered bytes.
func (c *BufferedConn) Abort() {
	_ = c.Conn.Close() // It fails only if the connection is already closed.
}
