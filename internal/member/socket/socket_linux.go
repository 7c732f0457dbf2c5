package socket

import (
	"errors"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// callNonblocking makes a system call that cannot sleep. It bypasses the Go
// scheduler, which would wake its monitor thread. See journal/connections.md.
func callNonblocking[Element any](number, descriptor uintptr, data []Element, flags uintptr) (int, error) {
	size, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// ReadNonblocking reads from a non-blocking socket, without notifying the Go scheduler.
func ReadNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return callNonblocking(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeNonblocking(descriptor uintptr, vectors [][]byte) (int, error) {
	if len(vectors) == 1 { // sendto skips the file layer of writev.
		return callNonblocking(unix.SYS_SENDTO, descriptor, vectors[0], unix.MSG_NOSIGNAL)
	}
	ranges := make([]unix.Iovec, 0, 16)
	for index, vector := range vectors {
		ranges = append(ranges, unix.Iovec{Base: unsafe.SliceData(vector)})
		ranges[index].SetLen(len(vector))
	}
	return callNonblocking(unix.SYS_WRITEV, descriptor, ranges, 0)
}

// minRetransmissionDelay replaces the kernel's 200 ms, with which one lost packet
// can look like a failed peer. It exceeds the 40 ms of a delayed acknowledgement.
const minRetransmissionDelay = 45 * time.Millisecond

func setRetransmissionOption(descriptor int, timeout time.Duration) error {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionDelay.Microseconds())) // Linux 6.15 and later
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// growReceiveBuffer relies on Linux growing the buffer to hold the low-water mark.
// SO_RCVBUF is limited to net.core.rmem_max and would end automatic tuning.
func growReceiveBuffer(descriptor, size int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, size),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1),
	)
}

// hasRecentData requires a count of received bytes, because an emulated kernel
// can leave the fields zero.
func hasRecentData(descriptor int, period time.Duration) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Bytes_received > 0 && info.Retransmits == 0 && time.Duration(info.Last_data_recv)*time.Millisecond < period
}

// readSendStats does not count a retransmission that the peer received twice as a loss.
func readSendStats(descriptor int) SendStats {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return SendStats{}
	}
	return SendStats{
		SentPackets: info.Data_segs_out,
		LostPackets: info.Total_retrans - info.Dsack_dups,
		AckedBytes:  info.Bytes_acked,
		UnsentBytes: int(info.Notsent_bytes),
		RoundTrip:   time.Duration(info.Rtt) * time.Microsecond,
	}
}
