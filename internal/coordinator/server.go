package coordinator

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/caldera-inference/tandem/internal/certs"
)

// windowSize is the HTTP/2 flow control window, in bytes.
const windowSize = 1 << 20

// newClientServer returns etcd's gRPC services, adapted to thousands of clients
// that all need the directory just after an election. See journal/etcd-at-fleet-load.md.
func newClientServer(etcd *etcdserver.EtcdServer, identity *certs.Identity) *grpc.Server {
	return v3rpc.Server(etcd, identity.NewServerConfig(), retryAfterLeaderChange,
		// A dynamic window costs a ping and its acknowledgement for each request.
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}))
}

func retryAfterLeaderChange(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if errors.Is(err, rpctypes.ErrGRPCLeaderChanged) {
		return handler(ctx, request)
	}
	return response, err
}
