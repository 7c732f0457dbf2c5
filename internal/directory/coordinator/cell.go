package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// leadershipInterval keeps a transfer away from the failovers that followed the last election.
const leadershipInterval = time.Minute

// claimLeadership makes this member the leader if it is the one at Config.LeaderIndex, once a
// term has lasted for interval.
func (c *Coordinator) claimLeadership(ctx context.Context, server *etcdserver.EtcdServer, interval time.Duration) {
	for previousTerm := uint64(0); ; previousTerm = server.Term() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		members := server.Cluster().Members()
		slices.SortFunc(members, func(a, b *membership.Member) int { return cmp.Compare(a.Name, b.Name) })
		self, leader := uint64(server.MemberID()), server.Lead()
		if !c.IsReady() || leader == self || server.Term() != previousTerm || members[*c.config.LeaderIndex%len(members)].ID != server.MemberID() {
			continue
		}
		transfer, cancel := context.WithTimeout(ctx, transferTimeout)
		err := server.MoveLeader(transfer, leader, self)
		cancel()
		c.config.Logger.Info("claimed the leadership, to spread the cells' leaders over the machines", "error", err)
	}
}
