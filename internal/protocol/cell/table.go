// Package cell describes the cells of a cluster, and derives from a session's key the cells
// that know where the session is. It performs no I/O.
package cell

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ErrUnlisted reports a request to a cell that a later Table has removed.
var ErrUnlisted = errors.New("the cell is not in the cluster")

// State is a cell's part in the cluster. A cell passes through the states in this order.
type State string

// The states. While a cell is joining or leaving, keys move to or from it, and have two homes.
const (
	Joining State = "joining"
	// Active is the only state in which a cell gets new sessions.
	Active  State = "active"
	Leaving State = "leaving"
	// Draining is the state of a cell that only serves its remaining sessions.
	Draining State = "draining"
)

// Entry describes one cell.
type Entry struct {
	ID    wire.CellID `json:"id"`
	State State       `json:"state"`
	// Endpoints lists the client addresses of the cell's etcd members.
	Endpoints []string `json:"endpoints"`
}

// Table lists the cells of a cluster. Every cell's directory stores a copy, and refuses the
// creates and pointer writes that were routed by a lower Version. A Table is immutable.
type Table struct {
	// Version is 0 in a cluster that has never had a cell other than cell 0.
	Version     uint64 `json:"version"`
	ClusterName string `json:"cluster_name"`
	// Entries is ordered by ID.
	Entries []Entry `json:"cells"`
	// LostCells lists the cells that this version has removed without their directories. No command
	// has counted their sessions.
	LostCells []wire.CellID `json:"lost_cells,omitempty"`
	// IsUnconfirmed marks a gateway's table of one cell while a seed that may have a later one is silent.
	IsUnconfirmed bool `json:"-"`
}

// FindEntry returns the entry of the cell id.
func (t *Table) FindEntry(id wire.CellID) (entry Entry, exists bool) {
	index, exists := slices.BinarySearchFunc(t.Entries, id, func(entry Entry, id wire.CellID) int { return cmp.Compare(entry.ID, id) })
	if !exists {
		return Entry{}, false
	}
	return t.Entries[index], true
}

// HasCell reports whether the table lists the cell id.
func (t *Table) HasCell(id wire.CellID) bool {
	_, exists := t.FindEntry(id)
	return exists
}

// ListCells returns the cells that are in one of states.
func (t *Table) ListCells(states ...State) (ids []wire.CellID) {
	for _, entry := range t.Entries {
		if slices.Contains(states, entry.State) {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// WithEntries returns the next version, in which entries are added or replace those with their IDs.
func (t *Table) WithEntries(entries ...Entry) *Table {
	merged := slices.Concat(entries, t.Entries)
	slices.SortStableFunc(merged, func(a, b Entry) int { return cmp.Compare(a.ID, b.ID) })
	merged = slices.CompactFunc(merged, func(a, b Entry) bool { return a.ID == b.ID })
	return &Table{Version: t.Version + 1, ClusterName: t.ClusterName, Entries: merged}
}

// WithoutCell returns the next version, which lacks each cell in ids.
func (t *Table) WithoutCell(ids ...wire.CellID) *Table {
	next := t.WithEntries()
	next.Entries = slices.DeleteFunc(next.Entries, func(entry Entry) bool { return slices.Contains(ids, entry.ID) })
	return next
}

// IsMovingKeys reports whether a cell is joining or leaving.
func (t *Table) IsMovingKeys() bool { return len(t.ListCells(Joining, Leaving)) > 0 }

// WithKeysMoved returns the next version, in which no cell is joining or leaving.
func (t *Table) WithKeysMoved() *Table {
	next := t.WithEntries()
	for index := range next.Entries {
		switch entry := &next.Entries[index]; entry.State {
		case Joining:
			entry.State = Active
		case Leaving:
			entry.State = Draining
		}
	}
	return next
}

// ListHomes returns the cells of which one has the record of key, or a pointer to it, if the
// session exists. The last is the key's home. The others are former homes, which get no new
// record or pointer for it. The table must have an active cell.
func (t *Table) ListHomes(key string) []wire.CellID {
	var named Entry
	if id, isNamed := ParseKey(key); isNamed {
		named, _ = t.FindEntry(id)
	}
	if named.State == Active {
		return []wire.CellID{named.ID}
	}
	hash := xxh3.HashString(key)
	selectHome := func(states ...State) wire.CellID {
		return slices.MinFunc(t.ListCells(states...), NewOrder(hash))
	}
	former, current := selectHome(Active, Leaving), selectHome(Active, Joining)
	switch named.State {
	case Joining:
		return []wire.CellID{former, named.ID}
	case Leaving, Draining:
		return slices.Compact([]wire.CellID{named.ID, former, current})
	default:
		return slices.Compact([]wire.CellID{former, current})
	}
}

// NewOrder returns the order in which hash prefers the cells. It is rendezvous hashing, so
// another cell changes the first only for its own share of all hashes. Homes depend on it.
func NewOrder(hash uint64) func(a, b wire.CellID) int {
	getScore := func(id wire.CellID) uint64 {
		var input [10]byte
		binary.LittleEndian.PutUint64(input[:], hash)
		binary.LittleEndian.PutUint16(input[8:], uint16(id))
		return xxh3.Hash(input[:])
	}
	return func(a, b wire.CellID) int { return cmp.Compare(getScore(a), getScore(b)) }
}
