package coordinator

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/caldera-inference/tandem/internal/directory/priority"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// schedulerFixture writes one-letter keys. Its etcd refuses each entry with the key "!".
type schedulerFixture struct {
	t                      *testing.T
	scheduler              grpc.UnaryServerInterceptor
	leaderChanged, commits chan struct{}
	// entries has the keys of each transaction that reaches etcd.
	entries chan string
}

func newSchedulerFixture(t *testing.T) *schedulerFixture {
	f := &schedulerFixture{t: t, leaderChanged: make(chan struct{}), commits: make(chan struct{}), entries: make(chan string, 100)}
	f.scheduler = newWriteScheduler(t.Context(), roundPolicy{level: priority.Low, operationCount: 4}, func() <-chan struct{} { return f.leaderChanged })
	return f
}

func (f *schedulerFixture) handleTransaction(ctx context.Context, request any) (any, error) {
	var keys []byte
	response := &pb.TxnResponse{}
	for _, operation := range request.(*pb.TxnRequest).Success {
		key := operation.GetRequestTxn().Compare[0].Key
		keys = append(keys, key...)
		put := &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{PrevKv: &mvccpb.KeyValue{Key: key}}}
		response.Responses = append(response.Responses, &pb.ResponseOp{Response: put})
	}
	f.entries <- string(keys)
	if strings.Contains(string(keys), "!") {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	select {
	case <-f.commits:
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// startWrite puts the lower-case keys and deletes the upper-case ones. The result is the
// keys of the response, or "error".
func (f *schedulerFixture) startWrite(ctx context.Context, level priority.Level, keys string) chan string {
	request := &pb.TxnRequest{}
	for letter := range strings.SplitSeq(keys, "") {
		key := []byte(strings.ToLower(letter))
		write := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
		if letter != string(key) {
			write.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}
		}
		nested := &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}, Success: []*pb.RequestOp{write}}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}})
	}
	headers, _ := metadata.FromOutgoingContext(priority.WithLevel(ctx, level))
	results := make(chan string, 1)
	go func() {
		response, err := f.scheduler(metadata.NewIncomingContext(ctx, headers), request, nil, f.handleTransaction)
		if err != nil {
			results <- "error"
			return
		}
		var responseKeys []byte
		for _, operation := range response.(*pb.TxnResponse).Responses {
			responseKeys = append(responseKeys, operation.GetResponsePut().PrevKv.Key...)
		}
		results <- string(responseKeys)
	}()
	synctest.Wait()
	return results
}

func (f *schedulerFixture) startLowWrite(keys string) chan string {
	return f.startWrite(f.t.Context(), priority.Low, keys)
}

// assertReceived empties source, and compares its values with the words of expected.
func (f *schedulerFixture) assertReceived(source chan string, expected string) {
	f.t.Helper()
	synctest.Wait()
	var values []string
	for range len(source) {
		values = append(values, <-source)
	}
	if actual := strings.Join(values, " "); actual != expected {
		f.t.Errorf("received %q, expected %q", actual, expected)
	}
}

func TestOnlyWritesOfTheSamePriorityWaitForTheirRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSchedulerFixture(t)
		f.startLowWrite("a")
		abandoned, cancel := context.WithCancel(t.Context())
		f.startWrite(abandoned, priority.Low, "x")
		second := f.startLowWrite("bc")
		third := f.startLowWrite("def")
		f.startLowWrite("g")
		f.assertReceived(f.entries, "a")
		cancel()
		f.startWrite(t.Context(), priority.High, "y")
		f.assertReceived(f.entries, "y")
		f.commits <- struct{}{} // to the first write
		f.assertReceived(f.entries, "bcdef")
		time.Sleep(roundTimeout)
		f.assertReceived(f.entries, "g")
		close(f.commits)
		f.assertReceived(second, "bc")
		f.assertReceived(third, "def")
	})
}

func TestConditionNeverSharesAnEntryWithAWriteOfItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSchedulerFixture(t)
		for keys := range strings.FieldsSeq("x a b a C c") {
			f.startLowWrite(keys)
		}
		close(f.commits)
		f.assertReceived(f.entries, "x ab ac c")
	})
}

func TestRefusalOfARoundFailsOnlyItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSchedulerFixture(t)
		f.startLowWrite("x")
		refused := f.startLowWrite("!")
		accepted := f.startLowWrite("a")
		close(f.commits)
		f.assertReceived(refused, "error")
		f.assertReceived(accepted, "a")
	})
}

func TestElectionFailsTheProposedRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSchedulerFixture(t)
		proposed := f.startLowWrite("a")
		close(f.leaderChanged)
		f.assertReceived(proposed, "error")
		f.assertReceived(f.entries, "a")
	})
}

func TestRoundPutsTheHeadOnce(t *testing.T) {
	newPut := func(key string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}
	}
	var merged round
	second := &scheduledWrite{operations: []*pb.RequestOp{newPut("b"), newPut(wire.HeadKey), newPut("c")}}
	merged.addWrite(&scheduledWrite{operations: []*pb.RequestOp{newPut("a"), newPut(wire.HeadKey)}})
	merged.addWrite(second)
	if expected := []int{2, 1, 3}; !slices.Equal(second.responseIndexes, expected) {
		t.Errorf("the operations have the indexes %v, expected %v", second.responseIndexes, expected)
	}
}
