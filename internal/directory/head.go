package directory

import (
	"context"
	"errors"
	"net"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// historyHead is a value of wire.HeadKey, which identifies the directory's history up to its write.
// A revision does not: later writes make up for lost ones, and an etcd member with a damaged
// record counts other revisions than the rest. The put of a head depends on no record.
type historyHead struct {
	// writeCount is the key's version in etcd.
	writeCount int64
	value      string
	// revisionHint is a recent revision with this value.
	revisionHint int64
	source       responseSource
}

// responseSource is equal for the responses of one etcd process in one raft term, which are all from one history.
type responseSource struct {
	// localAddress is one pointer for each connection.
	localAddress       net.Addr
	memberID, raftTerm uint64
}

// decodeHead takes the response to newVersionRange.
func decodeHead(header *pb.ResponseHeader, pairs []*mvccpb.KeyValue, localAddress net.Addr) historyHead {
	pair := findPair(pairs, wire.HeadKey)
	return historyHead{
		writeCount: pair.GetVersion(), value: string(pair.GetValue()),
		// A coordinator may have merged the transaction with a later one that replaces the head in the same revision.
		revisionHint: max(header.GetRevision()-1, pair.GetModRevision()),
		source:       responseSource{localAddress, header.GetMemberId(), header.GetRaftTerm()},
	}
}

// lacksHistory reports whether this endpoint, which has just returned current, lacks a write of
// known, which it should have applied. It sends a request only after a change of the connection or the leader.
func (k monotonicKV) lacksHistory(ctx context.Context, known, current directoryVersion) (bool, error) {
	switch {
	case !known.hasSameGeneration(current):
		return current.isBehind(known), nil
	case known.head.writeCount == 0, current.head.value == known.head.value,
		known.head.source == current.head.source && current.head.writeCount > known.head.writeCount:
		return false, nil
	}
	// The search by writeCount normally ends at the hint, even if a damaged member has miscounted.
	low, high := int64(1), current.revision
	for revision := min(known.head.revisionHint, high); low <= high; revision = low + (high-low)/2 {
		response, err := k.KVClient.Range(ctx, &pb.RangeRequest{Key: []byte(wire.HeadKey), Revision: revision, Serializable: true})
		if err == nil && response.Header.GetClusterId() != known.clusterID {
			err = errOutdatedResponse
		}
		switch pair := findPair(response.GetKvs(), wire.HeadKey); {
		case err != nil && !errors.Is(err, rpctypes.ErrGRPCCompacted):
			return false, err
		case string(pair.GetValue()) == known.head.value:
			return false, nil
		case pair.GetVersion() < known.head.writeCount:
			low = revision + 1
		case pair.GetVersion() > known.head.writeCount:
			high = revision - 1
		default:
			return true, nil
		}
	}
	// With a later head, a compaction has removed the evidence.
	return current.head.writeCount <= known.head.writeCount, nil
}
