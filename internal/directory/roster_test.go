package directory

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func (c *testClient) requireRoster() Roster {
	c.t.Helper()
	roster, err := c.ReadRoster(c.t.Context())
	assertNoError(c.t, err)
	return roster
}

func TestRosterKeepsDepartedMembers(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	deregister := client.registerNode(1, "first")
	first := client.requireRoster().Members[0]
	assertNoError(t, client.ForgetMember(t.Context(), newRosterEntry(first))) // It is registered, so it stays.
	deregister()
	assertEqual(t, Roster{Departed: []RosterEntry{newRosterEntry(first)}}, client.requireRoster())

	deregister = client.registerNode(2, "replacement")
	waitUntil(t, "the new name replaces the dead member", func() bool { return len(client.requireRoster().Departed) == 0 })
	replacement := client.requireRoster().Members[0]
	deregister()
	expected := newRosterEntry(replacement)
	predecessor := *replacement
	predecessor.ID = 3
	assertNoError(t, client.MarkDrained(t.Context(), &predecessor))
	assertEqual(t, []RosterEntry{expected}, client.requireRoster().Departed)

	assertNoError(t, client.MarkDrained(t.Context(), replacement))
	expected.IsDrained = true
	assertEqual(t, []RosterEntry{expected}, client.requireRoster().Departed)
	assertNoError(t, client.ForgetMember(t.Context(), expected))
	assertEqual(t, Roster{}, client.requireRoster())
}

func TestProbeFindsCoordinatorsBeyondTheEndpoints(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.NewCluster(t, 3)
	cluster.Start()
	endpoints := cluster.ListEndpoints()
	client := openClient(t, endpoints[0])
	client.registerNode(1, "node")
	cluster[1].Stop()
	cluster[2].Stop()
	statuses := client.ProbeCoordinators(t.Context())
	assertEqual(t, 3, len(statuses))
	for _, status := range statuses {
		assertEqual(t, true, slices.Contains(endpoints, status.Address))
		assertEqual(t, status.Address == endpoints[0], status.Err == nil)
	}
	assertEqual(t, false, client.CheckQuorum(t.Context()) == nil)
	assertEqual(t, 1, len(client.requireRoster().Members))
}

func TestSecondNameOfAProcessIsNotExpectedToRun(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	client.registerNode(1, "first")()
	client.registerNode(1, "first-draining")()
	assertEqual(t, []RosterEntry{{ID: 1, Kind: "node", Name: "first"}}, client.requireRoster().Departed)
}

// The roster entries of 6a90e0b have no address.
func TestDepartedNodeHasAddressOfItsRegistration(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	etcd := client.preferred.Load()
	putValue := func(key, value string) (revision int64) {
		response, err := etcd.Put(t.Context(), &pb.PutRequest{Key: []byte(key), Value: []byte(value)})
		assertNoError(t, err)
		return response.Header.Revision
	}
	requireAddress := func(compactedRevision int64, expected string) {
		t.Helper()
		_, err := etcd.Compact(t.Context(), &pb.CompactionRequest{Revision: compactedRevision})
		assertNoError(t, err)
		assertEqual(t, expected, client.ListDepartedNodes(t.Context())[0].Address)
	}
	node := &wire.Member{ID: 1, Kind: wire.KindNode, Name: "old", Address: "127.0.0.1:7000"}
	entry := RosterEntry{ID: node.ID, Kind: node.Kind, Name: node.Name}
	putValue(formatMemberKey(node), encodeMember(node))
	registeredAt := putValue(entry.formatKey(rosterPrefix), entry.encodeValue())
	const writeCount = 20
	for index := range 3 * writeCount {
		putValue("/tandem/other", "")
		if index == writeCount-1 {
			_, err := etcd.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte(formatMemberKey(node))})
			assertNoError(t, err)
		}
	}
	requireAddress(registeredAt, node.Address)
	requireAddress(registeredAt+writeCount, node.Address)
	requireAddress(registeredAt+writeCount+1, "")
}
