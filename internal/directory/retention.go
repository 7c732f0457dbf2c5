package directory

import (
	"bytes"
	"context"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	retentionPrefix    = "/tandem/retention/"
	retentionTableName = "table"
)

// Retention holds the opaque values with which gateways agree on the tenants' idle timeouts. It must not be modified.
type Retention struct {
	// Table is empty until a gateway has written it.
	Table []byte
	// Digests has the values of PublishRetention.
	Digests map[wire.MemberID][]byte
}

// WatchRetention is like WatchMembers for the Retention.
func (c *Client) WatchRetention(ctx context.Context, onChange func(Retention)) {
	keepBytes := func(value []byte) ([]byte, error) { return value, nil }
	runMirror(ctx, newMirror(c, retentionPrefix, keepBytes), func(values map[string][]byte) Retention {
		return Retention{Table: values[retentionTableName], Digests: indexByMemberID(values)}
	}, onChange)
}

// PublishRetention replaces Retention.Table by next, and stores digest for the gateway id until the client's registration
// ends. It does neither if the table differs from previous, so a digest proves that the table includes its gateway's part.
func (c *Client) PublishRetention(ctx context.Context, id wire.MemberID, digest, previous, next []byte) error {
	const key = retentionPrefix + retentionTableName
	leaseID := c.leaseID.Load()
	if leaseID == 0 {
		return nil // The caller repeats it until the watch shows its digest.
	}
	write := &pb.TxnRequest{
		Compare: []*pb.Compare{requireAbsent(key)},
		Success: []*pb.RequestOp{newPut(retentionPrefix+strconv.FormatUint(uint64(id), 10), string(digest), leaseID)},
	}
	if len(previous) > 0 {
		write.Compare[0] = requireValue(key, pb.Compare_EQUAL, string(previous))
	}
	if !bytes.Equal(next, previous) {
		write.Success = append(write.Success, newPut(key, string(next), 0))
	}
	return c.commitOperations(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: write}})
}
