package directory

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// delayedKV answers each transaction after latency, as if all keys were absent.
type delayedKV struct {
	pb.KVClient
	latency    time.Duration
	mutex      sync.Mutex
	batchSizes []int
	probeCount atomic.Int64
}

func (d *delayedKV) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	d.mutex.Lock()
	d.batchSizes = append(d.batchSizes, len(request.Success))
	d.mutex.Unlock()
	sleepFor(ctx, d.latency)
	return &pb.TxnResponse{Responses: make([]*pb.ResponseOp, len(request.Success))}, nil
}

func (d *delayedKV) Range(ctx context.Context, _ *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	d.probeCount.Add(1)
	sleepFor(ctx, d.latency)
	return &pb.RangeResponse{}, nil
}

func TestSwapAfterASlowReadSendsNoProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, etcd := openClient(t, "127.0.0.1:0"), &delayedKV{latency: 3 * hedgeDelay}
		client.endpoints[0].KVClient = etcd
		for _, action := range []wire.DirectoryAction{wire.DirectoryRead, wire.DirectorySwap} {
			assertNoError(t, client.callOnce(wire.DirectoryRequest{Action: action, Key: "t/s", Urgent: true})[0].Err)
		}
		assertEqual(t, 0, etcd.probeCount.Load())
	})
}

func TestUrgentReadLeavesAFrozenEndpointWhileEtcdIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := openClient(t, "127.0.0.1:0", "127.0.0.1:0")
		client.endpoints[0].KVClient, client.endpoints[1].KVClient = &delayedKV{latency: time.Hour}, &delayedKV{}
		start := time.Now()
		client.slowUntil.Store(new(start.Add(slowPeriod)))
		assertNoError(t, client.callOnce(wire.DirectoryRequest{Key: "t/s", Urgent: true})[0].Err)
		assertEqual(t, urgentBatchDelay+hedgeDelay, time.Since(start))
	})
}

func TestUrgentCallsAreCollectedAndOverlapOnlyRecentBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, etcd := openClient(t, "127.0.0.1:0"), &delayedKV{latency: urgentOverlap * 7 / 4}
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
		callAndAssertBatches(2, urgentOverlap*5/4, 3, 2)
		callAndAssertBatches(4, urgentOverlap/4, 3, 2)
		callAndAssertBatches(0, etcd.latency, 3, 2, 4)
	})
}
