package handover

import (
	"net"

	"golang.org/x/sys/unix"
)

// formatSocketPath returns an abstract name. Like a TCP port, it belongs to the
// network namespace and ends with its last descriptor.
func formatSocketPath(clientAddress string) string { return "@tandem-gateway-" + clientAddress }

func listenOnPath(path string) (net.Listener, error) { return net.Listen("unix", path) }

func getPeerUserID(descriptor int) (int, error) {
	credentials, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, err
	}
	return int(credentials.Uid), nil
}
