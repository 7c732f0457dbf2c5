// Package sequencememory holds the blocks and snapshots of one open sequence. It packs the engine's
// objects into blocks of the block store, and decides when they are complete enough for the node.
package sequencememory

import (
	"slices"

	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// Start is what the node has of a sequence when it opens it.
type Start struct {
	// Length is the number of tokens in the context.
	Length int
	// Blocks are its leading blocks. The Memory takes over the slice.
	Blocks []blockstore.Handle
	// SnapshotBlocks are those of the snapshot at RestorePosition.
	RestorePosition int
	SnapshotBlocks  []blockstore.Handle
}

// Memory implements engine.ConcurrentBlocks and engine.Objects, and has their rules for concurrency.
// It holds a reference to each block that the engine may use.
type Memory struct {
	layout *cachelayout.Layout
	store  *blockstore.Store
	length int
	// handles lists the context's blocks, of which the last may lack objects. The node knows publishedCount.
	handles        []blockstore.Handle
	publishedCount int
	cursor         cachelayout.Cursor
	// checksums has those that FillSegments has computed, by the address of their unpublished blocks.
	checksums map[*byte]uint64
	snapshots snapshots
}

// New returns the Memory of a sequence. It takes its own references to the blocks of start.
func New(layout *cachelayout.Layout, store *blockstore.Store, start Start) *Memory {
	store.Retain(start.Blocks...)
	m := &Memory{
		layout: layout, store: store, length: start.Length, handles: start.Blocks, publishedCount: len(start.Blocks),
		cursor: layout.NewCursor(len(start.Blocks), start.RestorePosition),
	}
	if layout.HasSnapshots() {
		m.restoreSnapshot(start.RestorePosition, start.SnapshotBlocks)
	}
	return m
}

// Len implements engine.Blocks.
func (m *Memory) Len() int { return m.cursor.CountBlocks() }

// At implements engine.Blocks.
func (m *Memory) At(index int) []byte { return m.store.GetBytes(m.handles[index]) }

// CopyBlock implements engine.ConcurrentBlocks.
func (m *Memory) CopyBlock(destination []byte, index int) { copy(destination, m.At(index)) }

// Append implements engine.Blocks.
func (m *Memory) Append() ([]byte, error) {
	block, err := m.ensureBlock(m.cursor.CountBlocks())
	if err == nil {
		m.cursor.AddBlock()
	}
	return block, err
}

// ensureBlock returns the block at index, which is at most len(m.handles).
func (m *Memory) ensureBlock(index int) ([]byte, error) {
	if index == len(m.handles) {
		handle, err := m.allocateBlock()
		if err != nil {
			return nil, err
		}
		m.handles = append(m.handles, handle)
	}
	return m.At(index), nil
}

// GetObject implements engine.Objects.
func (m *Memory) GetObject(object cachelayout.Object) [][]byte {
	group := m.layout.ListGroups()[object.Group]
	if group.Retention != cachelayout.RetainAll {
		return m.listSegments(object.Group, findObject(m.snapshots.selected.groups[object.Group], object.Index))
	}
	blockIndex, offset := m.layout.LocateObject(object)
	return [][]byte{slices.Clip(m.At(blockIndex)[offset : offset+group.ObjectSize])}
}

// AddObject implements engine.Objects.
func (m *Memory) AddObject(object cachelayout.Object) ([][]byte, error) {
	if isNeeded, err := m.cursor.CheckObject(object); !isNeeded {
		return nil, err
	}
	if m.layout.ListGroups()[object.Group].Retention != cachelayout.RetainAll {
		return m.addSnapshotObject(object)
	}
	blockIndex, _ := m.layout.LocateObject(object)
	if _, err := m.ensureBlock(blockIndex); err != nil {
		return nil, err
	}
	m.cursor.AddObject(object)
	return m.GetObject(object), nil
}

// RecordToken extends the context by a generated token. The engine has then imported its snapshot.
func (m *Memory) RecordToken() {
	m.length++
	m.replaceSnapshot(&m.snapshots.selected, snapshot{})
}

// PublishBlocks returns the further blocks that are complete and whose tokens are in the context,
// each with a new reference.
func (m *Memory) PublishBlocks() []blockstore.Block {
	end := min(m.cursor.CountBlocks(), m.layout.CountBlocks(m.length))
	if end <= m.publishedCount {
		return nil
	}
	handles := m.handles[m.publishedCount:end]
	m.publishedCount = end
	m.store.Retain(handles...)
	return m.sealBlocks(handles)
}

// ReleaseBlocks drops all references. The Memory must not be used afterwards.
func (m *Memory) ReleaseBlocks() {
	m.store.Release(m.handles...)
	m.replaceSnapshot(&m.snapshots.selected, snapshot{})
	m.replaceSnapshot(&m.snapshots.latest, snapshot{})
	for _, objects := range m.snapshots.candidates {
		m.releaseObjects(objects)
	}
}
