package overview_test

import (
	"errors"
	"fmt"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/operations/overview/overviewtest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const concurrency = 32

func requireEqual[T any](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatalf("%s (-expected +actual):\n%s", description, difference)
	}
}

func newCollector(nodeCount, rackCount int) (*overviewtest.Cluster, *overview.Collector) {
	cluster := overviewtest.NewCluster(nodeCount, rackCount)
	cluster.AddGateway()
	return cluster, overview.NewCollector(cluster.ListCells, cluster, concurrency)
}

func collectSnapshot(t *testing.T, collector *overview.Collector) *overview.Snapshot {
	t.Helper()
	return collector.CollectCluster(t.Context())
}

func requireNodes(t *testing.T, snapshot *overview.Snapshot, expected ...string) {
	t.Helper()
	var actual []string
	for _, node := range snapshot.Nodes {
		actual = append(actual, fmt.Sprintf("%s/%s %s", node.Rack, node.Name, node.State))
	}
	requireEqual(t, "nodes", actual, expected)
}

func TestSilentRackCostsOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, collector := newCollector(2000, 50)
		for index := 2; index < 2000; index += 50 {
			cluster.SilenceMember(index)
		}
		startTime := time.Now()
		snapshot := collectSnapshot(t, collector)
		requireEqual(t, "duration", time.Since(startTime), 1100*time.Millisecond)
		requireEqual(t, "only silent members exceed the concurrency", cluster.MaxPendingCount <= 40+concurrency, true)
		requireEqual(t, "warnings", snapshot.Warnings, []string{
			"racks down: rack-2", "unreachable: node-2, node-52, node-102, node-152, node-202 and 35 more",
			"over the measured limit of 250 nodes in a cell, so recovery may be slow: cell-0 (2000)",
		})
		requireEqual(t, "error in the third rack", snapshot.Nodes[80].Error, "no response from http://node-2.invalid within 1s")
	})
}

func TestVerdict(t *testing.T) {
	type cluster = *overviewtest.Cluster
	addEvent := func(age time.Duration, event history.Summary) func(cluster) {
		event.Time = time.Now().Add(-age)
		return func(c cluster) { c.GetReport(0).Events = []history.Summary{event} }
	}
	addDeparted := func(isDrained bool) func(cluster) {
		return func(c cluster) {
			c.Departed = []directory.RosterEntry{{Kind: wire.KindNode, Name: "node-9", Rack: "rack-9", IsDrained: isDrained}}
		}
	}
	refusal := history.Summary{Kind: history.Refusal, Cause: "no_capacity", Count: 4}
	for _, test := range []struct {
		change   func(cluster)
		expected string
	}{
		{addDeparted(true), "healthy []"},
		{addDeparted(false), "degraded [racks down: rack-9 gone without a drain: node-9]"},
		{func(c cluster) { c.GetReport(0).State = overview.StateDraining }, "healthy []"},
		{func(c cluster) { c.GetReport(3).State = overview.StateNotReady }, "critical [no gateway is ready not ready: gateway-0]"},
		{func(c cluster) { c.GetReport(0).Load.AwaitingMemory = 1 }, "degraded [no memory for the blocks of running turns, so new turns are refused: node-0]"},
		{func(c cluster) { c.GetReport(0).Load.Repairing = 2 }, "degraded [sessions without full protection: 2]"},
		{func(c cluster) {
			c.Coordinators = []directory.CoordinatorStatus{{Name: "a", Alarms: []string{"alarm:NOSPACE"}}}
		}, "degraded [not ready: a]"},
		{func(c cluster) {
			c.Coordinators = []directory.CoordinatorStatus{{Name: "a", VersionError: errors.New("etcd 3.5.9 is not supported")}}
		}, "degraded [etcd 3.5.9 is not supported: a]"},
		{addEvent(0, refusal), "critical [requests refused in the last minute: 4 (no_capacity)]"},
		{addEvent(2*time.Minute, refusal), "healthy []"},
		{addEvent(0, history.Summary{Kind: history.Shortage, Cause: "memory", Count: 1}), "degraded [refusing requests for lack of memory: node-0]"},
		{addEvent(0, history.Summary{Kind: history.Pause, Count: 1, MaxSeconds: 4}), "critical [a stream paused for 4.0 s in the last 10 minutes]"},
		{addEvent(9*time.Minute, history.Summary{Kind: history.Failure, Cause: "session_lost", Count: 15}), "critical [sessions failed in the last 10 minutes: 15 (session_lost)]"},
	} {
		c, collector := newCollector(3, 3)
		test.change(c)
		snapshot := collectSnapshot(t, collector)
		requireEqual(t, "verdict", fmt.Sprintf("%s %s", snapshot.Health, snapshot.Warnings), test.expected)
	}
}

