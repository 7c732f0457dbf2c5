package diskcache

import (
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Slot is the position of one block on the disk, from 1.
type Slot uint32

// Operation is what a Job does with its slots.
type Operation uint8

// The operations.
const (
	// OperationWrite stores Job.Blocks. The Device takes its own references to them.
	OperationWrite Operation = iota
	// OperationRead sets Job.Blocks to new blocks, with checksums that are computed from the
	// bytes read. After an error they may be fewer than the slots.
	OperationRead
	// OperationDiscard returns the space of the slots to the file system.
	OperationDiscard
)

// Job is one batch of disk I/O. It belongs to the Device until Cache.CompleteJob.
type Job struct {
	Operation Operation
	Slots     []Slot
	Blocks    []blockstore.Block
	Err       error

	ticket    uint64
	startedAt clock.Running
	// The job concerns the blocks of context from firstIndex on, which had keys at its start.
	context    *Context
	firstIndex int
	keys       []wire.BlockKey
}

// Device performs a Cache's effects. No method blocks or calls back into the Cache.
type Device interface {
	// StartDiskJob runs job in the background; Cache.CompleteJob completes it.
	StartDiskJob(job *Job)
	// ReleaseBlock drops the caller's reference to block.
	ReleaseBlock(block blockstore.Handle)
}
