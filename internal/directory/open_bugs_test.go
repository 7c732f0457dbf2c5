package directory

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// Without the address of a crashed node of 6a90e0b, a new gateway has no proof of its end for membership.ReturnTimeout.
func TestDepartedNodeHasAddressAfterCompaction(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	node := &wire.Member{ID: 1, Kind: wire.KindNode, Name: "old", Address: "127.0.0.1:7000"}
	entry := RosterEntry{ID: node.ID, Kind: node.Kind, Name: node.Name}
	assertNoError(t, client.commitOperations(t.Context(),
		newPut(formatMemberKey(node), encodeMember(node), 0), newPut(entry.formatKey(rosterPrefix), entry.encodeValue(), 0)))
	etcd := client.preferred.Load()
	deletion, err := etcd.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte(formatMemberKey(node))})
	assertNoError(t, err)
	_, err = etcd.Compact(t.Context(), &pb.CompactionRequest{Revision: deletion.Header.Revision})
	assertNoError(t, err)
	var departed []*wire.Member
	waitUntil(t, "the node is listed", func() bool {
		departed = client.ListDepartedNodes(t.Context())
		return len(departed) == 1
	})
	var violations []string
	if departed[0].Address != node.Address {
		violations = append(violations, fmt.Sprintf("the address is %q", departed[0].Address))
	}
	knownissue.Issue{Violation: `^the address is ""$`}.CheckViolations(t, violations...)
}
