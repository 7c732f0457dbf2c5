package directory

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// exceedingKV applies each conditional write and then fails it, as etcd does with
// the write that exceeds its quota.
type exceedingKV struct{ pb.KVClient }

func (e exceedingKV) Txn(ctx context.Context, request *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	response, err := e.KVClient.Txn(ctx, request, options...)
	if err == nil && request.Success[0].GetRequestTxn() != nil {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	return response, err
}

func TestSwapThatExceedsTheQuotaIsNotRefused(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	creator, client := openClient(t, endpoints...), openClient(t, endpoints...)
	creator.registerNode(1, "a")
	created := creator.createRecord("t/s", newRecord(1, 1))
	client.endpoints[0].KVClient = exceedingKV{client.endpoints[0].KVClient}
	result := client.callOnce(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/s", Version: created.Version, Next: newRecord(1, 2)})[0]
	assertNoError(t, result.Err)
	assertEqual(t, newRecord(1, 2), result.Record)
}

func TestRefusalOfASecondAttemptIsNotFinal(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int64
	_, err := sendWrite(t.Context(), openClient(t, coordinatortest.Start(t)...).Client, hedgeDelay, func(ctx context.Context, _ *endpoint) (*pb.TxnResponse, error) {
		if attemptCount.Add(1) == 1 {
			<-ctx.Done()
		}
		return nil, rpctypes.ErrGRPCNoSpace
	})
	if !errors.Is(err, rpctypes.ErrGRPCNoSpace) || errors.Is(err, errOnlyAttemptOverQuota) {
		t.Errorf("error is %v, expected only %v", err, rpctypes.ErrGRPCNoSpace)
	}
}
