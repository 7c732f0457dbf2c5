package handover

import (
	"errors"
	"net"
	"sync"
)

// listener is a net.Listener whose Accept waits while another process serves its socket.
type listener struct {
	mutex       sync.Mutex
	changed     sync.Cond
	socket      net.Listener
	isAccepting bool
	isClosed    bool
}

func newListener(socket net.Listener, isAccepting bool) *listener {
	l := &listener{socket: socket, isAccepting: isAccepting}
	l.changed.L = &l.mutex
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	for l.waitUntilAccepting() {
		conn, err := l.getSocket().Accept()
		if !errors.Is(err, net.ErrClosed) {
			return conn, err
		}
	}
	return nil, net.ErrClosed
}

func (l *listener) Addr() net.Addr { return l.getSocket().Addr() }

func (l *listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.changed.Broadcast()
	return l.socket.Close()
}

// waitUntilAccepting returns false if the listener is closed.
func (l *listener) waitUntilAccepting() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.isAccepting && !l.isClosed {
		l.changed.Wait()
	}
	return !l.isClosed
}

func (l *listener) getSocket() net.Listener {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.socket
}

func (l *listener) startAccepting() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isAccepting = true
	l.changed.Broadcast()
}

// releaseSocket closes this process's descriptor. The connections that wait in the
// socket's queue remain for the successor.
func (l *listener) releaseSocket() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isAccepting = false
	l.socket.Close()
}

// listenOnFreePort continues after releaseSocket on another port of the same host.
func (l *listener) listenOnFreePort() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil
	}
	local := *l.socket.Addr().(*net.TCPAddr)
	local.Port = 0
	socket, err := net.ListenTCP("tcp", &local)
	if err != nil {
		return err
	}
	l.socket = socket
	l.isAccepting = true
	l.changed.Broadcast()
	return nil
}
