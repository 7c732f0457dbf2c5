// Package diskcache decides which blocks a node keeps on its disk, and when it writes, reads
// and discards them. It performs no I/O: a Device runs its jobs.
//
// Blocks are written ahead of their eviction, so that an eviction never waits. Their keys and
// checksums stay in memory, in a second blockindex.Index whose handles are slots. Contexts
// therefore share slots as they share memory. See journal/disk-cache.md.
package diskcache

import (
	"cmp"
	"math"
	"slices"

	"github.com/google/btree"

	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A read or write has at least one block, and is otherwise within both limits.
	maxJobBytes  = 2 << 20
	maxJobBlocks = 32
	// firstTicket keeps the tickets of jobs apart from those of network requests, which mark
	// the same index entries.
	firstTicket = 1 << 63
	treeDegree  = 16
)

// Use describes what a session does with its blocks.
type Use struct {
	UID wire.UID
	// Snapshot distinguishes a session's snapshots from each other, and with 0 from its context.
	Snapshot int
	// Blocks is the session's list in the memory index.
	Blocks *blockindex.List
	// UsedAt orders the contexts: the oldest is written first, and loses its slots first.
	UsedAt clock.Monotonic
	// ShouldWrite reports that the blocks are worth keeping, and ShouldLoad that the absent
	// ones are needed now.
	ShouldWrite, ShouldLoad bool
	// IsGrowing postpones a write until it fills a job.
	IsGrowing bool
}

// Context is one session's part of a Cache. The zero value is empty.
type Context struct {
	use Use
	// slots has the same keys as use.Blocks, as far as both reach.
	slots blockindex.List
}

func isOlder(a, b *Context) bool {
	return cmp.Or(cmp.Compare(a.use.UsedAt, b.use.UsedAt), cmp.Compare(a.use.UID, b.use.UID), cmp.Compare(b.use.Snapshot, a.use.Snapshot)) < 0
}

// Counters are totals since a Cache was created.
type Counters struct {
	BlocksWritten, BlocksRead uint64
	// BlocksLost counts the blocks that could not be read or failed their checksum.
	BlocksLost uint64
	// Errors counts failed jobs, and ReadTimeouts the reads that took longer than readTimeout.
	Errors, ReadTimeouts uint64
}

// Cache is not safe for concurrent use.
type Cache struct {
	device       Device
	memory, disk *blockindex.Index
	pool         slotPool
	blocksPerJob int
	counters     Counters
	// now is the time of the last StartJobs.
	now clock.Running

	// contexts holds those with a non-empty slot list, and unwritten those that may have
	// blocks to write.
	contexts, unwritten *btree.BTreeG[*Context]
	// loading holds the contexts that may have blocks to read, in round-robin order.
	loading []*Context
	// pending holds the jobs in progress for each Operation, oldest first.
	pending    [OperationDiscard + 1][]*Job
	lastTicket uint64
	// writesResumeAt ends the pause that follows a failed write.
	writesResumeAt clock.Running
}

// New returns a Cache of capacityBytes for the blocks of memory. With a capacity of less than
// one block, it never calls device.
func New(capacityBytes int64, blockSize int, memory *blockindex.Index, device Device) *Cache {
	c := &Cache{
		device: device, memory: memory, lastTicket: firstTicket,
		pool:         slotPool{capacity: int(min(capacityBytes/int64(blockSize), math.MaxInt32))},
		blocksPerJob: min(max(maxJobBytes/blockSize, 1), maxJobBlocks),
		contexts:     btree.NewG(treeDegree, isOlder), unwritten: btree.NewG(treeDegree, isOlder),
	}
	// This index gets its keys from memory, so it needs no tokensPerBlock.
	c.disk = blockindex.New(0, func(slot blockstore.Handle) { c.pool.stale = append(c.pool.stale, Slot(slot)) })
	return c
}

// GetCounters returns the totals.
func (c *Cache) GetCounters() Counters { return c.counters }

// CountOccupiedSlots returns the number of blocks that take disk space.
func (c *Cache) CountOccupiedSlots() int { return c.pool.countOccupied() }

