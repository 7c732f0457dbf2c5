package diskcache

import (
	"slices"
	"time"
)

const (
	maxPendingReads = 8
	// While a read is older than readTimeout, no session waits for the disk. With full jobs,
	// that is the case below about 16 MB/s, where recomputing or fetching a block is faster.
	readTimeout = time.Second
)

// FindLoadEnd returns the index up to which the disk is about to supply the absent blocks of
// context, or 0 if the session should not wait for the disk.
func (c *Cache) FindLoadEnd(context *Context) int {
	if !c.hasBlocksToLoad(context) || c.isStalled() {
		return 0
	}
	// The start of the search changes rarely this way, so the index has its result cached.
	start := max(c.memory.CountHeld(context.use.Blocks), c.disk.CountHeld(&context.slots))
	return c.disk.FindFrontier(&context.slots, start)
}

// hasBlocksToLoad reports whether the disk has the first block that context needs and lacks.
// An engine cannot use the blocks after a gap.
func (c *Cache) hasBlocksToLoad(context *Context) bool {
	if !context.use.ShouldLoad {
		return false
	}
	index := c.memory.CountHeld(context.use.Blocks)
	return index < context.use.Blocks.Len() && c.disk.GetBlock(&context.slots, index).Handle != 0
}

func (c *Cache) isStalled() bool {
	reads := c.pending[OperationRead]
	return len(reads) > 0 && c.hasTimedOut(reads[0])
}

func (c *Cache) hasTimedOut(read *Job) bool { return c.now.Sub(read.startedAt) >= readTimeout }

// startReads serves the contexts in turn, so that a short one does not wait for a long one.
func (c *Cache) startReads() {
	c.loading = slices.DeleteFunc(c.loading, func(context *Context) bool { return !c.hasBlocksToLoad(context) })
	for skippedCount := 0; skippedCount < len(c.loading) && len(c.pending[OperationRead]) < maxPendingReads; {
		context := c.loading[0]
		c.loading = append(slices.Delete(c.loading, 0, 1), context)
		job := c.claimJob(OperationRead, context, c.memory.CountHeld(context.use.Blocks), c.FindLoadEnd(context))
		if job == nil {
			skippedCount++
			continue
		}
		for offset := range job.keys {
			job.Slots = append(job.Slots, Slot(c.disk.GetBlock(&context.slots, job.firstIndex+offset).Handle))
		}
		c.startJob(job)
	}
}

func (c *Cache) completeRead(job *Job) {
	if c.hasTimedOut(job) {
		c.counters.ReadTimeouts++
	}
	context := job.context
	for offset, key := range job.keys {
		index := job.firstIndex + offset
		expected := c.disk.GetBlock(&context.slots, index)
		// A slot that was freed during the read may hold another block by now.
		isCurrent := c.disk.HasKey(&context.slots, index, key) && Slot(expected.Handle) == job.Slots[offset]
		isRead := offset < len(job.Blocks)
		if isCurrent && isRead && job.Blocks[offset].Checksum == expected.Checksum {
			c.memory.StoreBlock(context.use.Blocks, index, job.Blocks[offset])
			c.counters.BlocksRead++
			continue
		}
		if isRead {
			c.device.ReleaseBlock(job.Blocks[offset].Handle)
		}
		if isCurrent {
			c.disk.DropBlock(&context.slots, index)
			c.counters.BlocksLost++
		}
	}
}
