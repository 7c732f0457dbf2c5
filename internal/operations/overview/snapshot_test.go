package overview_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestStoredHistoryCountsOnlyWithoutReport(t *testing.T) {
	cluster, collector := newCollector(3, 3)
	loss := history.Summary{Time: time.Now(), Kind: history.Failure, Cause: "session_lost", Count: 10}
	expired := history.Summary{Time: time.Now().Add(-history.Window - time.Second), Kind: history.Failure, Count: 1}
	stored, err := json.Marshal(history.Summaries{Events: []history.Summary{loss, expired}})
	requireEqual(t, "error", err, nil)
	cluster.GetReport(0).Events = []history.Summary{loss}
	cluster.Histories = map[wire.MemberID][]byte{cluster.Members[0].ID: stored, 99: stored}
	requireEqual(t, "warnings", collectSnapshot(t, collector).Warnings, []string{"sessions failed in the last 10 minutes: 20 (session_lost)"})
}

func TestPauseStaysWithItsCause(t *testing.T) {
	cluster, collector := newCollector(1, 1)
	crashTime, drainTime := time.Now().Add(-2*time.Minute), time.Now().Add(-110*time.Second)
	cluster.GetReport(0).Events = []history.Summary{
		{Time: crashTime, Kind: history.Failover, Cause: "owner_crashed", Peer: "node-7", Count: 3},
		{Time: crashTime, Kind: history.Pause, Count: 3, MaxSeconds: 0.2},
		{Time: drainTime, Kind: history.Move, Cause: "drain", Peer: "node-8", Count: 5},
		{Time: drainTime, Kind: history.Pause, Count: 5, MaxSeconds: 0.03},
		{Time: time.Now(), Kind: history.Failover, Cause: "owner_crashed", Peer: "node-7", Count: 1},
		{Time: time.Now(), Kind: history.Pause, Count: 1, MaxSeconds: 0.1},
	}
	var rows []string
	for _, row := range collectSnapshot(t, collector).Digest {
		if row.Kind == history.Pause {
			rows = append(rows, fmt.Sprintf("%s %s %d %v", row.Cause, row.Peer, row.Count, row.MaxSeconds))
		}
	}
	requireEqual(t, "pauses", rows, []string{"owner_crashed node-7 1 0.1", "drain node-8 5 0.03", "owner_crashed node-7 3 0.2"})
}

func TestProtectedCountOmitsSessionsOfDeadOwners(t *testing.T) {
	cluster, collector := newCollector(2, 2)
	cluster.GetReport(0).Load = overview.Load{Owned: 30, Repairing: 58, Ownerless: 30}
	cluster.GetReport(1).Load = overview.Load{Owned: 30, Repairing: 58}
	requireEqual(t, "protected sessions", collectSnapshot(t, collector).Total.Protected, 2)
}

func TestIdleSessionsWithTwoLogsAreOnlyNoted(t *testing.T) {
	cluster, collector := newCollector(3, 3)
	cluster.GetReport(0).Load.Repairing, cluster.GetReport(0).Load.Deferred = 40, 40
	requireEqual(t, "verdict", collectSnapshot(t, collector).Verdict, overview.Verdict{
		Health: overview.Healthy, Warnings: []string{}, Notes: []string{"idle sessions that have two logs, and get a further copy in the background: 40"},
	})
}

func TestHeadroomFollowsMemory(t *testing.T) {
	for _, test := range []struct {
		name                string
		reservedMiB, logMiB int64
		expectedHeadroom    int
		expectedResource    wire.Resource
	}{{"slots", 0, 0, 374, wire.ResourceSlots}, {"blocks", 30, 0, 4, wire.ResourceMemory}, {"logs", 20, 20, 0, wire.ResourceMemory}} {
		cluster, collector := newCollector(3, 3)
		for index := range 3 {
			cluster.GetReport(index).Load = overview.Load{
				Streams: 5, Owned: 5, Backed: 5, Standing: 5, BuddyCount: 1, Headroom: 187, HeadroomResource: wire.ResourceSlots,
				ReservedBytes: test.reservedMiB << 20, LogBytes: test.logMiB << 20, MaxReservedBytes: 40 << 20, MaxLogBytes: 20 << 20,
			}
		}
		total := collectSnapshot(t, collector).Total
		requireEqual(t, "headroom limited by "+test.name, total.Headroom, test.expectedHeadroom)
		requireEqual(t, "HeadroomResource", total.HeadroomResource, test.expectedResource)
	}
}

func TestHeadroomNamesTheRestoreLimit(t *testing.T) {
	cluster, collector := newCollector(3, 3)
	for index := range 3 {
		cluster.GetReport(index).Load = overview.Load{Streams: 2, Headroom: 1, HeadroomResource: wire.ResourceRestore}
	}
	total := collectSnapshot(t, collector).Total
	requireEqual(t, "headroom", fmt.Sprint(total.Headroom, " ", total.HeadroomResource), "3 restore")
}
