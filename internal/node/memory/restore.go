package memory

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/diskcache"
)

// countRestorableBlocks returns the most blocks after which an engine can restore. It has to compute at least the last token.
func (c *Context) countRestorableBlocks() int {
	return min(c.CountHeld(), c.manager.settings.CountBlocks(max(len(c.log.GetTokens())-1, 0)))
}

// FindRestoreSnapshot returns the snapshot from which the node's engine continues the context, or 0.
func (c *Context) FindRestoreSnapshot() int { return c.FindSnapshot(c.countRestorableBlocks()) }

// AdoptSnapshot precedes a restore. It takes a later snapshot than the context's own from another
// context, or starts to load one from the disk.
func (c *Context) AdoptSnapshot() {
	m, set := c.manager, &c.snapshots
	if !m.settings.HasSnapshots() {
		return
	}
	if target := c.findSnapshot(set.target); target != nil && m.disk.FindLoadEnd(&target.disk) > 0 {
		return
	}
	set.target = 0
	for blockCount, own := c.countRestorableBlocks(), c.FindRestoreSnapshot(); blockCount > own; blockCount-- {
		if !c.isRestorePoint(blockCount) {
			continue
		}
		key, length := m.index.GetKey(&c.list, blockCount-1), c.countSnapshotBlocks(blockCount)
		if m.index.HoldsSnapshot(key, length) || m.disk.HoldsSnapshot(key, length) {
			set.target = c.listSnapshot(blockCount).blockCount
			break
		}
	}
	c.PruneSnapshots()
	c.updateSnapshotsOnDisk()
}

// ScheduleSnapshots returns the snapshots that a prefill from FindRestoreSnapshot should save, in ascending
// order. One of them ends a prefix that other contexts have too, if that spares them minGain tokens.
func (c *Context) ScheduleSnapshots(minGain int) []int {
	settings, set, restored := c.manager.settings, &c.snapshots, c.FindRestoreSnapshot()
	end := settings.FindRestorePoint(max(len(c.log.GetTokens())-1, 0))
	shared := min(settings.FindRestorePoint(settings.CountTokens(max(c.CountHeld(), c.list.CountBranchBlocks()))), end)
	set.scheduled = []int{c.FindInputSnapshot(), settings.CountBlocks(end)}
	if isNew := !c.log.GetLastTurn().HasStarted; isNew && shared >= settings.CountTokens(restored)+minGain {
		set.branch = settings.CountBlocks(shared)
		set.scheduled = append(set.scheduled, set.branch)
	} else if isNew && c.log.CountTurns() == 1 {
		set.branch = restored
	}
	slices.Sort(set.scheduled)
	set.scheduled = slices.DeleteFunc(slices.Compact(set.scheduled), func(blockCount int) bool { return blockCount <= restored })
	return set.scheduled
}

// GetLastScheduledSnapshot returns the last result of ScheduleSnapshots, or 0 after ClearSchedule.
func (c *Context) GetLastScheduledSnapshot() int {
	if scheduled := c.snapshots.scheduled; len(scheduled) > 0 {
		return scheduled[len(scheduled)-1]
	}
	return 0
}

// ClearSchedule follows the end of the prefill.
func (c *Context) ClearSchedule() { c.snapshots.scheduled = nil }

// WillSaveSnapshotFor reports whether the context's prefill has yet to save a snapshot from which other could restore later than now.
func (c *Context) WillSaveSnapshotFor(other *Context) bool {
	limit := c.manager.settings.CountBlocks(max(len(other.log.GetTokens())-1, 0))
	return slices.ContainsFunc(c.snapshots.scheduled, func(blockCount int) bool {
		isUseful := blockCount > other.FindRestoreSnapshot() && blockCount <= limit
		return isUseful && blockCount > c.GetLatestSnapshot() && c.list.SharesBlock(&other.list, blockCount-1)
	})
}

// FindSnapshotLoadEnd is FindLoadEnd for the snapshot that the node is receiving.
func (c *Context) FindSnapshotLoadEnd() int {
	if target := c.findSnapshot(c.snapshots.target); target != nil {
		return c.manager.disk.FindLoadEnd(&target.disk)
	}
	return 0
}

// updateSnapshotsOnDisk writes only those of an idle context, because a running turn soon replaces its own.
func (c *Context) updateSnapshotsOnDisk() {
	for _, s := range c.snapshots.items {
		c.manager.disk.UpdateContext(&s.disk, diskcache.Use{
			UID: c.uid, Snapshot: s.blockCount, Blocks: &s.list, UsedAt: c.recency.ChangedAt,
			ShouldWrite: c.isWorthKeeping() && !c.log.IsRunning(), ShouldLoad: s.blockCount == c.snapshots.target,
		})
	}
}
