package sessionstore

import (
	"cmp"

	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// NewBoundaryObject returns the object that the boundary of log with index ends. It depends only on the log up
// to there, so every owner of the residency writer gets the same. Its entries may alias committed bytes of log.
func NewBoundaryObject(key string, writer wire.UID, log *sessionlog.Log, index int) *Object {
	boundaries := log.ListBoundaries()[:index+1]
	open, end := log.ReadStoreEntry(boundaries[0]), int(boundaries[index].End)
	turn := log.FindTurnAt(end)
	request := log.ReadRequest(turn)
	object := &Object{Header: Header{
		Key: key, Sequence: open.Sequence + uint64(index), Base: open.Base, UID: open.UID, Writer: writer, Vocabulary: open.Vocabulary,
		IdleTimeout: cmp.Or(request.IdleTimeout, open.IdleTimeout), Model: request.Model, State: open.State,
		IsRunning: turn.DoneID == 0 || turn.DoneID > log.CountEventsBefore(end), NeedsPurge: boundaries[index].Kind == wire.EntryErase,
	}}
	for offset, boundary := range boundaries {
		if boundary.Kind == wire.EntryErase {
			object.Base = open.Sequence + uint64(offset)
		}
		if boundary.Kind != wire.EntryStore && (boundary.Kind != wire.EntryErase || log.ReadErasedIndex(boundary) == turn.Index) {
			object.State = nil
		}
	}
	if boundaries[index].Kind == wire.EntryStore {
		entry := log.ReadStoreEntry(boundaries[index])
		if entry.Action == wire.StoreDelete {
			return NewTombstone(key, object.Sequence, open.UID)
		}
		object.IdleFor = entry.IdleFor
		if entry.Action == wire.StoreEvict && object.Sequence-object.Base >= MaxChainLength {
			object.Base = object.Sequence
		}
	}
	if object.IsSnapshot() {
		object.Entries = log.ReadRange(0, end)
	} else if index > 0 {
		object.Entries = log.ReadRange(int(boundaries[index-1].End), end)
	}
	return object
}
