package remote

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/caldera-inference/tandem/engine/cachelayout"
)

// mappedObjects implements engine.Blocks and engine.Objects in an engine process of version 2. It
// holds only the blocks and objects that no event has published yet.
type mappedObjects struct {
	*mappedCache
	id     uint64
	cursor cachelayout.Cursor
	// located is the start message or the last located message.
	located *message
	// unpublishedBlocks are the context's blocks from publishedCount on, of which the last may lack objects.
	unpublishedBlocks  [][]byte
	publishedCount     int
	unpublishedObjects []unpublishedObject
	holdCount          atomic.Int32
}

type unpublishedObject struct {
	cachelayout.Object
	content []byte
}

func newMappedObjects(cache *mappedCache, start *message) *mappedObjects {
	o := &mappedObjects{mappedCache: cache, id: start.ID, located: start}
	o.publishedCount = o.countLocatedBlocks()
	o.cursor = o.layout.NewCursor(o.publishedCount, start.RestorePosition)
	return o
}

// getFirstObject returns the object with which the context's block at index starts.
func (o *mappedObjects) getFirstObject(index int) cachelayout.Object {
	groups := o.layout.ListGroups()
	groupIndex := slices.IndexFunc(groups, func(group cachelayout.Group) bool { return group.Retention == cachelayout.RetainAll })
	return cachelayout.Object{Group: groupIndex, Index: o.layout.CountTokens(index) / groups[groupIndex].TokensPerObject}
}

func (o *mappedObjects) countLocatedBlocks() int {
	second := o.getFirstObject(1)
	return len(o.located.Objects[second.Group].Offsets) / offsetSize / second.Index
}

// findSegment returns the block memory from the start of a located object's segment on.
func (o *mappedObjects) findSegment(object cachelayout.Object, segmentIndex int) []byte {
	list := o.located.Objects[object.Group]
	index := (object.Index-list.FirstIndex)*o.layout.CountObjectBlocks(object.Group) + segmentIndex
	return o.blockMemory[binary.LittleEndian.Uint64(list.Offsets[index*offsetSize:]):]
}

func (o *mappedObjects) Len() int { return o.cursor.CountBlocks() }

func (o *mappedObjects) At(index int) []byte {
	if index >= o.publishedCount {
		return o.unpublishedBlocks[index-o.publishedCount]
	}
	if index >= o.countLocatedBlocks() {
		o.SelectLatest()
	}
	if index >= o.countLocatedBlocks() {
		return make([]byte, o.layout.GetBlockSize()) // The node is gone, or it is closing the sequence.
	}
	return o.findSegment(o.getFirstObject(index), 0)[:o.layout.GetBlockSize()]
}

func (o *mappedObjects) SelectLatest() (position int) {
	if located := o.locateObjects(o.id); located != nil {
		o.located = located
	}
	return o.located.RestorePosition
}

func (o *mappedObjects) GetObject(object cachelayout.Object) (segments [][]byte) {
	group := o.layout.ListGroups()[object.Group]
	if group.Retention == cachelayout.RetainAll {
		blockIndex, offset := o.layout.LocateObject(object)
		return [][]byte{o.At(blockIndex)[offset:][:group.ObjectSize]}
	}
	for size, blockSize := group.ObjectSize, o.layout.GetBlockSize(); size > 0; size -= blockSize {
		segments = append(segments, o.findSegment(object, len(segments))[:min(size, blockSize)])
	}
	return segments
}

func (o *mappedObjects) Append() ([]byte, error) {
	block := o.ensureBlock(o.Len())
	o.cursor.AddBlock()
	return block, nil
}

// ensureBlock returns the unpublished block at index, which is at most the next one.
func (o *mappedObjects) ensureBlock(index int) []byte {
	if index == o.publishedCount+len(o.unpublishedBlocks) {
		o.unpublishedBlocks = append(o.unpublishedBlocks, make([]byte, o.layout.GetBlockSize()))
	}
	return o.At(index)
}

func (o *mappedObjects) AddObject(object cachelayout.Object) ([][]byte, error) {
	if isNeeded, err := o.cursor.CheckObject(object); !isNeeded {
		return nil, err
	}
	o.cursor.AddObject(object)
	group := o.layout.ListGroups()[object.Group]
	if group.Retention == cachelayout.RetainAll {
		blockIndex, _ := o.layout.LocateObject(object)
		o.ensureBlock(blockIndex)
		return o.GetObject(object), nil
	}
	content := make([]byte, group.ObjectSize)
	o.unpublishedObjects = append(o.unpublishedObjects, unpublishedObject{object, content})
	return slices.Collect(slices.Chunk(content, o.layout.GetBlockSize())), nil
}

func (o *mappedObjects) HoldSnapshots() (release func()) {
	o.holdCount.Add(1)
	return func() { o.holdCount.Add(-1) }
}

func (o *mappedObjects) publishBlocks() {
	for groupIndex, group := range o.layout.ListGroups() {
		objectsPerBlock := o.layout.GetTokensPerBlock() / group.TokensPerObject
		for index := o.publishedCount * objectsPerBlock; group.Retention == cachelayout.RetainAll && index < o.Len()*objectsPerBlock; index++ {
			object := cachelayout.Object{Group: groupIndex, Index: index}
			o.addWrite(o.id, object, o.GetObject(object)[0])
		}
	}
	o.unpublishedBlocks = slices.Delete(o.unpublishedBlocks, 0, o.Len()-o.publishedCount)
	o.publishedCount = o.Len()
	if o.holdCount.Load() > 0 {
		return
	}
	for _, object := range o.unpublishedObjects {
		o.addWrite(o.id, object.Object, object.content)
	}
	o.unpublishedObjects = nil
}
