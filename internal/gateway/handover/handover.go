// Package handover passes a gateway's listening sockets to its successor on the
// same machine, so that a restart refuses no connection and ends no stream.
//
// A gateway listens on a Unix socket that is named after its address for clients.
// A successor sends its Identity there and receives the sockets. Once it is ready
// it sends one byte, and from then on it alone accepts connections. A successor
// that fails earlier changes nothing. journal/gateway-restart.md has the
// alternatives.
package handover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/caldera-inference/tandem/internal/member/address"
)

const (
	// exchangeTimeout limits the wait for an Identity or an offer.
	exchangeTimeout = 3 * time.Second
	// startupTimeout is how long connections wait for a successor that is not ready,
	// if its predecessor has exited.
	startupTimeout = 3 * time.Second
	pollInterval   = 10 * time.Millisecond
)

// Identity describes a gateway.
type Identity struct {
	// Name is the value of --name, which may be empty.
	Name          string   `json:"name"`
	EtcdEndpoints []string `json:"etcd_endpoints"`
}

// checkSuccessor returns the reason why successor may not replace gateway, which i describes, or "".
func (i Identity) checkSuccessor(successor Identity, gateway Gateway) string {
	endpoints := slices.Concat(i.EtcdEndpoints, gateway.ListCellEndpoints())
	isShared := func(endpoint string) bool { return slices.Contains(endpoints, endpoint) }
	if !slices.ContainsFunc(successor.EtcdEndpoints, isShared) {
		return "it belongs to a cluster with other --etcd-endpoints"
	}
	if !gateway.IsDraining() && (i.Name == "" || i.Name != successor.Name) {
		return "to replace it, give both the same --name, or send it SIGTERM first"
	}
	return ""
}

// Gateway is the user of a Set.
type Gateway interface {
	IsReady() bool
	IsDraining() bool
	// ListCellEndpoints returns the etcd endpoints of all cells.
	ListCellEndpoints() []string
}

// Set holds a gateway's listeners. It is not safe for concurrent use.
type Set struct {
	identity Identity
	// path names the Unix socket. It is empty if the port for clients is not fixed.
	path string
	// predecessor is nil unless listeners were inherited.
	predecessor *net.UnixConn
	// inherited holds the sockets that Listen has not claimed, and listeners those that
	// a successor receives. Both are indexed by address.
	inherited map[string]net.Listener
	listeners map[string]*listener
	// clientAddress is the index of the listener for clients.
	clientAddress string
}

// OpenSet inherits the sockets of the gateway that serves clientHostPort, if there
// is one. It fails if that gateway refuses.
func OpenSet(clientHostPort string, identity Identity) (*Set, error) {
	resolved, err := net.ResolveTCPAddr("tcp", clientHostPort)
	if err != nil {
		return nil, err
	}
	s := &Set{identity: identity, listeners: map[string]*listener{}, clientAddress: resolved.String()}
	if resolved.Port == 0 {
		return s, nil
	}
	s.path = formatSocketPath(s.clientAddress)
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: s.path})
	if err != nil {
		return s, nil // There is no predecessor.
	}
	received, err := requestOffer(conn, identity)
	if err != nil {
		conn.Close()
		return s, nil // The predecessor has exited, or else Listen reports the address as in use.
	}
	if received.Refusal != "" {
		conn.Close()
		return nil, fmt.Errorf("%s: address already in use by another gateway; %s", clientHostPort, received.Refusal)
	}
	s.predecessor = conn
	s.inherited = received.sockets
	return s, nil
}

// Listen listens on hostPort. An inherited listener accepts nothing until Run has
// replaced the predecessor.
func (s *Set) Listen(hostPort string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", hostPort)
	if err != nil {
		return nil, err
	}
	if resolved.Port == 0 {
		return address.Listen(hostPort)
	}
	return s.claimListener(resolved.String(), address.Listen)
}

func (s *Set) claimListener(index string, listen func(string) (net.Listener, error)) (net.Listener, error) {
	socket, isInherited := s.inherited[index]
	delete(s.inherited, index)
	if !isInherited {
		var err error
		if socket, err = listen(index); err != nil {
			return nil, err
		}
	}
	s.listeners[index] = newListener(socket, !isInherited)
	return s.listeners[index], nil
}

// Run replaces the predecessor once gateway is ready, and then waits for a successor
// until ctx ends. It returns true if one has taken over. The listener for clients
// then accepts nothing, and the other listeners have moved to free ports.
func (s *Set) Run(ctx context.Context, gateway Gateway, logger *slog.Logger) (bool, error) {
	if s.path == "" {
		return false, nil
	}
	successors, err := s.claimListener(s.path, listenOnPath)
	if err != nil {
		return false, err
	}
	defer successors.Close()
	defer context.AfterFunc(ctx, func() { successors.Close() })()
	if s.predecessor != nil {
		logger.Info("the previous gateway serves the port until this one is ready")
		s.replacePredecessor(ctx, gateway, logger)
	}
	for ctx.Err() == nil {
		conn, err := successors.Accept()
		if err != nil {
			time.Sleep(pollInterval) // ctx has ended, or no file descriptor is free.
			continue
		}
		err = s.serveSuccessor(ctx, conn.(*net.UnixConn), gateway)
		if err == nil {
			return true, s.releaseSockets()
		}
		logger.Warn("another gateway asked for the port and did not take over", "error", err)
	}
	return false, nil
}

func (s *Set) replacePredecessor(ctx context.Context, gateway Gateway, logger *slog.Logger) {
	defer s.predecessor.Close()
	for _, unused := range s.inherited {
		unused.Close()
	}
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	go func() {
		_, _ = s.predecessor.Read(make([]byte, 1)) // It returns when the predecessor exits.
		time.AfterFunc(startupTimeout, stopWaiting)
	}()
	for !gateway.IsReady() && waiting.Err() == nil {
		time.Sleep(pollInterval)
	}
	if ctx.Err() != nil {
		return
	}
	// systemd stops a service whose main process exits.
	if _, err := daemon.SdNotify(false, fmt.Sprint("MAINPID=", os.Getpid())); err != nil {
		logger.Warn("cannot notify systemd of the new main process", "error", err)
	}
	_, _ = s.predecessor.Write([]byte{0}) // It fails only if the predecessor has exited.
	for _, inherited := range s.listeners {
		inherited.startAccepting()
	}
	logger.Info("took over the port from the previous gateway")
}

// serveSuccessor returns nil once the process at conn has taken over.
func (s *Set) serveSuccessor(ctx context.Context, conn *net.UnixConn, gateway Gateway) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := errors.Join(checkPeerUser(conn), conn.SetDeadline(time.Now().Add(exchangeTimeout))); err != nil {
		return err
	}
	var successor Identity
	if err := json.NewDecoder(conn).Decode(&successor); err != nil {
		return err
	}
	if refusal := s.identity.checkSuccessor(successor, gateway); refusal != "" {
		return errors.Join(errors.New("it is not this gateway's successor"), sendOffer(conn, offer{Refusal: refusal}))
	}
	sockets := map[string]net.Listener{}
	for index, offered := range s.listeners {
		sockets[index] = offered.getSocket()
	}
	if err := errors.Join(sendOffer(conn, offer{sockets: sockets}), conn.SetDeadline(time.Time{})); err != nil {
		return err
	}
	_, err := conn.Read(make([]byte, 1))
	return err
}

func (s *Set) releaseSockets() error {
	var problems []error
	for index, released := range s.listeners {
		released.releaseSocket()
		if index != s.clientAddress && index != s.path {
			problems = append(problems, released.listenOnFreePort())
		}
	}
	return errors.Join(problems...)
}
