package address

import (
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	// bindTimeout covers the exit of a killed process, whose sockets the kernel
	// closes only after it has freed the process's memory.
	bindTimeout       = 3 * time.Second
	bindRetryInterval = 10 * time.Millisecond
)

// Listen listens for TCP connections on hostPort. If that is in use it retries for
// bindTimeout, so that a member can be restarted directly after SIGKILL.
func Listen(hostPort string) (net.Listener, error) {
	for deadline := time.Now().Add(bindTimeout); ; time.Sleep(bindRetryInterval) {
		listener, err := net.Listen("tcp", hostPort)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return listener, err
		}
	}
}
