package coordinator

import (
	"context"
	"crypto/rand"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// minTermRaise is a rise of the raft term that shows a call of raiseTerm, because elections add only one each.
const minTermRaise = 1000

// markRestart replaces wire.RestartKey if this member restarts the quorum, or if another that
// does has raised the term and has not replaced that key yet.
func markRestart(ctx context.Context, etcd *etcdserver.EtcdServer, restartsQuorum bool) error {
	stored, err := etcd.Range(ctx, &pb.RangeRequest{Key: []byte(wire.RestartKey)})
	if err != nil {
		return err
	}
	var markedTerm uint64
	if len(stored.Kvs) > 0 {
		_, _ = fmt.Sscanf(string(stored.Kvs[0].Value), "%d", &markedTerm) // 0 only costs one more check.
	}
	if term := etcd.Term(); restartsQuorum || term >= markedTerm+minTermRaise {
		// Without a new head, this write could make up for a lost one in the comparison with another coordinator.
		_, err = etcd.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{newPut(wire.RestartKey, fmt.Sprint(term, " ", rand.Text())), newPut(wire.HeadKey, rand.Text())}})
	}
	return err
}

func newPut(key, value string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
}
