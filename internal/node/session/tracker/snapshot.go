package tracker

import (
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// GetFrontier returns the number of blocks after which follower would continue. With snapshots that
// is its last one, unless it has the owner's latest: tokens never wait for one that the engine has not saved.
func (t *Tracker) GetFrontier(follower *replica.Progress) int {
	blocks := &follower.Ack.Blocks
	if t.hasLatestSnapshot(follower) {
		return blocks.Frontier
	}
	return min(blocks.Frontier, blocks.Snapshot) // rule 28
}

func (t *Tracker) hasLatestSnapshot(follower *replica.Progress) bool {
	return follower.Ack.Blocks.Snapshot >= max(t.blocks.GetLatestSnapshot(), t.awaitedSnapshot)
}

// paceBound lowers bound, the longest context that follower permits, while that copies a snapshot. Half of the
// tokens from its restore point to bound are granted with the copy's progress, or a stream that is faster than its link
// would alternate between full speed and a pause as long as the copy.
func (t *Tracker) paceBound(follower *replica.Progress, bound int) int {
	blocks := &follower.Ack.Blocks
	if !t.hasLatestSnapshot(follower) && !t.log.IsStreaming() { // A stream must not start only to wait for the whole copy.
		return (t.services.Settings.CountTokens(t.GetFrontier(follower)) + bound) / 2
	}
	spareCount := max(bound-t.services.Settings.CountTokens(blocks.Target), 0)
	return bound - spareCount*min(blocks.MissingSteps, wire.SnapshotCopySteps)/(2*wire.SnapshotCopySteps)
}

// SetAwaitedSnapshot makes the first token wait for a snapshot that the prefill is about to save, or with 0 for none.
func (t *Tracker) SetAwaitedSnapshot(blockCount int) { t.awaitedSnapshot = blockCount }

// hasRecentSnapshot reports whether follower has the owner's latest snapshot, or lacks only one that is in transit.
// An owner that has lost its own must not hand over to a follower that has none either.
func (t *Tracker) hasRecentSnapshot(follower *replica.Progress) bool {
	required := t.blocks.GetLatestSnapshot()
	if t.log.IsStreaming() || (t.log.IsRunning() && t.blocks.NeedsRebuild()) {
		required = t.blocks.GetMinRecentSnapshot()
	}
	return follower.Ack.Blocks.Snapshot >= required
}

// keepRequestedSnapshots lets each follower finish the snapshot that it is copying.
func (t *Tracker) keepRequestedSnapshots() {
	if !t.services.Settings.HasSnapshots() {
		return
	}
	var buffer [4]int
	targets := buffer[:0]
	for _, follower := range t.ListFollowers() {
		if target := follower.Ack.Blocks.Target; target != 0 {
			targets = append(targets, target)
		}
	}
	t.blocks.SetRequestedSnapshots(targets)
}
