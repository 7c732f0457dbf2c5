// Package sequencememory holds the blocks and snapshots of one open sequence. It packs the engine's
// objects into blocks of the block store, and decides when they are complete enough for the node.
package sequencememory

import (
	"fmt"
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
	// handles lists the context's blocks. Of those, completeCount have all their objects,
	// and the node knows publishedCount.
	handles                       []blockstore.Handle
	completeCount, publishedCount int
	// nextIndexes has the lowest index that AddObject accepts, for each group.
	nextIndexes []int
	snapshots   snapshots
}

// New returns the Memory of a sequence. It takes its own references to the blocks of start.
func New(layout *cachelayout.Layout, store *blockstore.Store, start Start) *Memory {
	store.Retain(start.Blocks...)
	m := &Memory{
		layout: layout, store: store, length: start.Length, handles: start.Blocks, publishedCount: len(start.Blocks),
		nextIndexes: make([]int, len(layout.ListGroups())),
	}
	m.completeBlocks(len(start.Blocks))
	if layout.HasSnapshots() {
		m.restoreSnapshot(start.RestorePosition, start.SnapshotBlocks)
	}
	return m
}

// completeBlocks records that the first blockCount blocks have all their objects.
func (m *Memory) completeBlocks(blockCount int) {
	m.completeCount = blockCount
	for index, group := range m.layout.ListGroups() {
		if group.Retention == cachelayout.RetainAll {
			m.nextIndexes[index] = max(m.nextIndexes[index], m.layout.CountTokens(blockCount)/group.TokensPerObject)
		}
	}
}

// Len implements engine.Blocks.
func (m *Memory) Len() int { return m.completeCount }

// At implements engine.Blocks.
func (m *Memory) At(index int) []byte { return m.store.GetBytes(m.handles[index]) }

// CopyBlock implements engine.ConcurrentBlocks.
func (m *Memory) CopyBlock(destination []byte, index int) { copy(destination, m.At(index)) }

// Append implements engine.Blocks.
func (m *Memory) Append() ([]byte, error) {
	block, err := m.ensureBlock(m.completeCount)
	if err == nil {
		m.completeBlocks(m.completeCount + 1)
	}
	return block, err
}

// ensureBlock returns the block at index, which is at most len(m.handles).
func (m *Memory) ensureBlock(index int) ([]byte, error) {
	if index == len(m.handles) {
		handle, err := m.store.Allocate()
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
	nextIndex := m.nextIndexes[object.Group]
	switch {
	case object.Index < nextIndex:
		return nil, nil
	case m.layout.ListGroups()[object.Group].Retention != cachelayout.RetainAll:
		return m.addSnapshotObject(object)
	case object.Index > nextIndex:
		return nil, fmt.Errorf("the engine exported object %d of the full group %d, expected object %d", object.Index, object.Group, nextIndex)
	}
	blockIndex, _ := m.layout.LocateObject(object)
	if _, err := m.ensureBlock(blockIndex); err != nil {
		return nil, err
	}
	m.nextIndexes[object.Group]++
	m.completeCount = len(m.handles)
	for index, group := range m.layout.ListGroups() {
		if group.Retention == cachelayout.RetainAll {
			m.completeCount = min(m.completeCount, m.layout.CountBlocks(m.nextIndexes[index]*group.TokensPerObject))
		}
	}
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
	end := min(m.completeCount, m.layout.CountBlocks(m.length))
	if end <= m.publishedCount {
		return nil
	}
	handles := m.handles[m.publishedCount:end]
	m.publishedCount = end
	m.store.Retain(handles...)
	return m.store.ComputeChecksums(handles)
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
