package socket

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// ReadNonblocking reads from a non-blocking socket.
func ReadNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return unix.Read(int(descriptor), buffer)
}

func writeNonblocking(descriptor uintptr, vectors [][]byte) (int, error) {
	return unix.Writev(int(descriptor), vectors)
}

func setRetransmissionOption(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(math.Ceil(timeout.Seconds())))
}

// growReceiveBuffer leaves the buffer to automatic tuning.
func growReceiveBuffer(int, int) error { return nil }

// hasRecentData is false, because the kernel does not report the time of a receipt.
func hasRecentData(int, time.Duration) bool { return false }

// readSendStats returns zeros, so no path counts as slow.
func readSendStats(int) SendStats { return SendStats{} }
