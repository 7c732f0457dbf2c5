package follower

import (
	"github.com/caldera-inference/tandem/internal/node/copier"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// snapshotState is what a Follower knows of its owner's snapshots.
type snapshotState struct {
	offers wire.SnapshotOffers
	// isRepairing reports that the node has yet to get its first recent snapshot. No token waits for that one.
	isRepairing bool
	// lacksMemory reports that the next snapshot does not fit.
	lacksMemory bool
	// triedInput is the last snapshot of an input that the node has started to copy beside the latest.
	triedInput int
}

// selectSnapshot completes one snapshot before it starts the owner's latest, so that a slow copy skips some.
// A takeover continues from the applied checkpoint, so the offers must be those of that Append.
func (f *Follower) selectSnapshot() {
	state, blocks := &f.snapshots, f.blocks
	if !f.services.Settings.HasSnapshots() || f.GetOwnerLength() == 0 || !f.IsLogComplete() || f.IsSealed() {
		return
	}
	target := blocks.GetSnapshotTarget()
	blocks.PruneSnapshots()
	isUrgent := f.isSnapshotUrgent()
	if held := blocks.GetLatestSnapshot(); held >= state.offers.GetLatest() || (target != 0 && target != state.triedInput && held == target) {
		state.isRepairing = false
	}
	target = blocks.GetSnapshotTarget()
	isPreempted := isUrgent && (target == state.triedInput || f.isSnapshotOutdated(target))
	if target != 0 && !isPreempted && (state.offers.Contains(target) || blocks.CountMissingSnapshotBlocks(target) == 0) {
		return
	}
	state.lacksMemory = false
	if next := f.selectOffer(isUrgent); next != target {
		state.lacksMemory = !blocks.SetSnapshotTarget(next) && next != 0
	}
}

// isSnapshotUrgent reports whether tokens may have to wait for the node's next snapshot.
func (f *Follower) isSnapshotUrgent() bool {
	return f.assignment.Role == wire.RoleBuddy && f.log.IsRunning()
}

// isSnapshotOutdated reports whether a stream would stop for the copy of the snapshot at target, from which its
// lag counts (rule 28). The node has then selected it in another role.
func (f *Follower) isSnapshotOutdated(target int) bool {
	isBeyondLag := f.services.Settings.CountTokens(target)+f.getLag() < len(f.log.GetTokens())
	return f.log.IsStreaming() && (f.lacksOlderBlocks() || (isBeyondLag && target < f.snapshots.offers.GetLatest()))
}

// lacksOlderBlocks reports whether a repair has yet to copy blocks that precede the owner's latest snapshot.
func (f *Follower) lacksOlderBlocks() bool {
	return f.blocks.CountHeld() < min(f.baseBlocks, f.snapshots.offers.GetLatest())
}

// selectOffer returns the snapshot to copy, or 0. The older blocks go first, because it would be outdated after them.
// So does the snapshot of the turn's input, without which the next turn might have to prefill the whole context.
func (f *Follower) selectOffer(isUrgent bool) int {
	state, latest := &f.snapshots, f.snapshots.offers.GetLatest()
	if f.lacksOlderBlocks() {
		return 0
	}
	input := state.offers.FindLatest(f.blocks.FindInputSnapshot())
	if !isUrgent && input < latest && input != state.triedInput && input > f.blocks.FindSnapshot(input) {
		state.triedInput = input
		return input
	}
	if f.blocks.GetLatestSnapshot() >= latest {
		return 0
	}
	if state.triedInput == latest {
		state.triedInput = 0
	}
	return latest
}

// countMissingSnapshotBlocks returns the blocks that the node lacks of the owner's latest snapshot, or of the one that it is copying.
func (f *Follower) countMissingSnapshotBlocks() int {
	if target := f.blocks.GetSnapshotTarget(); target != 0 {
		return f.blocks.CountMissingSnapshotBlocks(target)
	}
	if latest := f.snapshots.offers.GetLatest(); latest > f.blocks.GetLatestSnapshot() {
		return f.blocks.CountMissingSnapshotBlocks(latest)
	}
	return 0
}

func (f *Follower) appendSnapshotRange(ranges []copier.Range, target int, priority wire.TransferPriority) []copier.Range {
	end := f.blocks.GetSnapshotList(target).Len()
	if from := end - f.blocks.CountMissingSnapshotBlocks(target); from < end {
		ranges = append(ranges, copier.Range{Source: f.owner, Object: wire.ObjectBlocks, Priority: priority, From: from, To: end, Snapshot: target})
	}
	return ranges
}

// isSnapshotAckDue reports whether the owner may be waiting for the difference between two reports.
func (f *Follower) isSnapshotAckDue(last, progress *wire.BlockProgress) bool {
	return progress.Snapshot != last.Snapshot || progress.Target != last.Target || (progress.MissingSteps != last.MissingSteps && f.isSnapshotUrgent())
}

// addSnapshotProgress completes progress, which describes the context's blocks.
func (f *Follower) addSnapshotProgress(progress *wire.BlockProgress) {
	if !f.services.Settings.HasSnapshots() {
		return
	}
	progress.Snapshot, progress.Target = f.blocks.GetLatestSnapshot(), f.blocks.GetSnapshotTarget()
	progress.IsEvicted = progress.IsEvicted || f.snapshots.lacksMemory
	lacksLatest := progress.Snapshot < f.snapshots.offers.GetLatest()
	if f.snapshots.isRepairing && lacksLatest {
		progress.Missing += max(f.countMissingSnapshotBlocks(), 1)
	}
	if target := progress.Target; target > progress.Snapshot {
		missingCount := f.blocks.CountMissingSnapshotBlocks(target) + max(target-f.blocks.CountHeld(), 0)
		progress.MissingSteps = wire.SnapshotCopySteps * missingCount / (f.blocks.GetSnapshotList(target).Len() + target - progress.Snapshot)
	}
	// A repair reports what it will have. Tokens thus wait only if its copy of a snapshot is too slow ever to catch up.
	if progress.Missing > 0 && progress.Target != 0 {
		progress.Snapshot = progress.Target
	} else if progress.Missing > 0 {
		progress.Snapshot = progress.Frontier
	}
}
