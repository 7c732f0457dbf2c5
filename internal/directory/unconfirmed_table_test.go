package directory

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
)

// watchTables returns the latest table of a CellSet with the seed seedEndpoint.
func watchTables(t *testing.T, endpoints []string, seedEndpoint string) *atomic.Pointer[cell.Table] {
	cells, err := OpenCellSet(Config{Endpoints: endpoints}, seedEndpoint)
	assertNoError(t, err)
	t.Cleanup(cells.Close)
	var table atomic.Pointer[cell.Table]
	table.Store(&cell.Table{})
	runInBackground(t, func(ctx context.Context) { cells.Watch(ctx, func(next *cell.Table, _ []Cell) { table.Store(next) }) })
	return &table
}

// The first cell has a snapshot's table from before the second, whose etcd is the silent seed.
func TestRestoredTableOfOneCellIsUnconfirmed(t *testing.T) {
	t.Parallel()
	firstEndpoints, seedEndpoints := coordinatortest.Start(t), coordinatortest.Start(t)
	seed := startProxy(t, seedEndpoints[0])
	seed.isFrozen.Store(true)
	restored := &cell.Table{Version: 1, Entries: []cell.Entry{{ID: 0, State: cell.Active, Endpoints: firstEndpoints}}}
	latest := restored.WithEntries(cell.Entry{ID: 1, State: cell.Active, Endpoints: seedEndpoints})
	assertNoError(t, openClient(t, firstEndpoints...).StoreTable(t.Context(), restored))
	assertNoError(t, openClient(t, seedEndpoints...).StoreTable(t.Context(), latest))
	table := watchTables(t, firstEndpoints, seed.address)
	waitUntil(t, "the restored table is known", func() bool { return table.Load().Version == restored.Version })
	time.Sleep(tableRepairInterval) // confirmStoredTable reads the repair mark meanwhile.
	assertEqual(t, true, table.Load().IsUnconfirmed)
	seed.isFrozen.Store(false)
	waitUntil(t, "the seed's table is known", func() bool { return table.Load().Version == latest.Version })
	assertEqual(t, false, table.Load().IsUnconfirmed)
}

// The silent seed is that of a removed cell.
func TestIntactTableOfOneCellNeedsNoSeed(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	seed, client := startProxy(t, endpoints[0]), openClient(t, endpoints...)
	seed.isFrozen.Store(true)
	assertNoError(t, client.StoreTable(t.Context(), &cell.Table{Version: 1, Entries: []cell.Entry{{ID: 0, State: cell.Active, Endpoints: endpoints}}}))
	state, err := client.ReadRepairState(t.Context())
	assertNoError(t, err)
	assertNoError(t, client.MarkRepaired(t.Context(), state))
	table := watchTables(t, endpoints, seed.address)
	waitUntil(t, "the table is confirmed", func() bool { return table.Load().Version == 1 && !table.Load().IsUnconfirmed })
}

// startSeedWithTable returns the endpoint of a cell 1 whose table lists cell 0 at firstEndpoint.
func startSeedWithTable(t *testing.T, firstEndpoint string) string {
	endpoints := coordinatortest.Start(t)
	entries := []cell.Entry{{ID: 0, State: cell.Active, Endpoints: []string{firstEndpoint}}, {ID: 1, State: cell.Active, Endpoints: endpoints}}
	assertNoError(t, openClient(t, endpoints...).StoreTable(t.Context(), &cell.Table{Version: 1, Entries: entries}))
	return endpoints[0]
}

func TestSeedMayListAddressOfConfiguredName(t *testing.T) {
	t.Parallel()
	stoppedEndpoint := coordinatortest.NewCluster(t, 1).ListEndpoints()[0]
	table := watchTables(t, []string{strings.Replace(stoppedEndpoint, "127.0.0.1", "localhost", 1)}, startSeedWithTable(t, stoppedEndpoint))
	waitUntil(t, "the seed's table is known", func() bool { return table.Load().Version == 1 })
}

// The first cell has lost its table, and is configured through a proxy that the seed does not list.
func TestUnverifiedSeedConfirmsNoTable(t *testing.T) {
	t.Parallel()
	firstEndpoint := coordinatortest.Start(t)[0]
	table := watchTables(t, []string{startProxy(t, firstEndpoint).address}, startSeedWithTable(t, firstEndpoint))
	waitUntil(t, "a table is known", func() bool { return len(table.Load().Entries) > 0 })
	time.Sleep(2 * tableRepairInterval) // The seed answers meanwhile.
	if latest := table.Load(); latest.Version != 0 || !latest.IsUnconfirmed {
		t.Errorf("the table is %+v, expected an unconfirmed one of version 0", latest)
	}
}
