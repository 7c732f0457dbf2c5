package runner

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// minPrefillSpacing is the least number of tokens between two snapshots before a sequence's first token.
	// No stream depends on those, so they only shorten the repetition of an interrupted prefill.
	minPrefillSpacing = 1 << 15
	// snapshotTimeout is the silence after which an engine is taken to have skipped the snapshot at the prompt's end.
	snapshotTimeout = 500 * time.Millisecond
)

// snapshotState is what a Runner knows of its sequence's snapshots.
type snapshotState struct {
	// saved is the sequence's latest snapshot.
	saved int
	// duplicateBlocks of that one are not the node's own copies.
	duplicateBlocks int
	// givenCount of the context's blocks were given to the sequence.
	givenCount int
	outputAt   clock.Running
}

// prepareRestore completes start with the context's latest snapshot, and returns the blocks of that, and the number
// of the context's blocks to give the engine. Those end before the first new snapshot and before the last held block, so that
// a recomputed block passes verifyBlocks before any snapshot or token that depends on the same computation.
func (r *Runner) prepareRestore(start *engine.Sequence) (snapshotHandles []blockstore.Handle, givenCount int) {
	settings := r.services.Settings
	if !settings.HasSnapshots() {
		return nil, r.blocks.CountHeld()
	}
	restored := r.blocks.FindRestoreSnapshot()
	givenCount = r.blocks.CountHeld() - 1
	start.RestorePosition = settings.CountTokens(restored)
	start.Schedule = cachelayout.Schedule{Spacing: minPrefillSpacing}
	for _, blockCount := range r.blocks.ScheduleSnapshots(settings.Restore.MinLagTokens) {
		start.Schedule.Positions = append(start.Schedule.Positions, settings.CountTokens(blockCount))
		givenCount = min(givenCount, blockCount-1)
	}
	givenCount = max(givenCount, restored)
	r.snapshots = snapshotState{saved: restored, givenCount: givenCount, outputAt: r.services.Now.Running}
	r.reporter.TokensPrefilled += uint64(settings.CountTokens(givenCount - restored))
	list := r.blocks.GetSnapshotList(restored)
	return list.AppendHandles(nil, list.Len()), givenCount
}

// countReusedBlocks returns the number of leading blocks that a new sequence need not compute.
func (r *Runner) countReusedBlocks() int {
	if r.services.Settings.HasSnapshots() {
		return r.blocks.FindRestoreSnapshot()
	}
	return r.blocks.CountHeld()
}

// storeSnapshot takes the snapshot of output, if any.
func (r *Runner) storeSnapshot(output *generation.Output) {
	r.snapshots.outputAt = r.services.Now.Running
	blocks, blockCount := output.Snapshot.Blocks, r.services.Settings.CountBlocks(output.Snapshot.Position)
	switch {
	case blocks == nil:
	case blockCount <= r.snapshots.givenCount: // No block has shown that its computation was right.
		r.services.Index.DiscardBlocks(blocks...)
		r.snapshots.duplicateBlocks = len(blocks)
	default:
		r.snapshots.saved, r.snapshots.duplicateBlocks = blockCount, r.blocks.StoreSnapshot(blockCount, blocks)
		r.reporter.SnapshotsSaved++
	}
}

// SetSnapshotSpacing sets the number of generated tokens between two snapshots of the open sequence.
func (r *Runner) SetSnapshotSpacing(spacing int) {
	if r.sequence.HasToken() {
		r.services.Scheduler.SetSpacing(r.sequence, spacing)
	}
}

// FindAwaitedSnapshot returns the snapshot that the open sequence has yet to save before the turn's first token, or 0.
func (r *Runner) FindAwaitedSnapshot() int {
	if r.log.CountOutputTokens() > 0 {
		return 0
	}
	return r.blocks.GetLastScheduledSnapshot()
}

// expireSchedule ends all waits for the snapshots of the open sequence's prefill, once that is over.
func (r *Runner) expireSchedule() {
	isSilent := r.services.Now.Running.Sub(r.snapshots.outputAt) >= snapshotTimeout
	if r.sequence.HasToken() || (isSilent && r.sequence.BlockCount >= r.blocks.GetLastScheduledSnapshot()) {
		r.blocks.ClearSchedule()
	}
}

// hasLostSnapshot reports whether the sequence's latest snapshot is damaged. Later ones might share its windows.
func (r *Runner) hasLostSnapshot() bool { return r.blocks.GetLatestSnapshot() < r.snapshots.saved }

// isSnapshotBeingComputed reports whether another session's prefill will yield a later snapshot than this one has.
func (r *Runner) isSnapshotBeingComputed() bool {
	return slices.ContainsFunc(r.services.Scheduler.ListSequences(), func(sequence *generation.Sequence) bool {
		other := r.services.FindBlocks(sequence.UID)
		return !sequence.IsClosed() && other != nil && other.WillSaveSnapshotFor(r.blocks)
	})
}
