package handover

import (
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func formatSocketPath(clientAddress string) string {
	return filepath.Join(os.TempDir(), "tandem-gateway-"+clientAddress)
}

// listenOnPath replaces any file at path. The caller has bound the TCP port that
// path is named after, so no running gateway owns that file.
func listenOnPath(path string) (net.Listener, error) {
	os.Remove(path)
	socket, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	socket.SetUnlinkOnClose(false) // A successor inherits the socket.
	return socket, nil
}

func getPeerUserID(descriptor int) (int, error) {
	credentials, err := unix.GetsockoptXucred(descriptor, unix.SOL_LOCAL, unix.LOCAL_PEERCRED)
	if err != nil {
		return 0, err
	}
	return int(credentials.Uid), nil
}
