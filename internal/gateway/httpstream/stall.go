package httpstream

import (
	"errors"
	"net"
	"os"
	"time"
)

const (
	// stallTimeout drops a client that has taken no byte of pending output for this long.
	stallTimeout = time.Minute
	// stallCheckInterval is its resolution. The kernel wakes a blocked writer only once much of
	// the send buffer is free, so smaller progress shows only in a repeated write.
	stallCheckInterval = time.Second
)

// stallTimeoutConn closes its connection when a Write makes no progress for stallTimeout.
type stallTimeoutConn struct{ net.Conn }

func (c stallTimeoutConn) Write(data []byte) (writtenSize int, err error) {
	for progressTime := time.Now(); time.Since(progressTime) < stallTimeout; {
		if err := c.SetWriteDeadline(time.Now().Add(stallCheckInterval)); err != nil {
			return writtenSize, err
		}
		var size int
		size, err = c.Conn.Write(data[writtenSize:])
		writtenSize += size
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			_ = c.SetWriteDeadline(time.Time{}) // It fails only if the connection is closed.
			return writtenSize, err
		}
		if size > 0 {
			progressTime = time.Now()
		}
	}
	c.Close()
	return writtenSize, err
}
