package coordinator

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

// newClientServer returns etcd's gRPC services, with priorities for writes and a margin for leases.
func (c *Coordinator) newClientServer(ctx context.Context, etcd *etcdserver.EtcdServer) *grpc.Server {
	return v3rpc.Server(etcd, c.identity.NewServerConfig(), nil,
		grpc.ChainUnaryInterceptor(
			c.refuseWhileSuspended,
			newWriteScheduler(ctx, highPriorityRounds, etcd.LeaderChangedNotify),
			newWriteScheduler(ctx, lowPriorityRounds, etcd.LeaderChangedNotify),
			addLeaseMargin),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}))
}
