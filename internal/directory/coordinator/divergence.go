package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var errDiverged = errors.New("the leader and this member have committed different writes")

var errUnknownLeader = errors.New("the leader is unknown")

// waitForDivergence returns true once a leader has another history than this member, or false
// when ctx ends. Such a leader was elected by members with outdated disks. Raft never replaces a
// committed entry, so this member would serve its own history as if it were the leader's.
// It calls onCompared after each other attempt with a known leader, even a failed one.
func (c *Coordinator) waitForDivergence(ctx context.Context, etcd *etcdserver.EtcdServer, onCompared func()) bool {
	for {
		leaderChanged := etcd.LeaderChangedNotify()
		var retry <-chan time.Time
		err := c.compareWithLeader(ctx, etcd)
		if errors.Is(err, errDiverged) {
			return true
		}
		if !errors.Is(err, errUnknownLeader) {
			onCompared()
		}
		if err != nil {
			retry = time.After(dialInterval)
		}
		select {
		case <-ctx.Done():
			return false
		case <-leaderChanged:
		case <-retry:
		}
	}
}

func (c *Coordinator) compareWithLeader(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	leader := etcd.Cluster().Member(etcd.Leader())
	if leader == nil {
		return errUnknownLeader
	}
	if leader.ID == etcd.MemberID() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	client, err := clientv3.New(newClientConfig(c.identity, leader.ClientURLs...))
	if err != nil {
		return err
	}
	defer client.Close()
	// The serializable read does not depend on replication. The linearizable one waits until this
	// member has applied the leader's log, so it must include the leader's previous response.
	var minRevision int64
	for _, isSerializable := range []bool{true, false} {
		own, err := etcd.Range(ctx, &pb.RangeRequest{Key: []byte(wire.RollbackKey), Serializable: isSerializable})
		if err != nil {
			return err
		}
		current, err := client.Get(ctx, wire.RollbackKey)
		if err != nil {
			return err
		}
		if current.Header.ClusterId != uint64(etcd.Cluster().ID()) {
			return fmt.Errorf("another etcd cluster listens on %v", leader.ClientURLs)
		}
		lacksRollback := len(current.Kvs) > 0 && current.Kvs[0].ModRevision <= own.Header.Revision &&
			(len(own.Kvs) == 0 || own.Kvs[0].ModRevision != current.Kvs[0].ModRevision)
		if lacksRollback || own.Header.Revision < minRevision || current.Header.Revision < own.Header.Revision {
			return errDiverged
		}
		minRevision = current.Header.Revision
	}
	return nil
}
