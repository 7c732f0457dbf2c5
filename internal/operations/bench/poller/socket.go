package poller

import (
	"cmp"
	"io"
	"net"

	"golang.org/x/sys/unix"

	membersocket "github.com/caldera-inference/tandem/internal/member/socket"
)

// errWouldBlock is a temporary net.Error, after which a tls.Conn remains usable.
var errWouldBlock error = unix.EAGAIN

// socket is an ordinary connection until detach, and then read-only and non-blocking.
type socket struct {
	net.Conn
	isDetached bool
	descriptor int
	// isReadable permits one read system call, which saves the second call that
	// would only find the socket empty.
	isReadable bool
}

// detach takes the socket out of the Go runtime's poller, which would otherwise
// wake up for every packet even though no goroutine waits for it.
func (s *socket) detach() error {
	raw, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var duplicateError error
	err = raw.Control(func(original uintptr) {
		s.descriptor, duplicateError = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = cmp.Or(err, duplicateError); err != nil {
		return err
	}
	s.isDetached = true
	return s.Conn.Close()
}

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if !s.isReadable {
		return 0, errWouldBlock
	}
	size, err := membersocket.ReadNonblocking(uintptr(s.descriptor), buffer)
	s.isReadable = false
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return max(size, 0), err
}

func (s *socket) Close() error {
	if s.isDetached {
		return unix.Close(s.descriptor)
	}
	return s.Conn.Close()
}
