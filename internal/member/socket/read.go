package socket

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
)

// descriptorReader holds the arguments and results of a BufferedConn's current
// Read. A closure would allocate them on every call.
type descriptorReader struct {
	callback func(descriptor uintptr) bool // readDescriptor

	mutex  sync.Mutex
	buffer []byte
	size   int
	err    error
}

// Read implements net.Conn.
func (c *BufferedConn) Read(buffer []byte) (int, error) {
	if c.raw == nil || len(buffer) == 0 {
		return c.Conn.Read(buffer)
	}
	r := &c.reader
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.buffer, r.size, r.err = buffer, 0, nil
	if err := c.raw.Read(r.callback); err != nil {
		r.err = err
	}
	r.buffer = nil
	return r.size, r.err
}

// readDescriptor returns false to wait until the descriptor is readable.
func (r *descriptorReader) readDescriptor(descriptor uintptr) bool {
	switch size, err := ReadNonblocking(descriptor, r.buffer); {
	case errors.Is(err, syscall.EAGAIN):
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
