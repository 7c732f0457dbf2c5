package coordinator

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestReadRunsOnlyAfterItsReadIndex(t *testing.T) {
	newGet := func(read *pb.RangeRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}}
	}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{}}}
	for name, test := range map[string]struct {
		request      any
		waitResults  []error
		expectedCode codes.Code
	}{
		"range":              {&pb.RangeRequest{}, []error{nil}, codes.OK},
		"serializable range": {&pb.RangeRequest{Serializable: true}, nil, codes.OK},
		"mixed gets": {&pb.TxnRequest{
			Success: []*pb.RequestOp{newGet(&pb.RangeRequest{Serializable: true})}, Failure: []*pb.RequestOp{newGet(&pb.RangeRequest{})},
		}, []error{nil}, codes.OK},
		"write":         {&pb.TxnRequest{Success: []*pb.RequestOp{newGet(&pb.RangeRequest{}), put}}, nil, codes.OK},
		"two elections": {&pb.RangeRequest{}, []error{etcderrors.ErrLeaderChanged, etcderrors.ErrLeaderChanged, nil}, codes.OK},
		"no quorum":     {&pb.RangeRequest{}, []error{etcderrors.ErrTimeout}, codes.Unavailable},
	} {
		waitCount, isHandled := 0, false
		pacer := newReadPacer(func(context.Context) error { waitCount++; return test.waitResults[waitCount-1] })
		_, err := pacer(t.Context(), test.request, nil, func(_ context.Context, request any) (any, error) {
			if isHandled = true; len(listLinearizableRanges(request)) > 0 {
				t.Errorf("%s: etcd would wait for a second read index", name)
			}
			return nil, nil
		})
		if status.Code(err) != test.expectedCode || isHandled != (err == nil) || waitCount != len(test.waitResults) {
			t.Errorf("%s: error %v after %d waits, handled: %t; expected code %v after %d",
				name, err, waitCount, isHandled, test.expectedCode, len(test.waitResults))
		}
	}
}

// The test's own goroutine stands for raft: Gosched puts it in the global run
// queue, as the network poller does.
func TestWokenReadsDoNotStarveOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const readCount = 100 * maxRunnableReads
	var waiting, finished sync.WaitGroup
	var handledCount atomic.Int64
	elected := make(chan struct{})
	pacer := newReadPacer(func(context.Context) error { waiting.Done(); <-elected; return nil })
	waiting.Add(readCount)
	for range readCount {
		finished.Go(func() {
			if _, err := pacer(t.Context(), &pb.RangeRequest{}, nil, func(context.Context, any) (any, error) { return handledCount.Add(1), nil }); err != nil {
				t.Error(err)
			}
		})
	}
	waiting.Wait()
	close(elected)
	var longestWait int64
	for previous := int64(0); previous < readCount && !t.Failed(); {
		runtime.Gosched()
		current := handledCount.Load()
		longestWait, previous = max(longestWait, current-previous), current
	}
	if finished.Wait(); longestWait > 8*maxRunnableReads {
		t.Errorf("a goroutine waited for %d of %d reads, expected at most %d", longestWait, readCount, 8*maxRunnableReads)
	}
}
