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

// markRestart replaces wire.RestartKey if this member was needed for the quorum, or if another that
// was has raised the term and has not replaced that key yet.
func markRestart(ctx context.Context, etcd *etcdserver.EtcdServer, isNeededForQuorum bool) error {
	key := []byte(wire.RestartKey)
	stored, err := etcd.Range(ctx, &pb.RangeRequest{Key: key})
	if err != nil {
		return err
	}
	var markedTerm uint64
	if len(stored.Kvs) > 0 {
		_, _ = fmt.Sscanf(string(stored.Kvs[0].Value), "%d", &markedTerm) // 0 only costs one more check.
	}
	if term := etcd.Term(); isNeededForQuorum || term >= markedTerm+minTermRaise {
		_, err = etcd.Put(ctx, &pb.PutRequest{Key: key, Value: fmt.Append(nil, term, " ", rand.Text())})
	}
	return err
}
