package overview_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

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
	return cluster, overview.NewCollector(cluster, cluster, concurrency)
}

func collectSnapshot(t *testing.T, collector *overview.Collector) *overview.Snapshot {
	t.Helper()
	snapshot, err := collector.CollectCluster(t.Context())
	requireEqual(t, "error", err, nil)
	return snapshot
}

func requireNodes(t *testing.T, snapshot *overview.Snapshot, expected ...string) {
	t.Helper()
	var actual []string
	for _, node := range snapshot.Nodes {
		actual = append(actual, fmt.Sprintf("%s/%s %s", node.Rack, node.Name, node.State))
	}
	requireEqual(t, "nodes", actual, expected)
}

func TestSilentRackCostsTwoTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, collector := newCollector(2000, 50)
		for index := 2; index < 2000; index += 50 {
			cluster.SilenceMember(index)
		}
		startTime := time.Now()
		snapshot := collectSnapshot(t, collector)
		requireEqual(t, "duration", time.Since(startTime), 2*time.Second)
		requireEqual(t, "concurrent queries", cluster.MaxPendingCount, concurrency)
		requireEqual(t, "warnings", snapshot.Warnings, []string{"unreachable: node-2, node-52, node-102, node-152, node-202 and 35 more"})
		requireEqual(t, "error in the third rack", snapshot.Nodes[80].Error, "no response from http://node-2.invalid within 1s")
	})
}

func TestDepartedNodeAndItsEventsStayForHistoryWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, collector := newCollector(2, 2)
		failover := overview.Event{Time: time.Now(), Kind: overview.EventFailover, Cause: "owner_crashed", Peer: "node-9", SessionCount: 3, MaxSeconds: 0.1}
		cluster.GetReport(0).Events = []overview.Event{failover}
		failover.MaxSeconds = 0.2
		cluster.GetReport(1).Events = []overview.Event{failover}
		requireEqual(t, "streams", collectSnapshot(t, collector).Total.Streams, 237)

		cluster.Members = cluster.Members[:1]
		time.Sleep(overview.HistoryWindow)
		snapshot := collectSnapshot(t, collector)
		requireNodes(t, snapshot, "/node-9 gone", "rack-0/node-0 ready", "rack-1/node-1 gone")
		requireEqual(t, "streams", snapshot.Total.Streams, 100)
		failover.SessionCount = 6
		requireEqual(t, "events", snapshot.Events, []overview.Event{failover})

		time.Sleep(time.Second)
		snapshot = collectSnapshot(t, collector)
		requireNodes(t, snapshot, "rack-0/node-0 ready")
		requireEqual(t, "events", snapshot.Events, []overview.Event{})
	})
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
	cluster, collector := newCollector(1, 1)
	collectSnapshot(t, collector)
	cluster.DirectoryError = errors.New("no quorum")
	snapshot := collectSnapshot(t, collector)
	requireNodes(t, snapshot, "rack-0/node-0 ready")
	requireEqual(t, "warnings", snapshot.Warnings, []string{"the membership may be outdated: list the members in etcd: no quorum"})

	if _, err := overview.NewCollector(cluster, cluster, 1).CollectCluster(t.Context()); !errors.Is(err, cluster.DirectoryError) {
		t.Errorf("error without a previous membership is %v, expected %v", err, cluster.DirectoryError)
	}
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

func TestCollectSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, collector := newCollector(2, 2)
		cluster.Records = map[string]wire.Record{
			"acme/live":   {Epoch: 2, Owner: 1, Buddies: []wire.MemberID{2, 9}},
			"acme/silent": {Epoch: 1, Owner: 2, Buddies: []wire.MemberID{1}},
			"acme/lost":   {Epoch: 3, Failure: wire.CodeSessionLost},
		}
		cluster.Responses["http://node-0.invalid/v1/sessions"] = map[string][]session.Summary{"sessions": {
			{Key: "other/live", IsOwner: true},
			{Key: "acme/live", IsOwner: true, Generating: true, Repairing: true, LastEventID: 5, ContextTokens: 8},
			{Key: "acme/silent", LastEventID: 1, ContextTokens: 2},
		}}
		const timeoutError = "unreachable: no response from http://node-1.invalid within 1s"
		for _, expected := range []*overview.Session{
			{ID: "live", Tenant: "acme", State: "generating", Epoch: 2, Protection: "repairing", Replicas: []overview.Replica{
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
			requireEqual(t, "session", actual, expected)
		}
		if _, err := collector.CollectSession(t.Context(), "", "live"); !errors.Is(err, overview.ErrNotFound) {
			t.Errorf("error without the tenant is %v, expected %v", err, overview.ErrNotFound)
		}
	})
}
