package cells

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The first call is interrupted while it waits for the node, whose session has already failed.
func TestInterruptedRemovalCountsLostSessionOnce(t *testing.T) {
	table := startCells(t, []cell.State{cell.Active, cell.Draining})
	for _, entry := range table.Entries {
		storeTable(t, entry, table)
	}
	nodeCells, operator := openOperator(t, table.Entries[0]).Cells, openOperator(t, table.Entries[0])
	var registration atomic.Int64
	node := wire.Member{ID: 1, Kind: wire.KindNode, Name: "node"}
	nodeLifetime, stopNode := context.WithCancel(t.Context())
	defer stopNode()
	go nodeCells.GetClient(1).Register(nodeLifetime, node, func(latest wire.Registration, _ time.Time) { registration.Store(int64(latest)) })
	waitUntil(t, "the node is registered", func() bool { return registration.Load() != 0 })
	create := wire.DirectoryRequest{Action: wire.DirectoryCreate, Key: "t/id", Next: wire.Record{UID: 1, Epoch: 1}, Registration: wire.Registration(registration.Load())}
	requireNoError(t, nodeCells.CallDirectory(t.Context(), 1, create).Err)

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	results := make(chan error, 1)
	go func() { results <- operator.EndSessions(ctx, 1) }()
	waitUntil(t, "the session has failed", func() bool {
		sessionCount, err := operator.CountSessions(t.Context(), 1)
		return err == nil && sessionCount == 0
	})
	interrupt()
	t.Log("the first call returns", <-results)
	stopNode()
	requireNoError(t, openOperator(t, table.Entries[0]).EndSessions(t.Context(), 1))

	values, err := operator.Cells.GetClient(0).ReadHistories(t.Context(), func(wire.MemberID) bool { return true })
	requireNoError(t, err)
	failureCount := 0
	for _, value := range values {
		var stored history.Summaries
		requireNoError(t, json.Unmarshal(value, &stored))
		for _, summary := range stored.Events {
			failureCount += summary.Count
		}
	}
	if failureCount != 1 {
		t.Errorf("cell-0 counts %d failed sessions, expected 1", failureCount)
	}
}
