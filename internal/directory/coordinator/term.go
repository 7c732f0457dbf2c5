package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"
)

// hasQuorumOfPeers reports whether the other members that run etcd are a majority without this one.
func (c *Coordinator) hasQuorumOfPeers(ctx context.Context) bool {
	var probes sync.WaitGroup
	var runningCount atomic.Int64
	for name, urls := range c.peers {
		if name != c.config.Name {
			probes.Go(func() {
				if members, _, _ := c.fetchMemberList(ctx, urls.String()); len(members) > 0 {
					runningCount.Add(1)
				}
			})
		}
	}
	probes.Wait()
	return int(runningCount.Load()) > len(c.peers)/2
}

// raiseTerm makes the member's raft term at least now, in milliseconds.
//
// A quorum that starts from outdated volumes would otherwise repeat the terms of the entries that
// it has lost. A member that still has those could then win an election, and append them to the
// new history. Raft is safe with any term, so a wrong clock only loses this protection.
func raiseTerm(ctx context.Context, etcd *etcdserver.EtcdServer, now time.Time) error {
	self := uint64(etcd.MemberID())
	// A follower takes the term of this message, and ignores the rest.
	return etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &self, To: &self, Term: new(uint64(max(now.UnixMilli(), 1)))})
}
