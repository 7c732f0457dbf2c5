package client

import "golang.org/x/sys/unix"

func readSendQueueSize(descriptor int) int {
	size, _ := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) // The size is 0 after an error.
	return size
}
