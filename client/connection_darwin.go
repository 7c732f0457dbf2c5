package client

import "golang.org/x/sys/unix"

func readSendQueueSize(descriptor int) int {
	size, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE) // The size is 0 after an error.
	return size
}
