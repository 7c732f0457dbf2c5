package sequencememory

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// maxCandidateSnapshots bounds the memory of an engine whose groups are not in step. Each group
// keeps its newest objects for this many incomplete snapshots.
const maxCandidateSnapshots = 2

// storedObject is an object of a group without cachelayout.RetainAll.
type storedObject struct {
	index   int
	handles []blockstore.Handle
	// blocks is nil until a snapshot has published the object.
	blocks []blockstore.Block
}

// snapshot has each group's objects, in ascending order.
type snapshot struct {
	position int
	groups   [][]*storedObject
}

// snapshots is a Memory's state for the groups without cachelayout.RetainAll. Each
// occurrence of an object holds one reference to its blocks.
type snapshots struct {
	// selected is the one that the engine reads, and latest the last one that the node knows.
	selected, latest snapshot
	// candidates has each group's objects that a snapshot after latest may need, in ascending order.
	candidates [][]*storedObject
	// holdCount is the number of calls of HoldSnapshots that have not been released.
	holdCount atomic.Int32
}

func searchObject(objects []*storedObject, index int) (int, bool) {
	return slices.BinarySearchFunc(objects, index, func(object *storedObject, index int) int { return cmp.Compare(object.index, index) })
}

// findObject panics unless objects has index.
func findObject(objects []*storedObject, index int) *storedObject {
	return objects[index-objects[0].index]
}

func (m *Memory) releaseObjects(objects []*storedObject) {
	for _, object := range objects {
		m.store.Release(object.handles...)
	}
}

// replaceSnapshot moves the references of target to next.
func (m *Memory) replaceSnapshot(target *snapshot, next snapshot) {
	for _, objects := range next.groups {
		for _, object := range objects {
			m.store.Retain(object.handles...)
		}
	}
	for _, objects := range target.groups {
		m.releaseObjects(objects)
	}
	*target = next
}

func (m *Memory) restoreSnapshot(position int, handles []blockstore.Handle) {
	restored := snapshot{position, make([][]*storedObject, len(m.layout.ListGroups()))}
	m.snapshots.candidates = make([][]*storedObject, len(m.layout.ListGroups()))
	m.store.Retain(handles...)
	for object := range m.layout.ListSnapshot(position) {
		blockCount := m.layout.CountObjectBlocks(object.Group)
		stored := &storedObject{index: object.Index, handles: slices.Clone(handles[:blockCount])}
		handles = handles[blockCount:]
		restored.groups[object.Group] = append(restored.groups[object.Group], stored)
		m.snapshots.candidates[object.Group] = append(m.snapshots.candidates[object.Group], stored)
	}
	m.replaceSnapshot(&m.snapshots.latest, restored)
	m.SelectLatest()
}

// SelectLatest implements engine.Objects.
func (m *Memory) SelectLatest() (position int) {
	if !m.layout.HasSnapshots() {
		return m.layout.CountTokens(m.publishedCount)
	}
	m.replaceSnapshot(&m.snapshots.selected, m.snapshots.latest)
	return m.snapshots.latest.position
}

// HoldSnapshots implements engine.Objects.
func (m *Memory) HoldSnapshots() (release func()) {
	m.snapshots.holdCount.Add(1)
	return func() { m.snapshots.holdCount.Add(-1) }
}

// listSegments returns the memory of an object of the group with groupIndex.
func (m *Memory) listSegments(groupIndex int, object *storedObject) [][]byte {
	remainingSize := m.layout.ListGroups()[groupIndex].ObjectSize
	segments := make([][]byte, len(object.handles))
	for index, handle := range object.handles {
		block := m.store.GetBytes(handle)
		segments[index] = slices.Clip(block[:min(remainingSize, len(block))])
		remainingSize -= len(block)
	}
	return segments
}

func (m *Memory) addSnapshotObject(object cachelayout.Object) ([][]byte, error) {
	stored := &storedObject{index: object.Index}
	for range m.layout.CountObjectBlocks(object.Group) {
		handle, err := m.allocateBlock()
		if err != nil {
			m.store.Release(stored.handles...)
			return nil, err
		}
		stored.handles = append(stored.handles, handle)
	}
	m.cursor.AddObject(object)
	m.snapshots.candidates[object.Group] = append(m.snapshots.candidates[object.Group], stored)
	segments := m.listSegments(object.Group, stored)
	// The rest of the last block is copied to other nodes too, and may hold another tenant's data.
	last := len(segments) - 1
	clear(m.store.GetBytes(stored.handles[last])[len(segments[last]):])
	return segments, nil
}

