package replica

import (
	"fmt"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/prefetch"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Follower is the side of replication that runs on a buddy, learner or standby.
type Follower struct {
	log *sessionlog.Log
	// applied is the checkpoint from which the node could continue the session, and
	// appliedIndex its Append. The log may extend beyond it.
	applied      wire.Checkpoint
	appliedIndex uint64
	// pending is the latest checkpoint, if it waits for the log or for the end of a seal.
	pending      wire.Checkpoint
	pendingIndex uint64
	// ownerLength is the longest log that the owner has announced.
	ownerLength int
	isSealed    bool
	indexLimit  uint64
}

// NewFollower returns a Follower that starts from checkpoint, which it retains. The
// checkpoint of a node that is not a member is empty.
func NewFollower(log *sessionlog.Log, checkpoint wire.Checkpoint) Follower {
	return Follower{log: log, applied: checkpoint, indexLimit: NoIndexLimit}
}

// HandleAppend applies an Append of the follower's epoch as far as possible.
func (f *Follower) HandleAppend(message *wire.Append) error {
	if size := len(message.Checkpoint.State); size > engine.MaxStateSize {
		return fmt.Errorf("engine state of %d bytes exceeds %d: %w", size, engine.MaxStateSize, wire.ErrMalformed)
	}
	f.ownerLength = max(f.ownerLength, message.Checkpoint.Length)
	if message.Index > f.pendingIndex {
		f.pendingIndex = message.Index
		f.pending.CopyFrom(&message.Checkpoint)
	}
	err := f.log.WriteAt(message.Checkpoint.Length-len(message.Entries), message.Entries)
	f.ApplyPending()
	return err
}

// ApplyPending must follow each extension of the log.
func (f *Follower) ApplyPending() {
	if f.isSealed {
		return // rule 1
	}
	if f.pendingIndex > f.appliedIndex && f.log.GetLength() >= f.pending.Length && f.pending.Length >= f.applied.Length {
		f.appliedIndex = f.pendingIndex
		f.applied, f.pending = f.pending, f.applied
	}
}

// SetSealed stops or resumes the application of checkpoints.
func (f *Follower) SetSealed(isSealed bool) {
	f.isSealed = isSealed
	f.ApplyPending()
}

// IsSealed returns the argument of the last SetSealed.
func (f *Follower) IsSealed() bool { return f.isSealed }

// SetIndexLimit stops acknowledgements after the Append with index.
func (f *Follower) SetIndexLimit(index uint64) { f.indexLimit = index }

// GetAckIndex returns the index that the follower may acknowledge.
func (f *Follower) GetAckIndex() uint64 {
	return min(f.appliedIndex, f.indexLimit) // rule 26
}

// GetApplied returns the latest checkpoint from which the follower could continue, and its index.
func (f *Follower) GetApplied() (*wire.Checkpoint, uint64) { return &f.applied, f.appliedIndex }

// GetOwnerLength returns the length up to which the follower should fetch the log, or 0
// before the first Append.
func (f *Follower) GetOwnerLength() int { return f.ownerLength }

// Prefetch loads what the next Append will touch into the CPU's cache.
func (f *Follower) Prefetch() { prefetchCheckpoint(&f.pending) }

func prefetchCheckpoint(checkpoint *wire.Checkpoint) {
	prefetch.LoadEnd(checkpoint.State)
	prefetch.LoadEnd(checkpoint.Gateways)
}
