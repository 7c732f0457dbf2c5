package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/url"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
)

const (
	// campaignInterval separates the survivors' campaigns, so that they do not split the
	// vote. The first fails if its log is behind.
	campaignInterval = 2 * heartbeatIntervalMs * time.Millisecond
	// A killed process can accept one more connection, so dialBurst dials need no interval.
	dialInterval = electionTimeoutMs * time.Millisecond
	dialBurst    = 4
)

// replaceCrashedLeaders starts an election as soon as a leader's process is gone, rather
// than after raft's election timeout, until ctx ends. A needless election is safe.
func (c *Coordinator) replaceCrashedLeaders(ctx context.Context, etcd *etcdserver.EtcdServer) {
	for ctx.Err() == nil {
		term, cancel := cancelOnClose(ctx, etcd.LeaderChangedNotify())
		c.campaignAfterCrash(term, etcd)
		<-term.Done()
		cancel()
	}
}

func (c *Coordinator) campaignAfterCrash(term context.Context, etcd *etcdserver.EtcdServer) {
	leader := etcd.Cluster().Member(etcd.Leader())
	if leader == nil || leader.ID == etcd.MemberID() {
		return
	}
	peerURL, err := url.Parse(leader.PeerURLs[0])
	if err != nil || !waitForCrash(term, peerURL.Host, c.identity.NewClientConfig()) {
		return
	}
	var delay time.Duration
	for _, member := range etcd.Cluster().Members() {
		if member.ID != leader.ID && member.ID < etcd.MemberID() {
			delay += campaignInterval
		}
	}
	select {
	case <-term.Done():
		return
	case <-time.After(delay):
		// This is the message with which a leader transfers its leadership.
		err = etcd.Process(term, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(leader.ID)), To: new(uint64(etcd.MemberID()))})
		if err == nil {
			c.config.Logger.Info("starting an election, because the leader refuses connections", "leader", leader.Name)
		}
	}
}

// waitForCrash returns true once hostPort has closed a connection and refused another, or
// false when ctx ends. A refusal alone may be a firewall's, and would recur in each term.
// tlsConfig may be nil.
func waitForCrash(ctx context.Context, hostPort string, tlsConfig *tls.Config) bool {
	var dialer net.Dialer
	wasConnected := false
	limiter := rate.NewLimiter(rate.Every(dialInterval), dialBurst)
	for limiter.Wait(ctx) == nil {
		connection, err := dialer.DialContext(ctx, "tcp", hostPort)
		if wasConnected && errors.Is(err, syscall.ECONNREFUSED) {
			return true
		}
		if err == nil {
			wasConnected = true
			waitForClose(ctx, connection, tlsConfig)
		}
	}
	return false
}

func waitForClose(ctx context.Context, connection net.Conn, tlsConfig *tls.Config) {
	if tlsConfig != nil {
		connection = tls.Client(connection, tlsConfig) // etcd logs each connection without a handshake
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	_, _ = io.Copy(io.Discard, connection) // Any error is the end of the connection.
}

// cancelOnClose returns a context that also ends when signal is closed.
func cancelOnClose(ctx context.Context, signal <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-signal:
			cancel()
		case <-ctx.Done():
			return
		}
	}()
	return ctx, cancel
}
