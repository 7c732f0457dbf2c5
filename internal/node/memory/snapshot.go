package memory

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// snapshot is the windows and recurrent state at the restore point after a context's first blockCount blocks.
// All methods of a Context identify a snapshot by that number.
type snapshot struct {
	blockCount int
	// list is empty if only the disk has the snapshot.
	list blockindex.List
	disk diskcache.Context
}

// snapshotSet is the snapshots that a Context keeps. It needs the latest one from which it can restore, and
// the one that it is receiving. The others are optional: they only save a later copy or prefill.
type snapshotSet struct {
	// items is in ascending order.
	items []*snapshot
	// target is being copied or loaded, or is 0.
	target int
	// branch ends a prefix that the context shares with others, or is 0.
	branch int
	// requested are the targets of the owner's followers.
	requested []int
	// scheduled are those that the engine's prefill will save.
	scheduled []int
	// latest and previous are the last two that an owner has had.
	latest, previous int
}

func (c *Context) findSnapshot(blockCount int) *snapshot {
	for _, s := range c.snapshots.items {
		if s.blockCount == blockCount {
			return s
		}
	}
	return nil
}

func (c *Context) isComplete(s *snapshot) bool {
	return s.list.Len() > 0 && c.manager.index.CountHeld(&s.list) == s.list.Len()
}

// FindSnapshot returns the latest complete snapshot after at most maxBlockCount blocks, or 0.
func (c *Context) FindSnapshot(maxBlockCount int) int {
	for _, s := range slices.Backward(c.snapshots.items) {
		if s.blockCount <= maxBlockCount && c.isComplete(s) {
			return s.blockCount
		}
	}
	return 0
}

// GetLatestSnapshot returns the latest snapshot from which the node can restore, or 0.
func (c *Context) GetLatestSnapshot() int {
	if len(c.snapshots.items) == 0 {
		return 0
	}
	return c.FindSnapshot(c.CountHeld())
}

// GetMinRecentSnapshot returns the oldest snapshot that a copy within the lag can have: the one before
// the latest that an owner has had. A stream has at least that of its input. The result is 0 only if no owner has had any.
func (c *Context) GetMinRecentSnapshot() int {
	first := 1
	if c.snapshots.latest > 0 && c.log.IsStreaming() {
		first = max(c.FindInputSnapshot(), 1)
	}
	return max(c.snapshots.previous, min(c.snapshots.latest, first))
}

// GetSnapshotList is GetList for a snapshot. The list is empty if the context lacks that.
func (c *Context) GetSnapshotList(blockCount int) *blockindex.List {
	if s := c.findSnapshot(blockCount); s != nil {
		return &s.list
	}
	return &blockindex.List{}
}

// NoteLatestSnapshot takes the owner's latest snapshot. Those of a prefill count only once output depends on them.
func (c *Context) NoteLatestSnapshot(blockCount int) {
	if set := &c.snapshots; blockCount > set.latest && (c.log.IsStreaming() || !c.log.IsRunning()) {
		set.previous, set.latest = set.latest, blockCount
	}
}

// ListSnapshotOffers returns the snapshots that the node can send.
func (c *Context) ListSnapshotOffers() (offers wire.SnapshotOffers) {
	count := 0
	for _, s := range slices.Backward(c.snapshots.items) {
		if count < len(offers) && s.blockCount <= c.CountHeld() && c.isComplete(s) {
			offers[count] = s.blockCount
			count++
		}
	}
	return offers
}

// isRestorePoint reports whether a snapshot can follow the first blockCount listed blocks.
func (c *Context) isRestorePoint(blockCount int) bool {
	settings := c.manager.settings
	position := settings.CountTokens(blockCount)
	return settings.HasSnapshots() && blockCount > 0 && blockCount <= c.list.Len() && settings.FindRestorePoint(position) == position
}

func (c *Context) countSnapshotBlocks(blockCount int) int {
	return c.manager.settings.CountSnapshotBlocks(c.manager.settings.CountTokens(blockCount))
}

