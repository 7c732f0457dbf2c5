package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

type contextStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s contextStream) Context() context.Context { return s.ctx }

func TestBlockedRenewalsAreLimitedUntilTheirPermitsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, release := newRenewalLimiter(), make(chan struct{})
		var startedCount atomic.Int64
		startStreams := func(method string, count int) {
			for range count {
				go limiter(nil, contextStream{ctx: t.Context()}, &grpc.StreamServerInfo{FullMethod: method}, //nolint:errcheck // The handler cannot fail.
					func(any, grpc.ServerStream) error { startedCount.Add(1); <-release; return nil })
			}
		}
		assertStarted := func(expected int64) {
			t.Helper()
			if synctest.Wait(); startedCount.Load() != expected {
				t.Errorf("%d handlers started, expected %d", startedCount.Load(), expected)
			}
		}
		startStreams(pb.Lease_LeaseKeepAlive_FullMethodName, 5*maxConcurrentRenewals)
		assertStarted(maxConcurrentRenewals)
		time.Sleep(renewalPermitTimeout)
		assertStarted(2 * maxConcurrentRenewals)
		startStreams(pb.Watch_Watch_FullMethodName, 1)
		assertStarted(2*maxConcurrentRenewals + 1)
		close(release)
		assertStarted(5*maxConcurrentRenewals + 1)
	})
}
