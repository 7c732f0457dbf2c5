package socket

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
)

// maxLowWaterMark is well below a receive buffer, so that the sender continues while the reader wakes.
const maxLowWaterMark = 512 << 10

// descriptorReader holds the arguments and results of a BufferedConn's current
// Read. A closure would allocate them on every call.
type descriptorReader struct {
	callback func(descriptor uintptr) bool // readDescriptor

	mutex  sync.Mutex
	buffer []byte
	size   int
	// minSize is the number of bytes for which a reader that finds none waits, if it is positive.
	minSize         int
	hasLowWaterMark bool
	err             error
	// isDraining makes a read fail with EAGAIN instead of waiting. mayHaveMore is set if the last one filled its buffer.
	isDraining, mayHaveMore bool
}

// drainingReader is the result of DrainThrough.
type drainingReader struct {
	layer  io.Reader
	source *descriptorReader
}

// DrainThrough returns a reader of layer, such as a tls.Conn, which must be the only reader of c. Its Read returns
// all input that has arrived and fits, whereas that of a tls.Conn returns one record. layer must be able to continue
// after a temporary error.
func (c *BufferedConn) DrainThrough(layer io.Reader) io.Reader {
	return &drainingReader{layer, &c.reader}
}

func (r *drainingReader) Read(buffer []byte) (int, error) {
	totalSize, err := r.layer.Read(buffer)
	r.source.isDraining = true
	for size := totalSize; err == nil && size > 0 && totalSize < len(buffer); totalSize += size {
		size, err = r.layer.Read(buffer[totalSize:])
	}
	r.source.isDraining = false
	if errors.Is(err, syscall.EAGAIN) {
		err = nil
	}
	return totalSize, err
}

// Read implements net.Conn.
func (c *BufferedConn) Read(buffer []byte) (int, error) { return c.read(buffer, 0) }

// ReadFull is io.ReadFull for a large buffer. It is woken for up to maxLowWaterMark bytes at once, instead of for each packet.
func (c *BufferedConn) ReadFull(buffer []byte) error {
	for len(buffer) > 0 {
		size, err := c.read(buffer, min(len(buffer), maxLowWaterMark))
		if err != nil {
			return err
		}
		buffer = buffer[size:]
	}
	return nil
}

func (c *BufferedConn) read(buffer []byte, minSize int) (int, error) {
	r := &c.reader
	if r.isDraining && !r.mayHaveMore {
		return 0, syscall.EAGAIN
	}
	if c.raw == nil || len(buffer) == 0 {
		return c.Conn.Read(buffer)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.buffer, r.minSize, r.size, r.err = buffer, minSize, 0, nil
	if err := c.raw.Read(r.callback); err != nil {
		r.err = err
	}
	r.buffer, r.mayHaveMore = nil, r.size == len(buffer)
	return r.size, r.err
}

// readDescriptor returns false to wait until the descriptor is readable.
func (r *descriptorReader) readDescriptor(descriptor uintptr) bool {
	switch size, err := ReadNonblocking(descriptor, r.buffer); {
	case errors.Is(err, syscall.EAGAIN) && r.isDraining:
		r.err = err
	case errors.Is(err, syscall.EAGAIN):
		if r.minSize > 0 || r.hasLowWaterMark {
			r.hasLowWaterMark = r.minSize > 0
			// The socket becomes readable at once if it has that many bytes by now. Without the option, the reader wakes more often.
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, max(r.minSize, 1))
		}
		return false
	case errors.Is(err, syscall.EINTR):
		return r.readDescriptor(descriptor)
	case err != nil:
		r.err = os.NewSyscallError("read", err)
	case size == 0:
		r.err = io.EOF
	default:
		r.size = size
	}
	return true
}