// PublishSnapshot returns the next complete snapshot, with a new reference to each block, or no blocks. Its context's
// blocks have been published, and a token follows it. Call it after PublishBlocks, until it returns no blocks.
func (m *Memory) PublishSnapshot() (position int, blocks []blockstore.Block) {
	if m.snapshots.holdCount.Load() > 0 {
		return 0, nil
	}
	next, isComplete := m.findCompleteSnapshot()
	if !isComplete {
		m.pruneCandidates()
		return 0, nil
	}
	m.replaceSnapshot(&m.snapshots.latest, next)
	objects := slices.Concat(next.groups...)
	m.sealObjects(objects)
	for _, object := range objects {
		m.store.Retain(object.handles...)
		blocks = append(blocks, object.blocks...)
	}
	return next.position, blocks
}

func (m *Memory) findCompleteSnapshot() (snapshot, bool) {
	groupIndex := slices.IndexFunc(m.snapshots.candidates, func(objects []*storedObject) bool { return len(objects) > 0 })
	if groupIndex < 0 {
		return snapshot{}, false
	}
	maxPosition := min(m.length-1, m.layout.CountTokens(m.publishedCount))
	objects := m.snapshots.candidates[groupIndex]
	first, _ := searchObject(objects, m.snapshots.latest.position/m.layout.ListGroups()[groupIndex].TokensPerObject)
	for _, object := range objects[first:] {
		position := m.layout.GetObjectEnd(cachelayout.Object{Group: groupIndex, Index: object.index})
		if position <= maxPosition && position == m.layout.FindRestorePoint(position) && m.hasSnapshot(position) {
			return m.collectSnapshot(position), true
		}
	}
	return snapshot{}, false
}

// findCandidates returns a group's objects in the snapshot at position, and whether none is missing.
func (m *Memory) findCandidates(groupIndex, position int) ([]*storedObject, bool) {
	first, end := m.layout.FindSnapshotRange(groupIndex, position)
	objects := m.snapshots.candidates[groupIndex]
	from, _ := searchObject(objects, first)
	to, _ := searchObject(objects, end)
	return objects[from:to], to-from == end-first
}

func (m *Memory) hasSnapshot(position int) bool {
	for groupIndex := range m.snapshots.candidates {
		if _, isComplete := m.findCandidates(groupIndex, position); !isComplete {
			return false
		}
	}
	return true
}

func (m *Memory) collectSnapshot(position int) snapshot {
	collected := snapshot{position: position}
	for groupIndex := range m.snapshots.candidates {
		objects, _ := m.findCandidates(groupIndex, position)
		collected.groups = append(collected.groups, slices.Clone(objects))
	}
	return collected
}

func (m *Memory) sealObjects(objects []*storedObject) {
	objects = slices.DeleteFunc(slices.Clone(objects), func(object *storedObject) bool { return object.blocks != nil })
	var handles []blockstore.Handle
	for _, object := range objects {
		handles = append(handles, object.handles...)
	}
	blocks := m.sealBlocks(handles)
	for _, object := range objects {
		object.blocks, blocks = blocks[:len(object.handles)], blocks[len(object.handles):]
	}
}

// pruneCandidates may run only during an event, when the engine is filling no object.
func (m *Memory) pruneCandidates() {
	for groupIndex, objects := range m.snapshots.candidates {
		first, _ := m.layout.FindSnapshotRange(groupIndex, m.snapshots.latest.position+m.layout.GetRestoreInterval())
		count, _ := searchObject(objects, first)
		count = max(count, len(objects)-maxCandidateSnapshots*max(m.layout.ListGroups()[groupIndex].WindowObjects, 1))
		m.releaseObjects(objects[:count])
		m.snapshots.candidates[groupIndex] = slices.Delete(objects, 0, count)
	}
}
