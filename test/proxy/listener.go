package proxy

import (
	"net"
	"sync"
	"time"
)

// etcdCloseDelay is how long after a member's last bytes etcd can learn that the
// connection has ended. It then cancels the requests that it has not proposed yet.
const etcdCloseDelay = 500 * time.Millisecond

// Listener is the proxy of one target address. Its user calls Refuse when the
// target's process ends, because members take a refusal as a sign of a crash.
type Listener struct {
	// Address is where the proxy listens, and Target where it forwards to.
	Address, Target string

	network *Network
	forward func(dialer, target net.Conn)

	// dialers maps each accepted connection to the name of the member that dialed it, or to "".
	dialers sync.Map

	mutex  sync.Mutex
	socket net.Listener // nil while refusing
}

func (n *Network) addListener(address, target string, forward func(dialer, target net.Conn)) *Listener {
	listener := &Listener{Address: address, Target: target, network: n, forward: forward}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners = append(n.listeners, listener)
	return listener
}

// Accept starts to accept connections.
func (l *Listener) Accept() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.socket != nil {
		return nil
	}
	socket, err := net.Listen("tcp", l.Address)
	if err != nil {
		return err
	}
	l.socket = socket
	l.network.goroutines.Go(func() {
		for {
			dialer, err := socket.Accept()
			if err != nil {
				return
			}
			l.network.goroutines.Go(func() { l.serveConnection(dialer) })
		}
	})
	return nil
}

// Refuse refuses further connections. Established ones end with their peers.
func (l *Listener) Refuse() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.socket != nil {
		l.socket.Close()
		l.socket = nil
	}
}

// CloseConnections closes the established connections.
func (l *Listener) CloseConnections() {
	for dialer := range l.dialers.Range {
		dialer.(net.Conn).Close()
	}
}

// CloseConnectionsFrom closes the connections that the named member has established to other members.
func (n *Network) CloseConnectionsFrom(member string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, listener := range n.listeners {
		for dialer, name := range listener.dialers.Range {
			if name == member {
				dialer.(net.Conn).Close()
			}
		}
	}
}

func (l *Listener) serveConnection(dialer net.Conn) {
	l.dialers.Store(dialer, "")
	defer l.dialers.Delete(dialer)
	defer l.network.trackConnection(dialer)()
	target, err := net.Dial("tcp", l.Target)
	if err == nil {
		defer l.network.trackConnection(target)()
		l.forward(dialer, target)
	}
}

// copyRecords writes the results of readRecord to destination until either
// fails, and then passes on the end of the stream. readRecord waits for path.
func (n *Network) copyRecords(path Path, destination net.Conn, readRecord func() ([]byte, error)) {
	for {
		record, err := readRecord()
		if err == nil {
			_, err = destination.Write(record)
		}
		if err != nil {
			break
		}
	}
	n.waitUntilConnected(path)
	_ = destination.(*net.TCPConn).CloseWrite() // Fails only if the connection has ended.
}

// AddEtcdProxy returns a proxy through which the named member reaches the
// coordinator at target.
func (n *Network) AddEtcdProxy(member, address, target string) *Listener {
	copyBytes := func(path Path, source, destination net.Conn) {
		buffer := make([]byte, 32<<10)
		var forwardedAt time.Time
		n.copyRecords(path, destination, func() ([]byte, error) {
			size, err := source.Read(buffer)
			if err != nil && path.To == Etcd {
				time.Sleep(etcdCloseDelay - time.Since(forwardedAt))
			}
			n.interceptPacket(Packet{Path: path, Data: buffer[:size]})
			n.waitUntilConnected(path)
			forwardedAt = time.Now()
			return buffer[:size], err
		})
	}
	return n.addListener(address, target, func(dialer, target net.Conn) {
		var directions sync.WaitGroup
		directions.Go(func() { copyBytes(Path{From: member, To: Etcd}, dialer, target) })
		copyBytes(Path{From: Etcd, To: member}, target, dialer)
		directions.Wait()
	})
}
