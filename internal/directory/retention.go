package directory

import (
	"bytes"
	"context"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	retentionPrefix     = "/tandem/retention/"
	retentionTableName  = "table"
	retentionVotePrefix = "votes/"
)

// Retention holds the opaque values with which gateways agree on the tenants' idle timeouts. It must not be modified.
type Retention struct {
	// Table is empty until a gateway has written it.
	Table []byte
	// Digests has the values of RetentionPublisher.Publish.
	Digests map[wire.MemberID][]byte
	// Votes has the last of those values for each gateway's name. They outlast a registration.
	Votes map[string][]byte
}

// WatchRetention is like WatchMembers for the Retention.
func (c *Client) WatchRetention(ctx context.Context, onChange func(Retention)) {
	keepBytes := func(value []byte) ([]byte, error) { return value, nil }
	runMirror(ctx, newMirror(c, retentionPrefix, keepBytes), func(values map[string][]byte) Retention {
		current := Retention{Table: values[retentionTableName], Digests: indexByMemberID(values), Votes: map[string][]byte{}}
		for key, value := range values {
			if name, isVote := strings.CutPrefix(key, retentionVotePrefix); isVote {
				current.Votes[name] = value
			}
		}
		return current
	}, onChange)
}

// RetentionPublisher writes one gateway's part of the Retention.
type RetentionPublisher struct {
	client    *Client
	self      *wire.Member
	voteLease sharedLease
}

// NewRetentionPublisher returns the publisher of the gateway self. Each vote is kept for at least voteTTL.
func (c *Client) NewRetentionPublisher(self *wire.Member, voteTTL time.Duration) *RetentionPublisher {
	return &RetentionPublisher{client: c, self: self, voteLease: sharedLease{ttl: voteTTL}}
}

// Publish replaces Retention.Table by next, and stores digest as the gateway's vote and, until the client's registration
// ends, as its digest. It does nothing if the table differs from previous, so a digest proves that the table includes its
// gateway's part.
func (p *RetentionPublisher) Publish(ctx context.Context, digest, previous, next []byte) error {
	const key = retentionPrefix + retentionTableName
	leaseID := p.client.leaseID.Load()
	if leaseID == 0 {
		return nil // The caller repeats it until the watch shows its digest.
	}
	voteLeaseID, err := p.voteLease.acquire(p.client)
	if err != nil {
		return err
	}
	write := &pb.TxnRequest{
		Compare: []*pb.Compare{requireAbsent(key)},
		Success: []*pb.RequestOp{
			newPut(retentionPrefix+strconv.FormatUint(uint64(p.self.ID), 10), string(digest), leaseID),
			newPut(retentionPrefix+retentionVotePrefix+p.self.Name, string(digest), voteLeaseID),
		},
	}
	if len(previous) > 0 {
		write.Compare[0] = requireValue(key, pb.Compare_EQUAL, string(previous))
	}
	if !bytes.Equal(next, previous) {
		write.Success = append(write.Success, newPut(key, string(next), 0))
	}
	err = p.client.commitOperations(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: write}})
	if isLeaseNotFound(err) {
		p.voteLease.invalidate()
	}
	return err
}
