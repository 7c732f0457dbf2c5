package coordinator

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// firstSnapshotIndex is the raft index at which etcd takes its first snapshot. Until then, its
// leader panics if a follower is ahead of it, as one is after a rollback of the others.
const firstSnapshotIndex = 101

// padLog appends entries without an effect until the member has a snapshot.
func padLog(ctx context.Context, etcd *etcdserver.EtcdServer) {
	for delay := time.Duration(0); etcd.AppliedIndex() < firstSnapshotIndex; delay = joinRetryDelay {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		var proposals sync.WaitGroup
		for index := etcd.AppliedIndex(); index < firstSnapshotIndex; index++ {
			proposals.Go(func() { _, _ = etcd.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("/tandem/unused")}) })
		}
		proposals.Wait()
		cancel()
	}
}
