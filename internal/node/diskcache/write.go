package diskcache

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

const (
	// maxBackgroundWrites leaves most of the disk's queue to reads.
	maxBackgroundWrites = 2
	// maxPendingWrites bounds the memory that evicted blocks keep until they are written.
	maxPendingWrites = 32
	// writeRetryDelay follows a failed write, such as one to a full file system.
	writeRetryDelay = time.Second
	// A discard has at most the slots of discardJobFactor writes, because it locks the file.
	discardJobFactor = 16
)

// WriteBeforeEviction precedes the eviction of the blocks of context from index from on. It
// writes those that the disk lacks, as far as maxPendingWrites allows.
func (c *Cache) WriteBeforeEviction(context *Context, from int) {
	hasMore := context.use.ShouldWrite
	for hasMore && c.canWrite(maxPendingWrites) {
		hasMore = c.startWrite(context, from, c.memory.CountHeld(context.use.Blocks))
	}
}

func (c *Cache) canWrite(maxPendingCount int) bool {
	return len(c.pending[OperationWrite]) < maxPendingCount && c.now >= c.writesResumeAt
}

// startWrites serves the contexts in the order in which they will be evicted.
func (c *Cache) startWrites() {
	for c.unwritten.Len() > 0 && c.canWrite(maxBackgroundWrites) {
		context, _ := c.unwritten.Min()
		end := c.memory.CountHeld(context.use.Blocks)
		if context.use.IsGrowing {
			end -= end % c.blocksPerJob
		}
		if !c.startWrite(context, 0, end) {
			c.unwritten.Delete(context)
		}
	}
}

// startWrite starts one job for blocks in [from, to), which must be in memory. It reports
// false if the disk lacks none of them, or is full of more recent contexts.
func (c *Cache) startWrite(context *Context, from, to int) bool {
	job := c.claimJob(OperationWrite, context, max(from, c.disk.CountHeld(&context.slots)), to)
	if job == nil {
		return false
	}
	c.evictOlderContexts(context, len(job.keys))
	job.Slots = c.pool.allocateSlots(min(len(job.keys), c.pool.countFree()))
	if len(job.Slots) == 0 {
		return false
	}
	for offset := range job.Slots {
		job.Blocks = append(job.Blocks, c.memory.GetBlock(context.use.Blocks, job.firstIndex+offset))
	}
	c.startJob(job)
	return true
}

// evictOlderContexts shortens the contexts that are older than writer, until slotCount slots are
// free. Growing contexts keep theirs, or they would evict and rewrite each other continuously.
func (c *Cache) evictOlderContexts(writer *Context, slotCount int) {
	for c.pool.countFree() < slotCount {
		oldest, _ := c.contexts.Min()
		if oldest == writer || (oldest.use.UID == writer.use.UID && writer.use.Snapshot != 0) || oldest.use.IsGrowing {
			return
		}
		c.TruncateContext(oldest, max(oldest.slots.Len()-(slotCount-c.pool.countFree()), 0))
	}
}

func (c *Cache) completeWrite(job *Job) {
	if job.Err != nil {
		c.writesResumeAt = c.now.Add(writeRetryDelay)
	}
	for offset, slot := range job.Slots {
		list, index := &job.context.slots, job.firstIndex+offset
		if job.Err == nil && c.disk.HasKey(list, index, job.keys[offset]) {
			c.disk.StoreBlock(list, index, blockstore.Block{Handle: blockstore.Handle(slot), Checksum: job.Blocks[offset].Checksum})
			c.counters.BlocksWritten++
		} else {
			c.pool.stale = append(c.pool.stale, slot)
		}
	}
}

func (c *Cache) startDiscard() {
	if len(c.pool.stale) == 0 || len(c.pending[OperationDiscard]) > 0 {
		return
	}
	slots := popSlots(&c.pool.stale, discardJobFactor*c.blocksPerJob)
	slices.Sort(slots)
	c.startJob(&Job{Operation: OperationDiscard, Slots: slots})
}
