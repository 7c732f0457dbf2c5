package sequencememory

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// A block has 4 tokens and 10 bytes, and restore points are 8 tokens apart.
var groups = []cachelayout.Group{
	{ObjectSize: 3, TokensPerObject: 2},
	{ObjectSize: 7, TokensPerObject: 4, Retention: cachelayout.RetainWindow, WindowObjects: 3},
	{ObjectSize: 4, TokensPerObject: 4},
	{ObjectSize: 25, TokensPerObject: 8, Retention: cachelayout.RetainLast},
}

const (
	firstFullGroup, windowGroup, secondFullGroup, recurrentGroup = 0, 1, 2, 3
	blockSize, storeBlockCount                                   = 10, 200
)

type fixture struct {
	*Memory
	t *testing.T
	// The fixture holds the references to blocks and snapshots, as a node does.
	blocks    []blockstore.Block
	snapshots map[int][]blockstore.Block
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFixture(t *testing.T, length int) *fixture {
	layout, err := cachelayout.New(groups...)
	requireNoError(t, err)
	store, err := blockstore.New(blockSize, storeBlockCount*blockSize)
	requireNoError(t, err)
	for handle := range blockstore.Handle(storeBlockCount) {
		copy(store.GetBytes(handle+1), "stale data")
	}
	f := &fixture{Memory: New(layout, store, Start{Length: length}), t: t, snapshots: map[int][]blockstore.Block{}}
	t.Cleanup(func() {
		f.ReleaseBlocks()
		store.ReleaseBlocks(f.blocks)
		for _, blocks := range f.snapshots {
			store.ReleaseBlocks(blocks)
		}
		if count := store.CountReferenced(); count != 0 {
			t.Errorf("%d blocks are still referenced", count)
		}
		requireNoError(t, store.Close())
	})
	return f
}

func makeContent(object cachelayout.Object) []byte {
	return bytes.Repeat([]byte{byte(1 + 4*object.Index + object.Group)}, groups[object.Group].ObjectSize)
}

// addObjects adds a group's objects that end after position from, up to position to.
func (f *fixture) addObjects(group, from, to int) {
	for index := from / groups[group].TokensPerObject; index < to/groups[group].TokensPerObject; index++ {
		object := cachelayout.Object{Group: group, Index: index}
		segments, err := f.AddObject(object)
		requireNoError(f.t, err)
		f.FillSegments(segments, slices.Repeat([][]byte{makeContent(object)}, len(segments)))
	}
}

func (f *fixture) addAllObjects(from, to int) {
	for group := range groups {
		f.addObjects(group, from, to)
	}
}

// requirePublished emits an event, and checks the total of blocks and the new snapshots.
func (f *fixture) requirePublished(expectedBlockCount int, expectedPositions ...int) {
	f.t.Helper()
	f.blocks = append(f.blocks, f.PublishBlocks()...)
	var positions []int
	for position, blocks := f.PublishSnapshot(); blocks != nil; position, blocks = f.PublishSnapshot() {
		positions, f.snapshots[position] = append(positions, position), blocks
		for _, block := range slices.Concat(blocks, f.blocks) {
			if content := f.store.GetBytes(block.Handle); block.Checksum != blockstore.ComputeChecksum(content) || bytes.Contains(content, []byte("ta")) {
				f.t.Fatalf("block %+v has the content %q, expected its checksum and no stale data", block, content)
			}
		}
	}
	if len(f.blocks) != expectedBlockCount || !slices.Equal(positions, expectedPositions) {
		f.t.Fatalf("%d blocks and the snapshots %v are published, expected %d and %v", len(f.blocks), positions, expectedBlockCount, expectedPositions)
	}
}

func (f *fixture) requireObjects(objects ...cachelayout.Object) {
	f.t.Helper()
	for _, object := range objects {
		if actual := slices.Concat(f.GetObject(object)...); !bytes.Equal(actual, makeContent(object)) {
			f.t.Fatalf("object %+v is %v, expected %v", object, actual, makeContent(object))
		}
	}
}

func listHandles(blocks []blockstore.Block) (handles []blockstore.Handle) {
	for _, block := range blocks {
		handles = append(handles, block.Handle)
	}
	return handles
}

func TestPublicationWaitsForAllGroupsAndTokens(t *testing.T) {
	f := newFixture(t, 15)
	f.addObjects(firstFullGroup, 0, 16)
	f.addObjects(recurrentGroup, 0, 16)
	f.requirePublished(0)
	f.addObjects(secondFullGroup, 0, 16)
	f.requirePublished(3)
	f.addObjects(windowGroup, 0, 16)
	f.requirePublished(3, 8)
	f.RecordToken()
	f.requirePublished(4)
	f.RecordToken()
	f.requirePublished(4, 16)
	if shared := f.snapshots[16][0]; shared != f.snapshots[8][1] {
		t.Errorf("the overlapping object is in the blocks %+v and %+v, expected one", shared, f.snapshots[8][1])
	}
}

func TestGapInWindowSkipsItsSnapshots(t *testing.T) {
	f := newFixture(t, 100)
	f.addObjects(windowGroup, 0, 8)
	f.addObjects(windowGroup, 12, 24)
	f.addAllObjects(0, 24) // The window's missing object comes too late.
	f.requirePublished(6, 8, 24)
}

func TestGapInFullGroupFails(t *testing.T) {
	if _, err := newFixture(t, 100).AddObject(cachelayout.Object{Group: firstFullGroup, Index: 1}); err == nil {
		t.Error("AddObject accepted object 1 before object 0")
	}
}

func TestRestoredSequenceContinuesItsSnapshot(t *testing.T) {
	f := newFixture(t, 100)
	f.addAllObjects(0, 20)
	f.requirePublished(5, 8, 16)
	f.ReleaseBlocks()
	f.Memory = New(f.layout, f.store, Start{Length: 100, Blocks: listHandles(f.blocks), RestorePosition: 16, SnapshotBlocks: listHandles(f.snapshots[16])})
	f.addAllObjects(16, 24)
	f.requirePublished(6, 24)
	for _, blocks := range f.snapshots {
		f.store.ReleaseBlocks(blocks)
	}
	clear(f.snapshots)
	f.addAllObjects(24, 40) // Reuses every free block.
	f.requireObjects(slices.Collect(f.layout.ListSnapshot(16))...)
	f.requireObjects(cachelayout.Object{Group: firstFullGroup, Index: 9}, cachelayout.Object{Group: secondFullGroup, Index: 5})
	if position := f.SelectLatest(); position != 24 {
		t.Fatalf("the latest restore point is %d, expected 24", position)
	}
	f.requireObjects(slices.Collect(f.layout.ListSnapshot(24))...)
}

func TestIncompleteSnapshotsTakeBoundedMemory(t *testing.T) {
	f := newFixture(t, 10_000)
	for position := 0; position < 8000; position += 8 {
		f.addObjects(windowGroup, position, position+8)
		f.addObjects(recurrentGroup, position, position+8)
		f.requirePublished(0)
	}
	if count, expected := f.store.CountReferenced(), maxCandidateSnapshots*f.layout.CountMaxSnapshotBlocks(); count != expected {
		t.Errorf("%d blocks are referenced, expected %d", count, expected)
	}
}

func TestFullStoreLeaksNoPartOfAnObject(t *testing.T) {
	f := newFixture(t, 0)
	var err error
	for index := 0; err == nil; index++ {
		_, err = f.AddObject(cachelayout.Object{Group: recurrentGroup, Index: index})
	}
	if !errors.Is(err, blockstore.ErrFull) {
		t.Errorf("error is %v, expected ErrFull", err)
	}
}
