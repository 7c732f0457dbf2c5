package coordinator

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

const (
	// windowSize is the HTTP/2 flow control window, in bytes.
	windowSize = 1 << 20
	// workerCount goroutines are reused for requests. Further requests get their own.
	workerCount = 64
	// maxConcurrentRenewals bounds the lease renewals that a member handles at once.
	// One that waits for a frozen leader or client counts for renewalPermitTimeout.
	maxConcurrentRenewals = 8
	renewalPermitTimeout  = 500 * time.Millisecond
)

// newClientServer returns etcd's gRPC services, adapted to thousands of clients
// that all need the directory just after an election. See journal/etcd-at-fleet-load.md.
func (c *Coordinator) newClientServer(ctx context.Context, etcd *etcdserver.EtcdServer) *grpc.Server {
	return v3rpc.Server(etcd, c.identity.NewServerConfig(), newReadPacer(etcd.LinearizableReadNotify),
		grpc.ChainUnaryInterceptor(
			newWriteScheduler(ctx, highPriorityRounds, etcd.LeaderChangedNotify),
			newWriteScheduler(ctx, lowPriorityRounds, etcd.LeaderChangedNotify),
			addLeaseMargin),
		grpc.ChainStreamInterceptor(newRenewalLimiter()),
		// A new goroutine would grow its stack several times for each request.
		grpc.NumStreamWorkers(workerCount),
		// A dynamic window costs a ping and its acknowledgement for each request.
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}))
}

// newRenewalLimiter applies maxConcurrentRenewals. A member needs an HTTP
// connection to the leader for each renewal that it forwards, so those that
// accumulate during an election would cost the new leader a TLS handshake each.
func newRenewalLimiter() grpc.StreamServerInterceptor {
	permits := make(chan struct{}, maxConcurrentRenewals)
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if info.FullMethod != pb.Lease_LeaseKeepAlive_FullMethodName {
			return handler(service, stream)
		}
		select {
		case permits <- struct{}{}:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
		ctx, cancel := context.WithTimeout(stream.Context(), renewalPermitTimeout)
		defer cancel()
		context.AfterFunc(ctx, func() { <-permits })
		return handler(service, stream)
	}
}
