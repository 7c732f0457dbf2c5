// Package coordinator runs one member of an embedded etcd cluster.
//
// Raft assumes that a member never loses what it has acknowledged. So a member
// whose data directory is empty or outdated does not start under its previous
// member ID: it joins as a new member once the others have a quorum.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/internal/member/certs"
)

// transferTimeout bounds the transfer of leadership at a stop, which cannot
// succeed without a quorum.
const transferTimeout = 2 * electionTimeoutMs * time.Millisecond

// Coordinator is one etcd member. Its methods are safe for concurrent use.
type Coordinator struct {
	config   Config
	identity *certs.Identity // nil without TLS
	peers    types.URLsMap   // by name, including this member

	draining   context.Context
	startDrain context.CancelFunc
	// server is set while the member accepts clients.
	server atomic.Pointer[etcdserver.EtcdServer]
	// isSuspended is set until isVerified, and while the member differs from its leader and no majority is on its side.
	isSuspended atomic.Bool
	// isVerified reports that a comparison has confirmed the data with which etcd last started.
	isVerified           bool
	suspensionLogLimiter rate.Sometimes
	// restartsQuorum reports that etcd last started from data that had run before, while the others had no quorum.
	restartsQuorum bool
}

// Run serves until Drain is called or ctx ends, and then returns nil. It accepts
// client connections only once the member has caught up with a quorum.
func (c *Coordinator) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.draining, cancel)()
	err := c.runEtcd(ctx)
	for errors.Is(err, errDiverged) {
		c.config.Logger.Error("discarding the data directory to join as a new member", "error", err)
		if err = markOutdated(c.config.DataDirectory); err == nil {
			err = c.runEtcd(ctx)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (c *Coordinator) runEtcd(ctx context.Context) error {
	etcd, err := c.startEtcd(ctx)
	if err != nil {
		return err
	}
	defer stopEtcd(etcd)
	return c.serveClients(ctx, etcd)
}

// Drain makes Run transfer the leadership, if this member has it, and return.
func (c *Coordinator) Drain() { c.startDrain() }

// GetListenAddress returns Config.Listen as host:port.
func (c *Coordinator) GetListenAddress() string { return c.config.Listen }

// IsReady reports whether the member accepts clients and keeps up with a leader.
func (c *Coordinator) IsReady() bool {
	server := c.server.Load()
	if server == nil || server.Lead() == 0 || c.isSuspended.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	_, err := server.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	return err == nil
}

func stopEtcd(etcd *embed.Etcd) {
	defer time.AfterFunc(transferTimeout, etcd.Server.HardStop).Stop()
	etcd.Close()
}

func (c *Coordinator) startEtcd(ctx context.Context) (*embed.Etcd, error) {
	config := c.newEtcdConfig(ctx)
	state, err := inspectData(c.config.DataDirectory)
	hasRun := state == dataCurrent
	if err == nil && state == dataUnconfirmed {
		state, err = c.confirmData(ctx)
	}
	switch {
	case err != nil:
		return nil, err
	case state == dataOutdated && len(c.peers) == 1:
		return nil, fmt.Errorf("--data-dir %s is a copy or truncated, and may be outdated: use 'tandem coordinator restore' or an empty directory; "+
			"if it is the latest data, delete %s", c.config.DataDirectory, getOriginPath(c.config.DataDirectory))
	case state != dataCurrent && len(c.peers) > 1:
		if err := c.prepareJoin(ctx, state, config); err != nil {
			return nil, err
		}
	}
	if state == dataCurrent {
		if err := clearLogSize(c.config.DataDirectory); err != nil {
			return nil, fmt.Errorf("--data-dir: %w", err)
		}
	}
	// Only a member that is needed for a quorum can take part in a rollback. Any other must not disturb the leader.
	isNeededForQuorum := state == dataCurrent && !c.hasQuorumOfPeers(ctx)
	c.restartsQuorum = isNeededForQuorum && hasRun
	startTime := time.Now()
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	if isNeededForQuorum && len(c.peers) > 1 {
		err = raiseTerm(ctx, etcd.Server, startTime)
	}
	if err := errors.Join(err, recordOrigin(c.config.DataDirectory), os.RemoveAll(getTokenPath(c.config.DataDirectory))); err != nil {
		stopEtcd(etcd)
		return nil, err
	}
	return etcd, nil
}

// serveClients runs etcd's gRPC services on a listener of its own. The listener
// of package embed would not reload the CA, would serve TLS through net/http,
// and would delay shutdown for seconds while any watch is open.
func (c *Coordinator) serveClients(ctx context.Context, etcd *embed.Etcd) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { c.replaceCrashedLeaders(ctx, etcd.Server) })
	tasks.Go(func() { leaseReaper{etcd.Server, c.config.Logger}.expireLeases(ctx) })
	tasks.Go(func() { c.renewStamps(ctx) })
	if c.config.LeaderIndex != nil {
		tasks.Go(func() { c.claimLeadership(ctx, etcd.Server, leadershipInterval) })
	}

	c.isVerified = false
	c.isSuspended.Store(true)
	server := c.newClientServer(ctx, etcd.Server)
	defer server.Stop()
	defer c.server.Store(nil)
	serveErrors := make(chan error, 2)
	compared := make(chan struct{})
	onCompared := sync.OnceFunc(func() { close(compared) })
	tasks.Go(func() {
		if c.waitForDivergence(ctx, etcd.Server, onCompared) {
			serveErrors <- errDiverged
		}
	})
	prepared := make(chan error, 1)
	tasks.Go(func() {
		for _, signal := range []<-chan struct{}{compared, etcd.Server.ReadyNotify()} {
			select {
			case <-ctx.Done():
				return
			case <-signal:
			}
		}
		padLog(ctx, etcd.Server)
		err := completeRestore(ctx, etcd.Server, c.config.DataDirectory)
		if err == nil {
			err = repeatWrite(ctx, func(ctx context.Context) error { return markRestart(ctx, etcd.Server, c.restartsQuorum) })
		}
		prepared <- err
	})
	for {
		select {
		case err := <-prepared:
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", c.config.Listen)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			c.config.Logger.Info("coordinator is ready", "listen", c.config.Listen,
				"member_id", etcd.Server.MemberID().String(), "cluster_id", etcd.Server.Cluster().ID().String())
			c.server.Store(etcd.Server)
			go func() { serveErrors <- server.Serve(listener) }()
		case <-ctx.Done():
			return nil
		case err := <-serveErrors:
			return err
		case err := <-etcd.Err():
			return fmt.Errorf("etcd failed: %w", err)
		case <-etcd.Server.StopNotify():
			return fmt.Errorf("etcd stopped; if this member was removed from the cluster, delete %s to join again", c.config.DataDirectory)
		}
	}
}
