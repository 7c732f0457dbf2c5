package httpstream

import (
	"bytes"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/internal/member/socket"
)

// sendBufferSize bounds the kernel memory that a slow client can occupy.
const sendBufferSize = 64 << 10

// acceptBatchSize connections are accepted before the goroutines that are runnable get a turn. In a gateway that
// lacks CPU, a burst of requests then waits in the kernel's queue, and not in front of the streams' frames.
const acceptBatchSize = 4

// One part in reserveDivisor of the process's file descriptors, and at least minReservedDescriptors, are kept from clients.
// The connections to members, the admin listener, the store and the key file need them.
const reserveDivisor, minReservedDescriptors = 8, 64

// fullListenerInterval is the period at which a listener at its limit looks for a free descriptor.
const fullListenerInterval = 10 * time.Millisecond

// GetConnectionLimit returns how many connections of clients a Server keeps open at once. Further ones wait in the kernel.
func GetConnectionLimit() int64 {
	var descriptors syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // It fails only for invalid arguments.
	count := int64(min(descriptors.Cur, math.MaxInt32))
	return max(count-max(count/reserveDivisor, minReservedDescriptors), count/2)
}

// listener yields new connections and those that streams have returned.
type listener struct {
	net.Listener
	tlsConfig *tls.Config
	results   chan acceptResult
	closed    chan struct{}
	closeOnce sync.Once
	// openCount counts the accepted connections that have not been closed, of at most maxOpenCount.
	openCount    atomic.Int64
	maxOpenCount int64
}

type acceptResult struct {
	conn net.Conn
	err  error
}

func newListener(inner net.Listener, tlsConfig *tls.Config) *listener {
	if tlsConfig != nil {
		// An HTTP/2 connection cannot be hijacked.
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"http/1.1"}
	}
	return &listener{Listener: inner, tlsConfig: tlsConfig, results: make(chan acceptResult), closed: make(chan struct{}), maxOpenCount: GetConnectionLimit()}
}

// acceptConnections passes errors on too: net/http backs off after a temporary
// one, and closes the listener after any other. It calls freeDescriptors when the
// clients have used their part of the descriptors, or the process has none left.
func (l *listener) acceptConnections(freeDescriptors func()) {
	for count := 1; ; count++ {
		if count%acceptBatchSize == 0 {
			runtime.Gosched()
		}
		for l.openCount.Load() >= l.maxOpenCount {
			freeDescriptors()
			select {
			case <-time.After(fullListenerInterval):
			case <-l.closed:
				return
			}
		}
		conn, err := l.Listener.Accept()
		if err == nil {
			conn = l.wrapConnection(conn)
		} else if errors.Is(err, syscall.EMFILE) {
			freeDescriptors()
		}
		if !l.deliverResult(acceptResult{conn, err}) {
			return
		}
	}
}

func (l *listener) wrapConnection(conn net.Conn) net.Conn {
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		_ = tcpConn.SetWriteBuffer(sendBufferSize) // The first read reports a broken connection.
	}
	l.openCount.Add(1)
	client := &clientSocket{Conn: conn, buffered: socket.NewBufferedConn(conn), openCount: &l.openCount}
	client.buffered.Conn = stallTimeoutConn{conn}
	if l.tlsConfig != nil {
		return tls.Server(client, l.tlsConfig)
	}
	return client
}

// deliverResult passes result to Accept. If the listener is closed, it closes
// the connection and returns false.
func (l *listener) deliverResult(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.closed:
		if result.err == nil {
			result.conn.Close()
		}
		return false
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.conn, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// clientSocket is the layer of a connection below TLS. While a Stream owns it,
// Write does not block. Otherwise Write blocks until the client stalls, which
// gives net/http backpressure.
type clientSocket struct {
	net.Conn
	buffered  *socket.BufferedConn
	streaming atomic.Bool
	isClosed  atomic.Bool
	// openCount is that of the listener.
	openCount *atomic.Int64
}

func (c *clientSocket) Close() error {
	err := c.Conn.Close()
	if !c.isClosed.Swap(true) {
		c.openCount.Add(-1)
	}
	return err
}

// Read does not wake the runtime's monitor thread, unlike that of c.Conn.
func (c *clientSocket) Read(buffer []byte) (int, error) { return c.buffered.Read(buffer) }

func (c *clientSocket) Write(data []byte) (int, error) {
	if c.streaming.Load() {
		return c.buffered.Write(data)
	}
	return stallTimeoutConn{c.Conn}.Write(data)
}

// setResetOnClose selects whether closing the socket, also by the death of this
// process, resets the connection instead of ending it in order.
func (c *clientSocket) setResetOnClose(reset bool) {
	lingerSeconds := -1
	if reset {
		lingerSeconds = 0
	}
	if tcpConn, isTCP := c.Conn.(*net.TCPConn); isTCP {
		_ = tcpConn.SetLinger(lingerSeconds) // Fails only if the connection is broken already.
	}
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *clientSocket) CloseWrite() error { return closeWrite(c.Conn) }

// hijackedConn is a connection that has carried a Stream.
type hijackedConn struct {
	net.Conn // a *tls.Conn, or socket itself
	socket   *clientSocket
	// unread holds bytes of the next request that were already received.
	unread []byte
}

// adoptConnection wraps the result of a hijack, unless it is wrapped already.
// buffered holds the bytes that net/http had read beyond the request.
func adoptConnection(conn net.Conn, buffered []byte) *hijackedConn {
	hijacked, isReused := conn.(*hijackedConn)
	if !isReused {
		hijacked = &hijackedConn{Conn: conn}
		if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
			conn = tlsConn.NetConn()
		}
		hijacked.socket = conn.(*clientSocket)
	}
	// Some clients send an empty line after a request's body.
	hijacked.unread = bytes.TrimLeft(slices.Concat(buffered, hijacked.unread), "\r\n")
	return hijacked
}

func (c *hijackedConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// CloseWrite is like clientSocket.CloseWrite.
func (c *hijackedConn) CloseWrite() error { return closeWrite(c.Conn) }

func closeWrite(conn net.Conn) error {
	if halfCloser, supported := conn.(interface{ CloseWrite() error }); supported {
		return halfCloser.CloseWrite()
	}
	return nil
}
