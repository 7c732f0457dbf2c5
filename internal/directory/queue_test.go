package directory

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/caldera-inference/tandem/internal/directory/priority"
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
		assertEqual(t, hedgeDelay, time.Since(start))
	})
}

func TestUrgentCallsAreSentAtOnceAndOverlapOnlyRecentBatches(t *testing.T) {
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
		callAndAssertBatches(1, 0, 1)
		callAndAssertBatches(2, urgentOverlap*5/4, 1, 1, 1)
		callAndAssertBatches(4, urgentOverlap/4, 1, 1, 1)
		callAndAssertBatches(0, etcd.latency, 1, 1, 1, 4)
	})
}

// priorityKV reports whether each transaction has low priority.
type priorityKV struct {
	delayedKV
	isLow chan bool
}

func (p *priorityKV) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	headers, _ := metadata.FromOutgoingContext(ctx)
	p.isLow <- priority.IsLow(metadata.NewIncomingContext(ctx, headers))
	return p.delayedKV.Txn(ctx, request)
}

func TestIdleSwapsUseOneLowPriorityTransactionAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const swapCount = 1024
		client := openClient(t, "127.0.0.1:0")
		etcd := &priorityKV{delayedKV: delayedKV{latency: time.Millisecond}, isLow: make(chan bool, swapCount)}
		client.endpoints[0].KVClient = etcd
		for index := range swapCount {
			request := wire.DirectoryRequest{Action: wire.DirectorySwap, Key: fmt.Sprint(index), Urgent: index == swapCount-1}
			client.Call(request, func(wire.DirectoryResult) {})
			synctest.Wait()
		}
		assertEqual(t, 2, len(etcd.isLow))
		assertEqual(t, []bool{true, false}, []bool{<-etcd.isLow, <-etcd.isLow})
	})
}
