//go:build !linux && !darwin

package client

// readSendQueueSize returns 0, because the kernel does not report that size.
func readSendQueueSize(int) int { return 0 }
