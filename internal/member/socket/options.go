package socket

import (
	"errors"
	"net"
	"time"
)

// SetRetransmissionTimeout makes the kernel break conn once sent bytes have been
// unacknowledged for timeout. It does nothing unless conn is a TCP connection.
func SetRetransmissionTimeout(conn net.Conn, timeout time.Duration) error {
	return useDescriptor(conn, func(descriptor int) error { return setRetransmissionOption(descriptor, timeout) })
}

// GrowReceiveBuffer lets conn receive a burst of size bytes from its start. With the
// initial buffer, such a burst loses packets, or leaves a window that is smaller than
// the sender's next segment, which then waits 200 ms or more for the probe timer.
// It does nothing unless conn is a TCP connection.
func GrowReceiveBuffer(conn net.Conn, size int) error {
	return useDescriptor(conn, func(descriptor int) error { return growReceiveBuffer(descriptor, size) })
}

// IsReceiving reports whether the kernel has received data on conn within period,
// and has not had to retransmit since the peer last acknowledged data. It is false
// if the kernel does not say, or unless conn is a TCP connection.
func IsReceiving(conn net.Conn, period time.Duration) (isReceiving bool) {
	_ = useDescriptor(conn, func(descriptor int) error { // It fails only if conn is closed.
		isReceiving = hasRecentData(descriptor, period)
		return nil
	})
	return isReceiving
}

func useDescriptor(conn net.Conn, use func(descriptor int) error) error {
	tcpConn, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return err
	}
	var useErr error
	err = raw.Control(func(descriptor uintptr) { useErr = use(int(descriptor)) })
	return errors.Join(err, useErr)
}

// SendStats holds the kernel's counters for the output of a connection.
type SendStats struct {
	// SentPackets, LostPackets and AckedBytes are totals.
	SentPackets, LostPackets uint32
	AckedBytes               uint64
	// UnsentBytes wait in the kernel for the congestion or receive window.
	UnsentBytes int
	RoundTrip   time.Duration
}

// GetSendStats returns zeros if the kernel does not say, or unless conn is an open
// TCP connection.
func GetSendStats(conn net.Conn) (stats SendStats) {
	_ = useDescriptor(conn, func(descriptor int) error { // It fails only if conn is closed.
		stats = readSendStats(descriptor)
		return nil
	})
	return stats
}
