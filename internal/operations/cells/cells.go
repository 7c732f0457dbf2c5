// Package cells adds, drains and removes the cells of a running cluster.
//
// Each operation is a series of versions of the cell.Table, and stores one in every cell before
// it derives the next. It is idempotent, and first completes one that was interrupted.
package cells

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/gateway/cellrouter"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// moveConcurrency limits the keys that move at once, and so the load on a joining cell's etcd.
const moveConcurrency = 64

// Operator changes the cells of one cluster. It is not safe for concurrent use.
type Operator struct {
	// Cells must have been loaded.
	Cells *directory.CellSet
	// Progress receives a line for each step.
	Progress io.Writer
	// Collector asks the nodes about the sessions that EndSessions ends.
	Collector *overview.Collector

	// lostCells lists the cells whose etcd is gone for good. They are neither read nor written.
	lostCells []wire.CellID
}

// Add adds the cells of entries, or changes their endpoints. An entry without endpoints ends a drain.
func (o *Operator) Add(ctx context.Context, entries []cell.Entry) error {
	table, err := o.completeTable(ctx)
	if err != nil {
		return err
	}
	if table.Version == 0 && !slices.ContainsFunc(entries, func(entry cell.Entry) bool { return entry.ID == 0 }) {
		entries = append([]cell.Entry{{ID: 0}}, entries...) // Its endpoints are only those of the command's flag.
	}
	var changed []cell.Entry
	for _, entry := range entries {
		current, exists := table.FindEntry(entry.ID)
		entry.State = cell.Joining
		if current.State == cell.Active || current.State == cell.Draining && entry.Endpoints != nil {
			entry.State = current.State
		}
		switch {
		case !exists && entry.Endpoints == nil:
			return fmt.Errorf("%s is new, so it needs its endpoints, as in %d=HOST:PORT,HOST:PORT", entry.ID, entry.ID)
		case entry.Endpoints == nil:
			entry.Endpoints = current.Endpoints
		}
		if entry.Endpoints, err = o.Cells.CompleteEndpoints(ctx, entry.Endpoints); err != nil {
			return fmt.Errorf("%s: %w", entry.ID, err)
		}
		if entry.State != current.State || !slices.Equal(entry.Endpoints, current.Endpoints) {
			changed = append(changed, entry)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return o.claimCells(ctx, table.WithEntries(changed...))
}

// claimCells names the cluster if next has no name, prepares each etcd of next, and applies it.
func (o *Operator) claimCells(ctx context.Context, next *cell.Table) error {
	next.ClusterName = cmp.Or(next.ClusterName, "tandem-"+strings.ToLower(cryptorand.Text()[:8]))
	for _, entry := range next.Entries {
		if err := o.Cells.ClaimCell(ctx, entry, next); err != nil {
			return fmt.Errorf("%s: %w", entry.ID, err)
		}
	}
	return o.applyTable(ctx, next)
}

// Drain makes the cell id get no new session, and moves its share of the keys to the others.
func (o *Operator) Drain(ctx context.Context, id wire.CellID) error {
	table, err := o.completeTable(ctx)
	if err != nil {
		return err
	}
	entry, exists := table.FindEntry(id)
	switch {
	case !exists:
		return newUnlistedError(id)
	case entry.State == cell.Draining:
		return nil
	case len(table.ListCells(cell.Active)) == 1:
		return fmt.Errorf("%s is the only active cell; add another one first", id)
	}
	entry.State = cell.Leaving
	return o.applyTable(ctx, table.WithEntries(entry))
}

func newUnlistedError(id wire.CellID) error {
	return fmt.Errorf("the cluster has no %s; 'tandem cell list' shows its cells", id)
}

// RemoveLost drains and removes the cells ids without their etcds. If no other cell is active,
// it ends the drain of one.
func (o *Operator) RemoveLost(ctx context.Context, ids []wire.CellID) error {
	o.lostCells = ids
	isLost := func(id wire.CellID) bool { return slices.Contains(ids, id) }
	table, err := o.completeTable(ctx)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if !table.HasCell(id) {
			return newUnlistedError(id)
		}
	}
	remaining := o.listCells()
	if len(remaining) == 0 {
		return errors.New("no cell would remain; restore one instead, or start its coordinators from empty directories")
	}
	if len(slices.DeleteFunc(table.ListCells(cell.Active), isLost)) == 0 {
		entry := remaining[0].Entry
		entry.State = cell.Joining
		fmt.Fprintf(o.Progress, "Ending the drain of %s, because no active cell would remain.\n", entry.ID)
		if err := o.applyTable(ctx, table.WithEntries(entry)); err != nil {
			return err
		}
	}
	for _, id := range ids {
		if err := o.Drain(ctx, id); err != nil {
			return err
		}
	}
	return o.Remove(ctx, ids...)
}

// Remove takes the draining cells ids out of the cluster, with any sessions that they still have.
func (o *Operator) Remove(ctx context.Context, ids ...wire.CellID) error {
	table, _ := o.Cells.GetTable()
	next := table.WithoutCell(ids...)
	next.LostCells = o.lostCells
	if err := o.applyTable(ctx, next); err != nil {
		return err
	}
	return o.visitRecords(ctx, func(pointers cellrouter.Pointers, ctx context.Context, id wire.CellID, key string, record wire.Record) error {
		if record.Pointer == nil {
			return nil
		}
		return pointers.CollectPointer(ctx, id, key, record)
	})
}

// Repair stores the table and the pointers that a restored or emptied etcd has lost.
func (o *Operator) Repair(ctx context.Context) error {
	table, err := o.completeTable(ctx)
	if err != nil {
		return err
	}
	if len(table.Entries) == 1 {
		// An etcd that has lost the list of cells is indistinguishable from the only cell's.
		return fmt.Errorf("%s knows of no other cell; pass the --etcd-endpoints of one that has kept its data. A cluster with one cell needs no repair", table.Entries[0].ID)
	}
	return o.storePointers(ctx)
}

// RepairOnlyCell declares that the configured cell is the cluster's only one. After a start from
// empty directories, its etcd is indistinguishable from that of a cell that has yet to be added.
func (o *Operator) RepairOnlyCell(ctx context.Context) (err error) {
	o.Cells.LoadLatestTable(ctx, nil)
	table, _ := o.Cells.GetTable()
	if len(table.Entries) > 1 {
		return fmt.Errorf("the cluster has %d cells; run the repair without --only-cell", len(table.Entries))
	}
	if table.Version == 0 && table.HasCell(0) {
		return errors.New("cell-0 needs no repair as the only cell; if this etcd is another cell's, start its nodes first")
	}
	if entry := table.Entries[0]; entry.State != cell.Active {
		entry.State = cell.Active
		if entry.Endpoints, err = o.Cells.CompleteEndpoints(ctx, entry.Endpoints); err != nil {
			return fmt.Errorf("%s: %w", entry.ID, err)
		}
		// The version exceeds that of the lost table, by which a paused gateway may still route (rules C1 and C4).
		next := table.WithEntries(entry)
		next.Version = uint64(time.Now().UnixMilli())
		if err := o.claimCells(ctx, next); err != nil {
			return err
		}
	}
	return o.storePointers(ctx)
}

// storePointers gives each home the pointers that it lacks, and records that it has them (rule C7).
func (o *Operator) storePointers(ctx context.Context) error {
	cells := o.listCells()
	states := make([]directory.RepairState, len(cells))
	for index, current := range cells {
		var err error
		if states[index], err = current.Client.ReadRepairState(ctx); err != nil {
			return fmt.Errorf("%s: %w", current.ID, err)
		}
	}
	if err := o.visitRecords(ctx, cellrouter.Pointers.MoveKey); err != nil {
		return err
	}
	for index, current := range cells {
		if err := current.Client.MarkRepaired(ctx, states[index]); err != nil {
			return fmt.Errorf("%s: %w", current.ID, err)
		}
	}
	return nil
}

// EndSessions makes the nodes of the draining cell id end all its sessions, so that their streams
// end even at a gateway that cannot read the list of cells. The status no longer queries a
// removed cell, so the other cells first store the count of those that are not kept in the store.
func (o *Operator) EndSessions(ctx context.Context, id wire.CellID) error {
	client := o.Cells.GetClient(id)
	var keys []string
	err := client.ScanRecords(ctx, func(key string, record wire.Record) {
		if record.Failure == wire.CodeOK {
			keys = append(keys, key)
		}
	})
	if err != nil {
		return fmt.Errorf("%s: %w", id, err)
	}
	isKept, err := o.Collector.FindKeptInStore(ctx, id, keys)
	if err != nil {
		return err
	}
	var failures history.Recorder
	for _, key := range keys {
		if !isKept[key] {
			failures.Record(history.Event{Kind: history.GetLossKind(key), Cause: string(wire.CodeSessionLost), Key: key})
		}
	}
	// A repeated command replaces the count, unless the sessions have already ended.
	table, _ := o.Cells.GetTable()
	historyID := wire.MemberID(xxh3.HashString(fmt.Sprintf("%s/%d", id, table.Version)) | 1)
	for _, current := range o.listCells() {
		if current.ID != id {
			stopPublisher := failures.StartPublisher(current.Client.NewHistoryWriter(historyID, history.Window))
			stopPublisher()
		}
	}
	if err := client.EndAllSessions(ctx); err != nil {
		return fmt.Errorf("%s: %w", id, err)
	}
	return nil
}

// CountSessions returns the number of live sessions in the cell id.
func (o *Operator) CountSessions(ctx context.Context, id wire.CellID) (sessionCount int, err error) {
	err = o.Cells.GetClient(id).ScanRecords(ctx, func(_ string, record wire.Record) {
		if record.Failure == wire.CodeOK {
			sessionCount++
		}
	})
	return sessionCount, err
}

func (o *Operator) listCells() []directory.Cell {
	return slices.DeleteFunc(slices.Clone(o.Cells.List()), func(current directory.Cell) bool { return slices.Contains(o.lostCells, current.ID) })
}

// completeTable returns a table that every cell has stored, and in which no keys move.
func (o *Operator) completeTable(ctx context.Context) (*cell.Table, error) {
	o.Cells.LoadLatestTable(ctx, o.lostCells)
	for _, current := range o.listCells() {
		if err := errors.Join(current.Client.CheckQuorum(ctx), o.Cells.LoadTable(ctx, current.Client)); err != nil {
			return nil, fmt.Errorf("%s: %w", current.ID, err)
		}
	}
	table, _ := o.Cells.GetTable()
	if table.Version == 0 && !table.HasCell(0) {
		return nil, fmt.Errorf("%s is not part of a cluster yet; pass the --etcd-endpoints of a cell that is, such as cell-0. "+
			"If it was the cluster's only cell and has started from empty directories, run 'tandem cell repair --only-cell'", table.Entries[0].ID)
	}
	if table.Version == 0 {
		return table, nil
	}
	err := o.applyTable(ctx, table)
	table, _ = o.Cells.GetTable()
	return table, err
}

// applyTable stores table, moves the keys whose home it changes, and stores that they have moved.
func (o *Operator) applyTable(ctx context.Context, table *cell.Table) error {
	if err := o.storeTable(ctx, table); err != nil || !table.IsMovingKeys() {
		return err
	}
	fmt.Fprintln(o.Progress, "Moving session IDs to their new home cells.")
	if err := o.storePointers(ctx); err != nil {
		return err
	}
	return o.storeTable(ctx, table.WithKeysMoved())
}

// storeTable writes to the cells of the previous table first, in order. So of two concurrent
// commands, one fails before it has changed anything.
func (o *Operator) storeTable(ctx context.Context, table *cell.Table) error {
	isStored := map[wire.CellID]bool{}
	for range 2 {
		for _, current := range o.listCells() {
			if isStored[current.ID] {
				continue
			}
			if err := current.Client.StoreTable(ctx, table); err != nil {
				return fmt.Errorf("%s: %w", current.ID, err)
			}
			isStored[current.ID] = true
		}
		if err := o.Cells.AdoptTable(table); err != nil {
			return err
		}
	}
	return nil
}

type visitFunc func(pointers cellrouter.Pointers, ctx context.Context, id wire.CellID, key string, record wire.Record) error

// visitRecords scans all cells at once. A key with two live sessions fails it only after the scan.
func (o *Operator) visitRecords(ctx context.Context, visit visitFunc) error {
	table, _ := o.Cells.GetTable()
	pointers := cellrouter.Pointers{Directories: o.Cells, Table: table, DrawRandom: rand.Uint64, LostCells: o.lostCells}
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(moveConcurrency)
	var scans errgroup.Group
	var mutex sync.Mutex
	var duplicateKeys []string
	for _, current := range o.listCells() {
		scans.Go(func() error {
			return current.Client.ScanRecords(ctx, func(key string, record wire.Record) {
				visits.Go(func() error {
					if err := visit(pointers, ctx, current.ID, key, record); !errors.Is(err, cellrouter.ErrDuplicateSession) {
						return err
					}
					mutex.Lock()
					defer mutex.Unlock()
					duplicateKeys = append(duplicateKeys, key)
					return nil
				})
			})
		})
	}
	scanError := scans.Wait()
	if err := cmp.Or(visits.Wait(), scanError); err != nil {
		return fmt.Errorf("%w; run the command again to continue", err)
	}
	if len(duplicateKeys) > 0 {
		slices.Sort(duplicateKeys)
		return fmt.Errorf("%w: %q; delete each of these IDs once, which ends one of its sessions, and run the command again",
			cellrouter.ErrDuplicateSession, slices.Compact(duplicateKeys))
	}
	return nil
}