// HasSlots reports whether the disk has the first block of context, or is writing some.
func (c *Cache) HasSlots(context *Context) bool {
	isWriting := slices.ContainsFunc(c.pending[OperationWrite], func(job *Job) bool { return job.context == context })
	return isWriting || c.disk.GetBlock(&context.slots, 0).Handle != 0
}

// HoldsSnapshot is blockindex.Index.HoldsSnapshot for the disk. It is false while no session should wait for that.
func (c *Cache) HoldsSnapshot(key wire.BlockKey, length int) bool {
	return !c.isStalled() && c.disk.HoldsSnapshot(key, length)
}

// UpdateContext records use, and queues the reads and writes that follow from it.
func (c *Cache) UpdateContext(context *Context, use Use) {
	if c.pool.capacity == 0 {
		return
	}
	c.unlistContext(context)
	context.use = use
	if use.ShouldWrite || use.ShouldLoad {
		for index := context.slots.Len(); index < use.Blocks.Len(); index++ {
			c.disk.AppendKey(&context.slots, c.memory.GetKey(use.Blocks, index))
		}
	}
	if context.slots.Len() == 0 {
		return
	}
	c.contexts.ReplaceOrInsert(context)
	if use.ShouldWrite {
		c.unwritten.ReplaceOrInsert(context)
	}
	if c.hasBlocksToLoad(context) && !slices.Contains(c.loading, context) {
		c.loading = append(c.loading, context)
	}
}

// TruncateContext shortens context to at most count blocks, and frees the slots that no other
// context has. It must follow each change of the session's earlier tokens, and with 0 its end.
func (c *Cache) TruncateContext(context *Context, count int) {
	if count == 0 {
		c.unlistContext(context)
	}
	c.disk.TruncateList(&context.slots, count)
}

func (c *Cache) unlistContext(context *Context) {
	if context.slots.Len() > 0 {
		c.contexts.Delete(context)
		c.unwritten.Delete(context)
	}
}

// StartJobs follows each batch of other calls. Blocks are written only while isMemoryScarce.
func (c *Cache) StartJobs(now clock.Running, isMemoryScarce bool) {
	c.now = now
	c.startReads()
	if isMemoryScarce {
		c.startWrites()
	}
	c.startDiscard()
}

// CompleteJob takes the result of job, and the references to the blocks that it has read. It
// returns the session that was waiting for job, or 0.
func (c *Cache) CompleteJob(job *Job) wire.UID {
	c.pending[job.Operation] = slices.DeleteFunc(c.pending[job.Operation], func(other *Job) bool { return other == job })
	if job.Err != nil {
		c.counters.Errors++
	}
	switch job.Operation {
	case OperationRead:
		c.completeRead(job)
		return job.context.use.UID
	case OperationWrite:
		c.completeWrite(job)
	case OperationDiscard:
		c.pool.vacant = append(c.pool.vacant, job.Slots...)
	}
	return 0
}

// claimJob returns a job without slots for the first run of blocks in [from, to) that the
// destination of operation lacks and no pending job covers, or nil.
func (c *Cache) claimJob(operation Operation, context *Context, from, to int) *Job {
	destination, list := c.disk, &context.slots
	if operation == OperationRead {
		destination, list = c.memory, context.use.Blocks
	}
	c.lastTicket++
	first, count := destination.ClaimRange(list, from, to, c.blocksPerJob, c.lastTicket, func(ticket uint64) bool {
		return slices.ContainsFunc(c.pending[operation], func(job *Job) bool { return job.ticket == ticket })
	})
	if count == 0 {
		return nil
	}
	job := &Job{Operation: operation, ticket: c.lastTicket, context: context, firstIndex: first, keys: make([]wire.BlockKey, count)}
	for offset := range job.keys {
		job.keys[offset] = destination.GetKey(list, first+offset)
	}
	return job
}

func (c *Cache) startJob(job *Job) {
	job.startedAt = c.now
	c.pending[job.Operation] = append(c.pending[job.Operation], job)
	c.device.StartDiskJob(job)
}
