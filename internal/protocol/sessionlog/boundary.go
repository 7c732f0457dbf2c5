package sessionlog

import (
	"sort"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Boundary locates an entry that ends one object in the store: the log's wire.StoreOpen, and each later
// entry that starts, ends or erases a turn, or ends the residency.
type Boundary struct {
	Start, End int32
	Kind       wire.EntryKind
}

func (l *Log) indexBoundary(entry *wire.Entry, end int) {
	switch entry.Kind {
	case wire.EntryTurn, wire.EntryDone, wire.EntryErase, wire.EntryStore:
		if l.IsInStore() || entry.Kind == wire.EntryStore {
			l.boundaries = append(l.boundaries, Boundary{int32(l.length), int32(end), entry.Kind})
		}
	}
}

// isValidStoreEntry reports whether entry may follow the log's last entry.
func (l *Log) isValidStoreEntry(entry *wire.StoreEntry) bool {
	if entry.Action == wire.StoreOpen {
		return len(l.turns) > 0 && !l.IsInStore()
	}
	return l.IsInStore() && !l.IsClosed() && !l.IsRunning()
}

// removeBoundaries removes those that end after length.
func (l *Log) removeBoundaries(length int) {
	l.boundaries = l.boundaries[:sort.Search(len(l.boundaries), func(index int) bool { return int(l.boundaries[index].End) > length })]
}

// ListBoundaries returns the boundaries in the order of the log. They are valid until it changes.
func (l *Log) ListBoundaries() []Boundary { return l.boundaries }

// IsInStore reports whether the log has a wire.StoreOpen.
func (l *Log) IsInStore() bool { return len(l.boundaries) > 0 }

// IsClosed reports whether the log has a wire.StoreEvict or a wire.StoreDelete.
func (l *Log) IsClosed() bool {
	return len(l.boundaries) > 1 && l.boundaries[len(l.boundaries)-1].Kind == wire.EntryStore
}

// IsEvicted reports whether the log has a wire.StoreEvict.
func (l *Log) IsEvicted() bool {
	return l.IsClosed() && l.ReadStoreEntry(l.boundaries[len(l.boundaries)-1]).Action == wire.StoreEvict
}

// ReadStoreEntry decodes the entry of a boundary with wire.EntryStore.
func (l *Log) ReadStoreEntry(boundary Boundary) *wire.StoreEntry {
	var entry wire.Entry
	l.decodeEntry(&entry, int(boundary.Start))
	return entry.Store
}

// FindTurnAt returns the last turn whose entry ends at or before the offset length, or nil.
func (l *Log) FindTurnAt(length int) *Turn {
	count := sort.Search(len(l.turns), func(index int) bool { return l.turns[index].End > length })
	if count == 0 {
		return nil
	}
	return &l.turns[count-1]
}

// ReadDoneState returns the wire.Done.State of a finished turn.
func (l *Log) ReadDoneState(turn *Turn) []byte {
	var entry wire.Entry
	l.decodeEntry(&entry, int(l.eventOffsets[turn.DoneID-1]))
	return entry.Done.State
}

// ReadEventEnd returns the offset at which the event with id ends.
func (l *Log) ReadEventEnd(id uint64) int {
	var entry wire.Entry
	return l.decodeEntry(&entry, int(l.eventOffsets[id-1]))
}

// ReadErasedIndex returns the Turn.Index that the entry of a boundary with wire.EntryErase names.
func (l *Log) ReadErasedIndex(boundary Boundary) int {
	var entry wire.Entry
	l.decodeEntry(&entry, int(boundary.Start))
	return entry.TurnIndex
}
