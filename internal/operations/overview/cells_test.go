package overview_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestFrozenCellDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, collector := newCollector(2000, 50)
		cells := cluster.DivideIntoCells(16)
		healthy := collectSnapshot(t, collector)
		requireEqual(t, "warnings", healthy.Warnings, []string{})
		requireEqual(t, "query count", cluster.QueryCount, 2001)

		cells[1].DirectoryError, cells[1].Delay = context.DeadlineExceeded, time.Second
		for index := 125; index < 250; index++ {
			cluster.SilenceMember(index)
		}
		startTime := time.Now()
		snapshot := collectSnapshot(t, collector)
		requireEqual(t, "duration", time.Since(startTime), 2300*time.Millisecond)
		requireEqual(t, "warnings", snapshot.Warnings, []string{
			"the coordinators have no quorum, or it is unreachable, so failovers wait in: cell-1",
			"unreachable: node-150, node-200, node-151, node-201, node-152 and 120 more",
		})
		requireEqual(t, "streams", snapshot.Total.Streams, healthy.Total.Streams-healthy.Cells[1].Total.Streams)
		requireEqual(t, "headroom", snapshot.Total.Headroom, healthy.Total.Headroom-healthy.Cells[1].Total.Headroom)
	})
}

func TestOnlyCellsThatTakeSessionsHaveHeadroom(t *testing.T) {
	cluster, collector := newCollector(12, 4)
	cells := cluster.DivideIntoCells(3)
	healthy := collectSnapshot(t, collector)
	requireEqual(t, "a healthy cell has headroom", healthy.Cells[0].Total.Headroom > 0, true)
	cells[1].State, cells[2].DirectoryError = cell.Draining, context.DeadlineExceeded
	snapshot := collectSnapshot(t, collector)
	requireEqual(t, "headroom of cell-1 and cell-2", snapshot.Cells[1].Total.Headroom+snapshot.Cells[2].Total.Headroom, 0)
	requireEqual(t, "total headroom", snapshot.Total.Headroom, healthy.Cells[0].Total.Headroom)
	requireEqual(t, "omitted cells with a previous membership", snapshot.OmittedCells, nil)
}

func TestCellWithUnknownNodesIsNamed(t *testing.T) {
	cluster, collector := newCollector(4, 2)
	cluster.DivideIntoCells(2)[1].DirectoryError = context.DeadlineExceeded
	requireEqual(t, "second warning", collectSnapshot(t, collector).Warnings[1], "no coordinator answers, so the totals omit the nodes of: cell-1")
}

func TestCellBeyondMeasuredSizeIsReported(t *testing.T) {
	cluster, collector := newCollector(250, 7)
	for index := range 250 {
		cluster.GetReport(index).Load.Owned = 5000
	}
	for index := 1; index <= 4; index++ {
		cluster.Members[index].Rack = "rack-0"
	}
	requireEqual(t, "warnings at the limits", collectSnapshot(t, collector).Warnings, []string{})
	cluster.Members = append(cluster.Members, cluster.Members[0])
	requireEqual(t, "warnings", collectSnapshot(t, collector).Warnings, []string{
		"over the measured limit of 250 nodes in a cell, so recovery may be slow: cell-0 (251)",
		"over the measured limit of 40 nodes of a cell in one rack, so recovery may be slow: cell-0 in rack-0 (41)",
		"over the measured limit of 1250000 sessions in a cell, so recovery may be slow: cell-0 (1255000)",
	})
}

func TestLookupAndListingCoverAllCells(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, collector := newCollector(4, 2)
		cells := cluster.DivideIntoCells(2)
		table, _ := cluster.ListCells()
		home := table.ListHomes("acme/run")[0]
		other := 1 - home
		cells[home].Records = map[string]wire.Record{"acme/run": {Epoch: 1, Failure: wire.CodeOtherCell, Pointer: &wire.Pointer{Cell: other}}}
		cells[other].Records = map[string]wire.Record{"acme/run": {Epoch: 7, Owner: cells[other].Members[0].ID}, "acme2/run": {Epoch: 1}}

		session, err := collector.CollectSession(t.Context(), "acme", "run")
		requireEqual(t, "error", err, nil)
		requireEqual(t, "cell", session.Cell, other.String())

		cells[home].DirectoryError = context.DeadlineExceeded
		sessions, err := collector.ListSessions(t.Context(), "acme")
		requireEqual(t, "sessions", sessions, []overview.ListedSession{{ID: "run", State: "unknown", Cell: other.String()}})
		requireEqual(t, "the listing is reported as incomplete", errors.Is(err, overview.ErrNoQuorum), true)
	})
}
