package tracker

import "github.com/caldera-inference/tandem/internal/protocol/replica"

// GetFrontier returns the number of blocks after which follower would continue. With snapshots that
// is its last one, unless it has the owner's latest: tokens never wait for one that the engine has not saved.
func (t *Tracker) GetFrontier(follower *replica.Progress) int {
	blocks := &follower.Ack.Blocks
	if blocks.Snapshot >= max(t.blocks.GetLatestSnapshot(), t.awaitedSnapshot) {
		return blocks.Frontier
	}
	return min(blocks.Frontier, blocks.Snapshot) // rule 28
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
