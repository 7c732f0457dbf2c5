package blockindex

import (
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ListSnapshot gives the empty list the length blocks of the snapshot that follows the context's
// block with key. Contexts with equal tokens up to there share them.
func (x *Index) ListSnapshot(list *List, key wire.BlockKey, length int) {
	for index := range length {
		x.AppendKey(list, key.DeriveSnapshotKey(index))
	}
}

// HoldsSnapshot reports whether some list has all blocks of the snapshot that follows the block with key.
func (x *Index) HoldsSnapshot(key wire.BlockKey, length int) bool {
	c := x.chains[key.DeriveSnapshotKey(0)]
	if c == nil || len(c.handles) < length {
		return false
	}
	for _, handle := range c.handles {
		if handle == 0 {
			return false
		}
	}
	return true
}

// ShareBlock stores the block at sourceIndex of source at index of list too, unless that has one.
func (x *Index) ShareBlock(list *List, index int, source *List, sourceIndex int) {
	block := x.GetBlock(source, sourceIndex)
	if block.Handle == 0 || x.GetBlock(list, index).Handle != 0 {
		return
	}
	c, offset := list.findBlock(index)
	c.handles[offset], c.entries[offset].checksum = block.Handle, block.Checksum
	x.shareCounts[block.Handle]++
}

// DropHandle is DropBlock for each block of list that is stored under handle.
func (x *Index) DropHandle(list *List, handle blockstore.Handle) {
	for index := range list.length {
		if x.GetBlock(list, index).Handle == handle {
			x.DropBlock(list, index)
		}
	}
}

// CountBranchBlocks returns the number of leading blocks after which list last branches from another.
func (l *List) CountBranchBlocks() int {
	if len(l.spans) == 0 {
		return 0
	}
	return l.spans[len(l.spans)-1].start
}