func TestRepairsDoNotDisplaceTheCrash(t *testing.T) {
	cluster, collector := newCollector(1, 1)
	report := cluster.GetReport(0)
	crash := history.Summary{Time: time.Now().Add(-9 * time.Minute), Kind: history.Failover, Cause: "owner_crashed", Peer: "node-9", Count: 3}
	report.Events = []history.Summary{crash}
	for index := range 2000 {
		eventTime := crash.Time.Add(time.Duration(index) * time.Second / 4)
		report.Events = append(report.Events,
			history.Summary{Time: eventTime, Kind: history.Repair, Count: 1},
			history.Summary{Time: eventTime, Kind: history.Move, Peer: fmt.Sprint("node-", index), Count: 1})
	}
	snapshot := collectSnapshot(t, collector)
	requireEqual(t, "first row", snapshot.Digest[0], crash)
	requireEqual(t, "oldest event", snapshot.Events[len(snapshot.Events)-1].Time.Sub(crash.Time), 0)
	requireEqual(t, "repairs in the last row", snapshot.Digest[len(snapshot.Digest)-1].Count, 2000)
	requireEqual(t, "total of moves", snapshot.EventTotals[history.Move].Count, 2000)
}

func TestRestartedNodeReplacesItsPredecessor(t *testing.T) {
	cluster, collector := newCollector(1, 1)
	collectSnapshot(t, collector)
	cluster.GetReport(0).ID = 7
	requireNodes(t, collectSnapshot(t, collector), "rack-0/node-0 unreachable")
	restarted := *cluster.Members[0]
	restarted.ID, cluster.Members[0] = 7, &restarted
	requireNodes(t, collectSnapshot(t, collector), "rack-0/node-0 ready")
}

func TestDirectoryOutageKeepsPreviousMembership(t *testing.T) {
	cluster, collector := newCollector(2, 2)
	collectSnapshot(t, collector)
	cluster.DirectoryError = errors.New("no quorum")
	snapshot := collectSnapshot(t, collector)
	requireNodes(t, snapshot, "rack-0/node-0 ready", "rack-1/node-1 ready")
	expected := overview.Verdict{Health: overview.Critical, Notes: []string{}, Warnings: []string{
		"the coordinators have no quorum, or it is unreachable: new sessions are refused and failovers wait",
	}}
	requireEqual(t, "verdict", snapshot.Verdict, expected)
	requireEqual(t, "verdict without a previous membership", collectSnapshot(t, overview.NewCollector(cluster.ListCells, cluster, 1)).Verdict, expected)
}

func TestMinorityFingerprintIsReported(t *testing.T) {
	cluster, collector := newCollector(3, 3)
	cluster.Members[0].Fingerprint = "model-0"
	expected := []string{`engine fingerprint "model-0" differs from the most common one, "model-1", so these nodes pair only with each other: node-0`}
	detail, err := collector.CollectMember(t.Context(), "node-0")
	requireEqual(t, "error", err, nil)
	requireEqual(t, "member warnings", detail.Warnings, expected)
	requireEqual(t, "query count", cluster.QueryCount, 1)
	requireEqual(t, "cluster warnings", collectSnapshot(t, collector).Warnings, expected)
}

func TestOtherModelIsNoMismatch(t *testing.T) {
	cluster, collector := newCollector(3, 3)
	cluster.Members[0].Fingerprint = "model-0"
	cluster.Members[0].Models = []string{"other"}
	requireEqual(t, "warning count", len(collectSnapshot(t, collector).Warnings), 0)
}

func TestCollectSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, collector := newCollector(2, 2)
		cluster.Records = map[string]wire.Record{
			"acme/live":   {Epoch: 2, Owner: 1, Buddies: []wire.MemberID{2, 9}},
			"acme/silent": {Epoch: 1, Owner: 2, Buddies: []wire.MemberID{1}},
			"acme/lost":   {Epoch: 3, Failure: wire.CodeSessionLost},
		}
		for _, summary := range []session.Summary{
			{Key: "other/live", IsOwner: true},
			{Key: "acme/live", IsOwner: true, Generating: true, Repairing: true, Standby: "node-5", CompleteCopies: 1, LastEventID: 5, ContextTokens: 8},
			{Key: "acme/silent", LastEventID: 1, ContextTokens: 2},
		} {
			cluster.Responses["http://node-0.invalid"+overview.ReplicaPath+"?key="+url.QueryEscape(summary.Key)] = summary
		}
		const timeoutError = "unreachable: no response from http://node-1.invalid within 1s"
		for _, expected := range []*overview.Session{
			{ID: "live", Tenant: "acme", State: "generating", Epoch: 2, Protection: "repairing", Standby: "node-5", CompleteCopies: 1, Replicas: []overview.Replica{
				{Role: "owner", Node: "node-0", Rack: "rack-0", LastEventID: 5, ContextTokens: 8},
				{Role: "buddy", Node: "node-1", Rack: "rack-1", Error: timeoutError},
				{Role: "buddy", Error: "member 9 is no longer registered"},
			}},
			{ID: "silent", Tenant: "acme", State: "unknown", Epoch: 1, Replicas: []overview.Replica{
				{Role: "owner", Node: "node-1", Rack: "rack-1", Error: timeoutError},
				{Role: "buddy", Node: "node-0", Rack: "rack-0", LastEventID: 1, ContextTokens: 2},
			}},
			{ID: "lost", Tenant: "acme", State: "failed", Epoch: 3, Failure: wire.CodeSessionLost, Replicas: []overview.Replica{}},
		} {
			actual, err := collector.CollectSession(t.Context(), "acme", expected.ID)
			requireEqual(t, "error", err, nil)
			expected.Cell, expected.Events = "cell-0", []history.Event{}
			requireEqual(t, "session", actual, expected)
		}
		if _, err := collector.CollectSession(t.Context(), "", "live"); !errors.Is(err, overview.ErrNotFound) {
			t.Errorf("error without the tenant is %v, expected %v", err, overview.ErrNotFound)
		}
	})
}

func TestCollectSessionAcceptsQuotedIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, collector := newCollector(1, 1)
		record := wire.Record{Epoch: 1, Owner: 1}
		cluster.Records = map[string]wire.Record{"/AB27": record, "/msg_1": record, "/1": record}
		const pastedID = " “resp_AB27_0”,\r\n"
		for quotedID, expected := range map[string]string{
			"AB27": "AB27", "resp_AB27_0": "AB27", "msg_AB27": "AB27", "msg_AB27_31": "AB27", "fc_AB27_31_2": "AB27", "fc_AB27_31-99_2": "AB27",
			"chatcmpl-AB27": "AB27", "chatcmpl-AB27_9": "AB27", "cmpl-AB27": "AB27", pastedID: "AB27", "msg_1": "msg_1",
		} {
			actual, err := collector.CollectSession(t.Context(), "", quotedID)
			requireEqual(t, "error for "+quotedID, err, nil)
			requireEqual(t, "session of "+quotedID, actual.ID, expected)
		}
		_, err := collector.CollectSession(t.Context(), "", "run-1")
		requireEqual(t, "run-1 is not found", errors.Is(err, overview.ErrNotFound), true)
	})
}

func TestPausesOfAnEndedSessionAreExplained(t *testing.T) {
	cluster, collector := newCollector(1, 1)
	getTime := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	const search = overview.SearchPath + "?id=chatcmpl-A&id=A"
	cluster.Responses["http://gateway-0.invalid"+search] = overview.SearchResult{Keys: []string{"/A"}}
	const query = overview.EventsPath + "?key=%2FA"
	cluster.Responses["http://node-0.invalid"+query] = []history.Event{
		{Time: getTime(1), Kind: history.Move, Cause: "rebalance", Epoch: 2},
		{Time: getTime(10), Kind: history.Failover, Cause: "owner_crashed", Peer: "node-7", Epoch: 3},
		{Time: getTime(11), Kind: history.Move, Cause: "overload", Epoch: 4},
	}
	cluster.Responses["http://gateway-0.invalid"+query] = []history.Event{
		{Time: getTime(12), Kind: history.Pause, Seconds: 2.5, Epoch: 4},
		{Time: getTime(20), Kind: history.Pause, Seconds: 0.1, Epoch: 5},
	}
	actual, err := collector.CollectSession(t.Context(), "", "chatcmpl-A")
	requireEqual(t, "error", err, nil)
	requireEqual(t, "state", actual.State, "ended")
	requireEqual(t, "pauses", actual.Events[3:], []history.Event{
		{Time: getTime(12), Kind: history.Pause, Cause: "owner_crashed", Peer: "node-7", Seconds: 2.5, Epoch: 4},
		{Time: getTime(20), Kind: history.Pause, Cause: "unknown", Seconds: 0.1, Epoch: 5},
	})
}
