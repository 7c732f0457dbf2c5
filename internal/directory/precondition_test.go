package directory

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newFailure creates a record with key, and returns the swap that fails it.
func (c *testClient) newFailure(key string, precondition wire.Precondition) wire.DirectoryRequest {
	failed := wire.Record{UID: 1, Epoch: 2, Failure: wire.CodeSessionLost}
	return wire.DirectoryRequest{Action: wire.DirectorySwap, Key: key, Version: c.createRecord(key, newRecord(1, 1)).Version, Next: failed, Precondition: &precondition}
}

func TestSwapRequiresItsPrecondition(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	client, other := openClient(t, endpoints...), openClient(t, endpoints...)
	expectConflicts := func(key string, precondition wire.Precondition, expected ...wire.MemberID) {
		t.Helper()
		result := client.callUntilSuccess(client.newFailure(key, precondition))[0]
		assertEqual(t, expected, listIDs(result.Conflicts))
		assertEqual(t, len(expected) > 0, result.Record.Epoch == 1)
	}
	client.registerNode(1, "first")
	deregister := other.registerNode(2, "second")
	second := []wire.MemberID{2}
	expectConflicts("registered", wire.Precondition{Ended: second}, 2)
	expectConflicts("unlisted", wire.Precondition{AllNodes: []wire.MemberID{1}}, 2)
	expectConflicts("listed", wire.Precondition{AllNodes: []wire.MemberID{1, 2}})
	deregister()
	expectConflicts("not dialed", wire.Precondition{Ended: second, Unknown: second}, 2)
	expectConflicts("ended", wire.Precondition{Ended: second})
	openClient(t, endpoints...).registerNode(4, "new name")
	waitUntil(t, "the new name replaces the departed node", func() bool { return len(client.requireRoster().Departed) == 0 })
	expectConflicts("replaced", wire.Precondition{Ended: second, Unknown: second}, 2)
	deregister = other.registerNode(3, "second")
	expectConflicts("restarted", wire.Precondition{Ended: second, Unknown: second})
	third, successor := []wire.MemberID{3}, client.requireRoster().Members[2]
	deregister()
	expectConflicts("refusing", wire.Precondition{Ended: third, Unknown: third}, 3)
	assertNoError(t, client.MarkExited(t.Context(), successor))
	expectConflicts("exited", wire.Precondition{Ended: third, Unknown: third})
}

// TestRegistrationInvalidatesDelayedSwap lets a node register and leave again between the
// verification of a precondition and its transaction.
func TestRegistrationInvalidatesDelayedSwap(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	client, other := openClient(t, endpoints...), openClient(t, endpoints...)
	client.registerNode(1, "first")
	other.registerNode(2, "second")()
	for key, precondition := range map[string]wire.Precondition{"ended": {Ended: []wire.MemberID{2}}, "all": {AllNodes: []wire.MemberID{1}}} {
		swap := &call{DirectoryRequest: client.newFailure(key, precondition)}
		swap.Next = newRecord(1, 2)
		operation, _, err := client.buildOperation(&swap.DirectoryRequest)
		assertNoError(t, err)
		operations, results := []*pb.RequestOp{operation}, make([]wire.DirectoryResult, 1)
		assertNoError(t, client.applyPreconditions([]*call{swap}, operations, results))
		assertEqual(t, 0, len(results[0].Conflicts))
		openClient(t, endpoints...).registerNode(2, "second")()
		assertNoError(t, client.commitOperations(t.Context(), operations...))
		assertEqual(t, 1, client.readRecord(key).Record.Epoch)
	}
}