// listSnapshot returns the snapshot at a restore point, with the parts of its windows that the context's others have.
func (c *Context) listSnapshot(blockCount int) *snapshot {
	m, set, s := c.manager, &c.snapshots, c.findSnapshot(blockCount)
	if s == nil {
		s = &snapshot{blockCount: blockCount, list: blockindex.NewList(&c.share.blockCount)}
		set.items = append(set.items, s)
		slices.SortFunc(set.items, func(a, b *snapshot) int { return a.blockCount - b.blockCount })
	}
	if s.list.Len() > 0 {
		return s
	}
	m.index.ListSnapshot(&s.list, m.index.GetKey(&c.list, blockCount-1), c.countSnapshotBlocks(blockCount))
	for _, source := range set.items {
		if source == s {
			continue
		}
		for sourceIndex, index := range m.settings.ListSharedBlocks(m.settings.CountTokens(source.blockCount), m.settings.CountTokens(blockCount)) {
			m.index.ShareBlock(&s.list, index, &source.list, sourceIndex)
		}
	}
	return s
}

// StoreSnapshot takes over the references to the blocks of a snapshot that the node's engine has saved.
// It returns the number of those of which the node already held another copy.
func (c *Context) StoreSnapshot(blockCount int, blocks []blockstore.Block) (duplicateCount int) {
	index := c.manager.index
	if !c.isRestorePoint(blockCount) {
		index.DiscardBlocks(blocks...)
		return len(blocks)
	}
	list := &c.listSnapshot(blockCount).list
	for offset, block := range blocks {
		index.StoreBlock(list, offset, block)
		if index.GetBlock(list, offset).Handle != block.Handle {
			duplicateCount++
		}
	}
	c.PruneSnapshots()
	return duplicateCount
}

// GetSnapshotTarget returns the snapshot that the node is receiving, or 0.
func (c *Context) GetSnapshotTarget() int { return c.snapshots.target }

// SetSnapshotTarget starts to receive a snapshot, or with 0 none. It reports false if the context lacks the memory for that.
func (c *Context) SetSnapshotTarget(blockCount int) bool {
	m := c.manager
	fits := c.isNeeded() || (!c.isEvicted && !c.isSuspended && c.mayListSpareBlocks(m.settings.CountMaxSnapshotBlocks()))
	c.snapshots.target = 0
	if fits && c.isRestorePoint(blockCount) {
		c.snapshots.target = c.listSnapshot(blockCount).blockCount
	}
	c.PruneSnapshots()
	return fits
}

// CountMissingSnapshotBlocks returns the number of blocks from the first absent one of a snapshot on.
func (c *Context) CountMissingSnapshotBlocks(blockCount int) int {
	return c.countSnapshotBlocks(blockCount) - c.manager.index.CountHeld(c.GetSnapshotList(blockCount))
}

// SetRequestedSnapshots keeps the snapshots that the owner's followers are copying, as memory permits.
func (c *Context) SetRequestedSnapshots(blockCounts []int) {
	if set := &c.snapshots; !slices.Equal(set.requested, blockCounts) {
		set.requested = append(set.requested[:0], blockCounts...)
		c.PruneSnapshots()
	}
}

// FindInputSnapshot returns the last restore point at which the last turn's prefill can start. A chat template
// often changes the context after it, for example by removing the turn's reasoning.
func (c *Context) FindInputSnapshot() int {
	if c.log.CountTurns() == 0 {
		return 0
	}
	settings := c.manager.settings
	return settings.CountBlocks(settings.FindRestorePoint(max(c.log.GetLastTurn().OutputStart-1, 0)))
}

