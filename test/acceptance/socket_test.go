package acceptance

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
)

// These are from Linux's sock_diag(7). Package syscall lacks them on other systems.
const (
	familyNetlink    = 16
	netlinkSockDiag  = 4
	sockDiagByFamily = 20
	netlinkRequest   = 1
	// diagInodeOffset is that of inet_diag_msg.idiag_inode in a reply.
	diagInodeOffset = 84
)

// diagRequest is an nlmsghdr and an inet_diag_req_v2.
type diagRequest struct {
	length                uint32
	messageType, flags    uint16
	_                     [2]uint32
	family, protocol      uint8
	_                     [6]byte
	localPort, remotePort [2]byte
	localHost, remoteHost [16]byte
	_                     uint32
	cookie                uint64
}

// findPeerSocket returns the link target in /proc/PID/fd of the other end of a loopback connection. A read of
// /proc/net/tcp would take up to 0.5 s of CPU, for the 50,000 closed connections that other scenarios leave there.
func findPeerSocket(connection net.Conn) (string, error) {
	const noCookie = ^uint64(0)
	local, remote := connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr)
	q := diagRequest{messageType: sockDiagByFamily, flags: netlinkRequest, family: syscall.AF_INET, protocol: syscall.IPPROTO_TCP, cookie: noCookie}
	q.length = uint32(binary.Size(q))
	binary.BigEndian.PutUint16(q.localPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(q.remotePort[:], uint16(remote.Port))
	copy(q.localHost[:], local.IP.To4())
	copy(q.remoteHost[:], remote.IP.To4())

	descriptor, err := syscall.Socket(familyNetlink, syscall.SOCK_DGRAM, netlinkSockDiag)
	if err != nil {
		return "", fmt.Errorf("open a sock_diag socket: %w", err)
	}
	socket := os.NewFile(uintptr(descriptor), "sock_diag")
	defer socket.Close()
	if err := binary.Write(socket, binary.NativeEndian, q); err != nil {
		return "", err
	}
	reply := make([]byte, 1024)
	if _, err := socket.Read(reply); err != nil {
		return "", err
	}
	if binary.NativeEndian.Uint16(reply[4:]) != sockDiagByFamily {
		return "", fmt.Errorf("sock_diag finds no socket from %v to %v", local, remote)
	}
	return fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(reply[diagInodeOffset:])), nil
}

func TestPeerSocketIsFound(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs sock_diag")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	outbound, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	defer outbound.Close()
	inbound, err := listener.Accept()
	requireNoError(t, err)
	defer inbound.Close()
	file, err := outbound.File()
	requireNoError(t, err)
	defer file.Close()
	expected, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	requireNoError(t, err)
	actual, err := findPeerSocket(inbound)
	requireNoError(t, err)
	expectEqual(t, "socket of the dialer", actual, expected)
}
