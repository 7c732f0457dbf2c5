package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Members listen below the ephemeral ranges of Linux (from 32768, or 16384 where
// widened) and macOS (from 49152), so no outgoing connection takes the port of a member that is down.
const (
	minPort         = 10000
	maxPort         = 16383
	maxPortAttempts = 1000
)

// PortSet reserves free TCP ports on loopback. It holds the UDP port of the same
// number as a lock: other clusters skip that number even while no member listens
// on it, and the kernel releases it when the launcher exits. The zero value is
// ready to use; it is not safe for concurrent use.
type PortSet struct {
	locks []net.PacketConn
	err   error
}

// ReserveAddress returns a host:port, or "" once Err is not nil.
func (p *PortSet) ReserveAddress() string {
	for attempt := 1; p.err == nil; attempt++ {
		address := formatAddress(minPort + rand.IntN(maxPort-minPort+1))
		err := p.lockAddress(address)
		if err == nil {
			return address
		}
		if attempt == maxPortAttempts {
			p.err = fmt.Errorf("no free port from %d to %d: %w", minPort, maxPort, err)
		}
	}
	return ""
}

func (p *PortSet) lockAddress(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		lock.Close()
		return err
	}
	p.locks = append(p.locks, lock)
	return listener.Close()
}

// Err returns the first failure of ReserveAddress.
func (p *PortSet) Err() error { return p.err }

// ReleaseAll ends all reservations.
func (p *PortSet) ReleaseAll() {
	for _, lock := range p.locks {
		lock.Close()
	}
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
