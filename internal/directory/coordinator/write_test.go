package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/caldera-inference/tandem/internal/directory/priority"
)

func TestOnlyLowPriorityWritesWaitForTheirRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newWriteScheduler()
		go scheduler.runRounds(t.Context())
		headers, _ := metadata.FromOutgoingContext(priority.WithLow(t.Context()))
		lowPriority := metadata.NewIncomingContext(t.Context(), headers)
		release := make(chan struct{})
		var startedCount atomic.Int64
		handleWrite := func(ctx context.Context, _ any) (any, error) {
			startedCount.Add(1)
			<-release
			return &pb.TxnResponse{}, ctx.Err()
		}
		startWrites := func(ctx context.Context, count int) {
			halfRound := &pb.TxnRequest{Success: make([]*pb.RequestOp, roundOperationCount/2)}
			for range count {
				go scheduler.scheduleWrite(ctx, halfRound, nil, handleWrite) //nolint:errcheck // startedCount shows the outcome.
			}
		}
		assertStartedAfter := func(delay time.Duration, expected int64) {
			t.Helper()
			time.Sleep(delay)
			synctest.Wait()
			if startedCount.Load() != expected {
				t.Errorf("%d writes started, expected %d", startedCount.Load(), expected)
			}
		}

		startWrites(lowPriority, 1)
		assertStartedAfter(0, 1)
		abandoned, cancel := context.WithCancel(lowPriority)
		startWrites(abandoned, 3)
		startWrites(lowPriority, 5)
		assertStartedAfter(0, 1)
		cancel()
		startWrites(t.Context(), 10)
		assertStartedAfter(0, 11)
		release <- struct{}{} // to the first write
		assertStartedAfter(0, 13)
		assertStartedAfter(roundTimeout, 15)
		close(release)
		assertStartedAfter(time.Second, 16)
	})
}
