package directory

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/wire"
)

// delayedKV answers each transaction after latency, as if all keys were absent.
type delayedKV struct {
	pb.KVClient
	latency    time.Duration
	mutex      sync.Mutex
	batchSizes []int
}

func (d *delayedKV) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	d.mutex.Lock()
	d.batchSizes = append(d.batchSizes, len(request.Success))
	d.mutex.Unlock()
	sleepFor(ctx, d.latency)
	return &pb.TxnResponse{Responses: make([]*pb.ResponseOp, len(request.Success))}, nil
}

func TestUrgentCallsAreCollectedAndOverlapOnlyRecentBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, etcd := openClient(t, "127.0.0.1:0"), &delayedKV{latency: 4 * urgentOverlap}
		client.endpoints[0].KVClient = etcd
		callAndAssertBatches := func(callCount int, delay time.Duration, expected ...int) {
			t.Helper()
			for range callCount {
				client.Call(wire.DirectoryRequest{Key: "t/s", Urgent: true}, func(wire.DirectoryResult) {})
				synctest.Wait()
			}
			time.Sleep(delay)
			synctest.Wait()
			etcd.mutex.Lock()
			defer etcd.mutex.Unlock()
			assertEqual(t, expected, etcd.batchSizes)
		}
		callAndAssertBatches(3, urgentBatchDelay, 3)
		callAndAssertBatches(2, 2*urgentOverlap, 3, 2)
		callAndAssertBatches(4, urgentOverlap, 3, 2)
		callAndAssertBatches(0, etcd.latency, 3, 2, 4)
	})
}
