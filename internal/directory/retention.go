package directory

import (
	"context"
	"errors"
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
	// Digests has the values of PublishRetentionDigest.
	Digests map[wire.MemberID][]byte
}

// WatchRetention is like WatchMembers for the Retention.
func (c *Client) WatchRetention(ctx context.Context, onChange func(Retention)) {
	keepBytes := func(value []byte) ([]byte, error) { return value, nil }
	runMirror(ctx, newMirror(c, retentionPrefix, keepBytes), func(values map[string][]byte) Retention {
		return Retention{Table: values[retentionTableName], Digests: indexByMemberID(values)}
	}, onChange)
}

// PublishRetentionDigest stores digest for the gateway id until the client's registration ends.
func (c *Client) PublishRetentionDigest(ctx context.Context, id wire.MemberID, digest []byte) error {
	leaseID := c.leaseID.Load()
	if leaseID == 0 {
		return errors.New("publish the retention digest: the member is not registered")
	}
	return c.commitOperations(ctx, newPut(retentionPrefix+strconv.FormatUint(uint64(id), 10), string(digest), leaseID))
}

// SwapRetentionTable replaces Retention.Table by next, unless it differs from previous.
func (c *Client) SwapRetentionTable(ctx context.Context, previous, next []byte) error {
	const key = retentionPrefix + retentionTableName
	condition := requireAbsent(key)
	if len(previous) > 0 {
		condition = requireValue(key, pb.Compare_EQUAL, string(previous))
	}
	return c.commitOperations(ctx, newConditionalWrite(key, newPut(key, string(next), 0), condition))
}