// PruneSnapshots must follow the arrival of blocks. It frees the snapshots that later ones have replaced.
func (c *Context) PruneSnapshots() {
	set := &c.snapshots
	if len(set.items) == 0 {
		return
	}
	if target := c.findSnapshot(set.target); target == nil || (target.blockCount <= c.CountHeld() && c.isComplete(target)) {
		set.target = 0
	}
	latest, input := c.GetLatestSnapshot(), c.FindSnapshot(min(c.FindInputSnapshot(), c.CountHeld()))
	c.NoteLatestSnapshot(latest)
	c.removeSnapshots(func(s *snapshot) bool {
		if s.blockCount == set.target {
			return false
		}
		if s.list.Len() == 0 {
			return !c.manager.disk.HasSlots(&s.disk) || s.blockCount < input || (s.blockCount < latest && s.blockCount > c.FindInputSnapshot())
		}
		isOptional := s.blockCount == input || s.blockCount == set.branch || slices.Contains(set.requested, s.blockCount)
		return !c.isComplete(s) || (s.blockCount < latest && !isOptional) // rule 27
	})
	c.pinSnapshots()
}

// isRequired reports whether a running turn needs s, which is otherwise optional.
func (c *Context) isRequired(s *snapshot) bool {
	return s.blockCount == c.snapshots.target || s.blockCount == c.GetLatestSnapshot()
}

func (c *Context) pinSnapshots() {
	for _, s := range c.snapshots.items {
		c.manager.index.SetPinned(&s.list, c.isNeeded() && c.isRequired(s))
	}
}

// countRequiredSnapshotBlocks returns the blocks that pinSnapshots pins for a running turn.
func (c *Context) countRequiredSnapshotBlocks() (count int) {
	for _, s := range c.snapshots.items {
		if c.isRequired(s) {
			count += s.list.Len()
		}
	}
	return count
}

// evictOptionalSnapshot frees the oldest optional snapshot in memory, and reports whether there was one.
func (c *Context) evictOptionalSnapshot() bool {
	for _, s := range c.snapshots.items {
		if s.list.Len() > 0 && !c.isRequired(s) {
			c.manager.index.TruncateList(&s.list, 0)
			return true
		}
	}
	return false
}

// evictSnapshots precedes the eviction of the context's blocks from keptCount on. It returns a higher
// count if that frees a snapshot, which may suffice.
func (c *Context) evictSnapshots(keptCount int) int {
	for _, s := range slices.Backward(c.snapshots.items) {
		if s.list.Len() > 0 && s.blockCount > keptCount {
			c.manager.disk.WriteBeforeEviction(&s.disk, 0)
			c.manager.index.TruncateList(&s.list, 0)
			if s.blockCount == c.snapshots.target {
				c.snapshots.target = 0
			}
			return s.blockCount - 1
		}
	}
	return keptCount
}

// truncateSnapshots forgets the snapshots that depend on more than the first count blocks (rule 21).
func (c *Context) truncateSnapshots(count int) {
	set := &c.snapshots
	isOutdated := func(s *snapshot) bool { return s.blockCount > count }
	if set.latest > count || slices.ContainsFunc(set.items, isOutdated) { // The earlier ones were replaced, not lost.
		set.latest, set.previous = 0, 0
	}
	c.removeSnapshots(isOutdated)
	for _, blockCount := range [...]*int{&set.target, &set.branch} {
		if *blockCount > count {
			*blockCount = 0
		}
	}
}

func (c *Context) removeSnapshots(shouldRemove func(*snapshot) bool) {
	for index := len(c.snapshots.items) - 1; index >= 0; index-- {
		if s := c.snapshots.items[index]; shouldRemove(s) {
			c.manager.index.TruncateList(&s.list, 0)
			c.manager.disk.TruncateContext(&s.disk, 0)
			c.snapshots.items = slices.Delete(c.snapshots.items, index, index+1)
		}
	}
}

// DropSnapshotBlock makes the damaged block with key at index absent from all snapshots that share it.
func (c *Context) DropSnapshotBlock(index int, key wire.BlockKey) {
	blocks := c.manager.index
	for _, s := range c.snapshots.items {
		if handle := blocks.GetBlock(&s.list, index).Handle; handle != 0 && blocks.HasKey(&s.list, index, key) {
			for _, other := range c.snapshots.items {
				blocks.DropHandle(&other.list, handle)
			}
		}
	}
}
