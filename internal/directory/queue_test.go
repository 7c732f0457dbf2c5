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

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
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
	return &pb.TxnResponse{Responses: make([]*pb.ResponseOp, len(request.Success))}, ctx.Err()
}

func (d *delayedKV) Range(ctx context.Context, _ *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	d.probeCount.Add(1)
	sleepFor(ctx, d.latency)
	return &pb.RangeResponse{}, ctx.Err()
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

func TestUrgentReadOutlastsTheRequestTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := openClient(t, "127.0.0.1:0")
		client.endpoints[0].KVClient = &delayedKV{latency: requestTimeout * 5 / 4}
		results := client.callOnce(wire.DirectoryRequest{Key: "t/s", Urgent: true}, wire.DirectoryRequest{Key: "t/s"})
		assertNoError(t, results[0].Err)
		if results[1].Err == nil {
			t.Errorf("a read that is not urgent succeeded after more than %v", requestTimeout)
		}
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

func TestSwapWithoutAReadLeavesAFrozenEndpointWhileEtcdIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := openClient(t, "127.0.0.1:0", "127.0.0.1:0")
		client.endpoints[0].KVClient = &delayedKV{latency: time.Hour}
		client.endpoints[1].KVClient = &delayedKV{}
		start := time.Now()
		client.slowUntil.Store(new(start.Add(slowPeriod)))
		assertNoError(t, client.callOnce(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/s", Base: newRecord(1, 1), Urgent: true})[0].Err)
		assertEqual(t, hedgeDelay+urgentProbeDelay, time.Since(start))
	})
}

func TestUrgentCallsAreSentAtOnceAndOnlyFullBatchesOverlapRecentOnes(t *testing.T) {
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
		callAndAssertBatches(maxBatchSize-1, 0, 1)
		callAndAssertBatches(1, urgentOverlap*5/4, 1, maxBatchSize)
		callAndAssertBatches(maxBatchSize, urgentOverlap/4, 1, maxBatchSize)
		callAndAssertBatches(0, etcd.latency, 1, maxBatchSize, maxBatchSize)
	})
}

// priorityKV reports whether each transaction has low priority.
type priorityKV struct {
	delayedKV
	isLow chan bool
}

func (p *priorityKV) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	headers, _ := metadata.FromOutgoingContext(ctx)
	p.isLow <- priority.GetLevel(metadata.NewIncomingContext(ctx, headers)) == priority.Low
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

func TestOverloadRefusesOnlyUnsentCreates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const createCount = 200
		client := openClient(t, "127.0.0.1:0")
		etcd := &delayedKV{latency: requestTimeout * 7 / 10}
		client.endpoints[0].KVClient = etcd
		results := make(chan wire.DirectoryResult, createCount)
		for index := range createCount {
			client.Call(client.newCreate(fmt.Sprint(index), newRecord(1, 1)), func(result wire.DirectoryResult) { results <- result })
			synctest.Wait()
		}
		successCount := 0
		for range createCount {
			result := <-results
			assertEqual(t, result.Err != nil, result.Refused)
			if result.Err == nil {
				successCount++
			}
		}
		time.Sleep(writeTimeout)
		assertEqual(t, 1+maxBatchSize, successCount)
		assertEqual(t, 2, etcd.countBatches())
	})
}

func (d *delayedKV) countBatches() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.batchSizes)
}

// queueingKV answers probes at once, as a coordinator does while writes wait for their round.
type queueingKV struct{ delayedKV }

func (*queueingKV) Range(context.Context, *pb.RangeRequest, ...grpc.CallOption) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{}, nil
}

func TestQueuedWriteIsRepeatedOnlyAfterTheSlowDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := openClient(t, "127.0.0.1:0")
		etcd := &queueingKV{delayedKV{latency: time.Hour}}
		client.endpoints[0].KVClient = etcd
		client.Call(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/s", Urgent: true}, func(wire.DirectoryResult) {})
		time.Sleep(slowHedgeDelay - time.Millisecond)
		assertEqual(t, 1, etcd.countBatches())
		time.Sleep(2 * time.Millisecond)
		assertEqual(t, 2, etcd.countBatches())
	})
}

// laggingKV answers no write, and its reads slow down to below hedgeDelay at lagStart.
type laggingKV struct {
	delayedKV
	lagStart time.Time
}

func (l *laggingKV) Range(ctx context.Context, _ *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	if time.Now().After(l.lagStart) {
		sleepFor(ctx, hedgeDelay/2)
	}
	return &pb.RangeResponse{}, ctx.Err()
}

func TestQueuedUrgentSwapLeavesAnEndpointThatBeginsToLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, start := openClient(t, "127.0.0.1:0", "127.0.0.1:0"), time.Now()
		client.endpoints[0].KVClient = &laggingKV{delayedKV{latency: time.Hour}, start.Add(hedgeDelay * 3 / 2)}
		client.endpoints[1].KVClient = &delayedKV{}
		assertNoError(t, client.callOnce(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/s", Base: newRecord(1, 1), Urgent: true})[0].Err)
		assertEqual(t, 2*hedgeDelay+urgentProbeDelay, time.Since(start))
	})
}

func TestCoordinatorAcceptsAFullRoundOfSwaps(t *testing.T) {
	const swapCount = 4096
	client := openClient(t, coordinatortest.Start(t)...)
	operations := make([]*pb.RequestOp, swapCount)
	for index := range operations {
		var err error
		request := wire.DirectoryRequest{Action: wire.DirectorySwap, Key: fmt.Sprintf("%0*d", wire.MaxKeySize, index), Next: newRecord(1, 2)}
		operations[index], _, err = client.buildOperation(&request)
		assertNoError(t, err)
	}
	_, err := client.endpoints[0].Txn(t.Context(), &pb.TxnRequest{Success: operations})
	assertNoError(t, err)
}
