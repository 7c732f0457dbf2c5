package directory

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// A client creates and deletes the ID of a rolled-back session before any node has read that session.
func TestIDReusedAfterRollbackStaysDeleted(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	client, start := openClient(t, coordinators.ListEndpoints()...), time.Now()
	client.failureLease.ttl = time.Hour
	client.registerNode(1, "a")
	rollBack(t, coordinators, func() { client.createRecord("t/s", newRecord(1, 1)) })
	var reused wire.DirectoryResult
	waitUntil(t, "the ID has a new session", func() bool {
		reused = client.createRecord("t/s", newRecord(2, 1))
		return reused.Record.UID == 2
	})
	client.swapRecord("t/s", reused.Version, wire.Record{})
	client.callUntilSuccess(wire.DirectoryRequest{Key: "t/s", Known: wire.KnownSession{UID: 1, Age: time.Since(start)}})
	var violations []string
	if record := client.readRecord("t/s").Record; record.Exists() {
		violations = append(violations, fmt.Sprintf("the deleted ID has UID %d with the failure %q", uint64(record.UID), record.Failure))
	}
	knownissue.Issue{Violation: `^the deleted ID has UID 1 with the failure "session_lost"$`}.CheckViolations(t, violations...)
}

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
