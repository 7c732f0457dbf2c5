package directory

import (
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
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
	longtest.SkipUnlessEnabled(t)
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
