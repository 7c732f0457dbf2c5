package cells

import (
	"context"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

var waitUntil = polling.NewWaiter(time.Minute)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCells returns a table that no etcd has stored, with a cell in each of states. It starts
// the coordinators of all but lostCells.
func startCells(t *testing.T, states []cell.State, lostCells ...wire.CellID) *cell.Table {
	table := &cell.Table{ClusterName: "test"}
	for index, state := range states {
		id, members := wire.CellID(index), coordinatortest.NewCluster(t, 1)
		if !slices.Contains(lostCells, id) {
			members.Start()
		}
		table = table.WithEntries(cell.Entry{ID: id, State: state, Endpoints: members.ListEndpoints()})
	}
	return table
}

func openOperator(t *testing.T, first cell.Entry, seedEndpoints ...string) *Operator {
	set, err := directory.OpenCellSet(directory.Config{Endpoints: first.Endpoints}, seedEndpoints...)
	requireNoError(t, err)
	t.Cleanup(set.Close)
	requireNoError(t, set.Load(t.Context()))
	return &Operator{Cells: set, Progress: io.Discard, Collector: overview.NewCollector(overview.NewCellSource(set), nil, 1)}
}

func storeTable(t *testing.T, target cell.Entry, table *cell.Table) {
	client := openOperator(t, target).Cells.GetFirstClient()
	requireNoError(t, client.ClaimIdentity(t.Context(), directory.Identity{Cell: target.ID, ClusterName: table.ClusterName}))
	requireNoError(t, client.StoreTable(t.Context(), table))
}

func readTable(t *testing.T, source cell.Entry) *cell.Table {
	table, _ := openOperator(t, source).Cells.GetTable()
	return table
}

func TestRepairOfEmptyFirstCellNeedsAnotherCell(t *testing.T) {
	table := startCells(t, []cell.State{cell.Active, cell.Active})
	empty, intact := table.Entries[0], table.Entries[1]
	storeTable(t, intact, table)
	if err := openOperator(t, empty).Repair(t.Context()); err == nil || !strings.Contains(err.Error(), "knows of no other cell") {
		t.Errorf("a repair without seeds returns %v, expected an error about the other cells", err)
	}
	requireNoError(t, openOperator(t, empty, intact.Endpoints...).Repair(t.Context()))
	if stored := readTable(t, empty); stored.Version != table.Version {
		t.Errorf("cell-0 has the table %+v, expected %+v", stored, table)
	}
}

func TestRepairIgnoresCellRemovedAfterTheSnapshot(t *testing.T) {
	restored := startCells(t, []cell.State{cell.Active, cell.Draining, cell.Active}, 1)
	latest := restored.WithoutCell(1)
	storeTable(t, latest.Entries[0], restored)
	storeTable(t, latest.Entries[1], latest)
	requireNoError(t, openOperator(t, latest.Entries[0]).Repair(t.Context()))
	if stored := readTable(t, latest.Entries[0]); stored.Version != latest.Version {
		t.Errorf("cell-0 has the table %+v, expected %+v", stored, latest)
	}
}

func TestRepairContinuesAfterDuplicateSession(t *testing.T) {
	table := startCells(t, []cell.State{cell.Active, cell.Active})
	for _, entry := range table.Entries {
		storeTable(t, entry, table)
	}
	operator := openOperator(t, table.Entries[0])
	var registrations [2]atomic.Int64
	for index := range registrations {
		client, member := operator.Cells.GetClient(wire.CellID(index)), wire.Member{ID: wire.MemberID(index + 1), Kind: wire.KindGateway, Name: "creator"}
		go client.Register(t.Context(), member, func(registration wire.Registration, _ time.Time) { registrations[index].Store(int64(registration)) })
		waitUntil(t, "the member is registered", func() bool { return registrations[index].Load() != 0 })
	}
	createSession := func(id wire.CellID, key string) {
		request := wire.DirectoryRequest{Action: wire.DirectoryCreate, Key: key, Next: wire.Record{UID: wire.UID(id) + 1, Epoch: 1}, Registration: wire.Registration(registrations[id].Load())}
		requireNoError(t, operator.Cells.CallDirectory(t.Context(), id, request).Err)
	}
	var keys []string
	for index := 0; len(keys) < 4*moveConcurrency; index++ {
		if key := "t/" + strconv.Itoa(index); table.ListHomes(key)[0] == 1 {
			keys = append(keys, key)
			createSession(0, key)
		}
	}
	duplicateKey := slices.Min(keys)
	createSession(1, duplicateKey)

	if err := operator.Repair(t.Context()); err == nil || !strings.Contains(err.Error(), strconv.Quote(duplicateKey)) {
		t.Errorf("the repair returns %v, expected an error that names %s", err, duplicateKey)
	}
	recordCount := 0
	requireNoError(t, operator.Cells.GetClient(1).ScanRecords(t.Context(), func(string, wire.Record) { recordCount++ }))
	if recordCount != len(keys) {
		t.Errorf("cell-1 has %d records, expected %d", recordCount, len(keys))
	}
}

func TestWatchStoresTableInEmptyCell(t *testing.T) {
	table := startCells(t, []cell.State{cell.Active, cell.Active})
	storeTable(t, table.Entries[1], table)
	set := openOperator(t, table.Entries[1]).Cells
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	group.Go(func() { set.Watch(ctx, func(*cell.Table, []directory.Cell) {}) })
	empty := openOperator(t, table.Entries[0]).Cells
	waitUntil(t, "cell-0 lists both cells", func() bool { return empty.Load(ctx) == nil && len(empty.List()) == 2 })
}

func TestConfiguredCellFollowsNewEndpoints(t *testing.T) {
	table := startCells(t, []cell.State{cell.Active, cell.Active}, 1)
	storeTable(t, table.Entries[0], table)
	replacement := startCells(t, []cell.State{cell.Active}, 0).Entries[0]
	for name, changes := range map[string][]*cell.Table{
		"changed":     {table.WithEntries(replacement)},
		"extended":    {table.WithEntries(cell.Entry{State: cell.Active, Endpoints: slices.Concat(table.Entries[0].Endpoints, replacement.Endpoints)})},
		"added again": {table.WithoutCell(0), table.WithoutCell(0).WithEntries(replacement)},
	} {
		set := openOperator(t, table.Entries[0]).Cells
		for _, next := range changes {
			requireNoError(t, set.AdoptTable(next))
		}
		if set.GetClient(0) == set.GetFirstClient() {
			t.Errorf("%s: cell-0 still has the client of its former etcd", name)
		}
	}
}

func TestAddRefusesEndpointOfAnotherCell(t *testing.T) {
	entries := startCells(t, []cell.State{cell.Active, cell.Active, cell.Active}).Entries
	operator := openOperator(t, entries[0])
	mixed := cell.Entry{ID: 1, Endpoints: slices.Concat(entries[1].Endpoints, entries[2].Endpoints)}
	if err := operator.Add(t.Context(), []cell.Entry{mixed}); err == nil || !strings.Contains(err.Error(), "different etcd clusters") {
		t.Fatalf("adding %v returns %v, expected an error about different etcd clusters", mixed.Endpoints, err)
	}
	requireNoError(t, operator.Add(t.Context(), entries[1:]))
}

func TestRemoveLostCells(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	// Only cell 0 survives.
	for name, states := range map[string][]cell.State{
		"joining":                     {cell.Active, cell.Joining},
		"two cells":                   {cell.Active, cell.Active, cell.Leaving},
		"only active cell":            {cell.Draining, cell.Active},
		"during another cell's drain": {cell.Leaving, cell.Active},
	} {
		t.Run(name, func(t *testing.T) {
			lostCells := []wire.CellID{1, 2}[:len(states)-1]
			table := startCells(t, states, lostCells...)
			survivor := table.Entries[0]
			storeTable(t, survivor, table)
			operator := openOperator(t, survivor)
			for _, letter := range "abcdefgh" {
				pointer := wire.Record{UID: 1, Epoch: 1, Failure: wire.CodeOtherCell, Pointer: &wire.Pointer{Cell: 1, Grant: wire.RevokedGrant}}
				request := wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/" + string(letter), Next: pointer}
				requireNoError(t, operator.Cells.CallDirectory(t.Context(), 0, request).Err)
			}

			requireNoError(t, operator.RemoveLost(t.Context(), lostCells))
			if stored := readTable(t, survivor); len(stored.Entries) != 1 || !slices.Equal(stored.ListCells(cell.Active), []wire.CellID{0}) {
				t.Errorf("the table is %+v, expected only an active cell-0", stored)
			}
			requireNoError(t, operator.Cells.GetClient(0).ScanRecords(t.Context(), func(key string, _ wire.Record) {
				t.Errorf("%s still points to a removed cell", key)
			}))
		})
	}
}
