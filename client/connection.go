package client

import (
	"crypto/tls"
	"net"
	"reflect"
	"sync"
	"syscall"
	"time"
)

// connectionTable holds the connections that a Client's requests use. With HTTP/2, several share one.
type connectionTable struct {
	mutex  sync.Mutex
	byConn map[net.Conn]*connection
}

type connection struct {
	// conn is the layer below TLS.
	conn net.Conn
	// The table's mutex guards userCount.
	userCount int

	mutex      sync.Mutex
	receivedAt time.Time
}

func (t *connectionTable) addUser(conn net.Conn) *connection {
	if encrypted, isTLS := conn.(*tls.Conn); isTLS {
		conn = encrypted.NetConn()
	}
	if !reflect.ValueOf(conn).Comparable() { // A custom dialer may return any type.
		conn = &struct{ net.Conn }{conn}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byConn[conn] == nil {
		t.byConn[conn] = &connection{conn: conn}
	}
	t.byConn[conn].userCount++
	return t.byConn[conn]
}

// removeUser reverts the addUser that returned used, which may be nil.
func (t *connectionTable) removeUser(used *connection) {
	if used == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if used.userCount--; used.userCount == 0 {
		delete(t.byConn, used.conn)
	}
}

func (c *connection) recordReceipt() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.receivedAt = time.Now()
}

// closeIfSilent closes the connection unless a request has received something within timeout.
func (c *connection) closeIfSilent(timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.receivedAt) >= timeout {
		_ = c.conn.Close() // It fails only if the connection is already closed.
	}
}

// getUnsentSize returns the written bytes that the peer has not acknowledged, or 0 if that is unknown.
func (c *connection) getUnsentSize() (size int64) {
	if socket, isSocket := c.conn.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { size = int64(readSendQueueSize(int(descriptor))) }) // It fails only if the connection is closed.
		}
	}
	return size
}
