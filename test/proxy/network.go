// Package proxy forwards the TCP connections between the members of a cluster.
// It records their messages, and injects network faults without root.
//
// A partition stalls bytes and never drops or reorders them, so after it has
// healed, members receive arbitrarily old messages on connections that are intact.
package proxy

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/test/history"
)

const (
	// Any matches every member in a Path.
	Any = ""
	// Etcd names all coordinators in a Path.
	Etcd = "etcd"
)

// Path selects the traffic in one direction between two named members.
type Path struct {
	From, To string
	// BlocksOnly exempts control connections, and so heartbeats.
	BlocksOnly bool
}

// includesPath reports whether p selects the connection direction actual, whose
// BlocksOnly tells whether it is a block connection.
func (p Path) includesPath(actual Path) bool {
	return (p.From == Any || p.From == actual.From) && (p.To == Any || p.To == actual.To) && (!p.BlocksOnly || actual.BlocksOnly)
}

// BlockID selects a block of a session, as the member named From sends it.
type BlockID struct {
	From, SessionID string
	Index           uint32
}

// Packet is a unit of traffic that has not been forwarded yet.
type Packet struct {
	Path
	// Message is set on a control connection and Block on a block connection.
	Message *history.Message
	Block   *history.Block
	// Data is the content of Block, which an Interceptor may change, or else the
	// bytes of one read from a connection to etcd.
	Data []byte
}

// Interceptor sees each packet before its receiver does, so a fault that it injects
// precedes the packet's arrival. Calls do not overlap. It returns true to be removed.
type Interceptor func(Packet) bool

// Network is the set of one cluster's proxies. It is safe for concurrent use.
type Network struct {
	recorder   *history.Recorder
	blockSize  int
	blockDelay atomic.Int64
	// withheldBlocks is a set of BlockID.
	withheldBlocks sync.Map

	mutex       sync.Mutex
	healed      sync.Cond
	cutPaths    []Path
	listeners   []*Listener
	connections map[net.Conn]bool // nil after Close
	err         error
	goroutines  sync.WaitGroup

	interceptorMutex sync.Mutex
	interceptor      Interceptor
}

// NewNetwork returns a Network without proxies, for nodes that have blockSize.
func NewNetwork(recorder *history.Recorder, blockSize int) *Network {
	n := &Network{recorder: recorder, blockSize: blockSize, connections: map[net.Conn]bool{}}
	n.healed.L = &n.mutex
	return n
}

// Cut stalls paths until Heal.
func (n *Network) Cut(paths ...Path) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cutPaths = append(n.cutPaths, paths...)
}

// SetBlockDelay makes each block occupy its connection for delay.
func (n *Network) SetBlockDelay(delay time.Duration) { n.blockDelay.Store(int64(delay)) }

// WithholdBlock forwards only the header of the block id until release is called. Unlike a
// partition, that leaves the connection healthy.
func (n *Network) WithholdBlock(id BlockID) (release func()) {
	n.withheldBlocks.Store(id, true)
	return func() { n.withheldBlocks.Delete(id) }
}

// Heal resumes all paths.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cutPaths = nil
	n.healed.Broadcast()
}

func (n *Network) waitUntilConnected(actual Path) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for slices.ContainsFunc(n.cutPaths, func(path Path) bool { return path.includesPath(actual) }) {
		n.healed.Wait()
	}
}

// SetInterceptor replaces the Interceptor; nil removes it.
func (n *Network) SetInterceptor(interceptor Interceptor) {
	n.interceptorMutex.Lock()
	defer n.interceptorMutex.Unlock()
	n.interceptor = interceptor
}

func (n *Network) interceptPacket(packet Packet) {
	n.interceptorMutex.Lock()
	defer n.interceptorMutex.Unlock()
	if n.interceptor != nil && n.interceptor(packet) {
		n.interceptor = nil
	}
}

// Err returns the first malformed frame's error.
func (n *Network) Err() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.err
}

func (n *Network) setError(err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.err == nil {
		n.err = err
	}
}

// trackConnection arranges for Close to close connection, and returns a function
// that closes it earlier.
func (n *Network) trackConnection(connection net.Conn) (closeConnection func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.connections == nil {
		connection.Close()
	} else {
		n.connections[connection] = true
	}
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, connection)
		connection.Close()
	}
}

// Close ends all proxies and waits for their goroutines.
func (n *Network) Close() {
	n.mutex.Lock()
	for _, listener := range n.listeners {
		listener.Refuse()
	}
	for connection := range n.connections {
		connection.Close()
	}
	n.connections = nil
	n.mutex.Unlock()
	n.Heal()
	n.goroutines.Wait()
}
