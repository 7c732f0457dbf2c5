package enginetest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/engine/cachelayout"
)

// distantSpacing is a cachelayout.Schedule.Spacing that no sequence of the suite reaches.
const distantSpacing = 1 << 20

// snapshot is a copy of the blocks of the windows and recurrent state at a restore point.
type snapshot struct {
	position int
	blocks   [][]byte
}

// findSnapshot returns the last snapshot of s up to maxPosition, or that of position 0.
func (s *sequence) findSnapshot(maxPosition int) (found snapshot) {
	for _, candidate := range s.snapshots {
		if candidate.position <= maxPosition {
			found = candidate
		}
	}
	return found
}

// findOwedSnapshot returns the position of a snapshot that is due and that the engine can export by now, or 0.
func (s *sequence) findOwedSnapshot(d *driver) int {
	if !d.layout.HasSnapshots() {
		return 0
	}
	if due := d.layout.FindNextSnapshot(s.schedule, s.findSnapshot(len(s.tokens)).position); due <= s.getExportableLength(d.info) {
		return due
	}
	return 0
}

// scheduleSnapshots returns a schedule with the restore points up to each of lengths.
func scheduleSnapshots(layout *cachelayout.Layout, lengths ...int) cachelayout.Schedule {
	schedule := cachelayout.Schedule{Spacing: distantSpacing}
	for _, length := range lengths {
		if position := layout.FindRestorePoint(length); position > 0 && layout.HasSnapshots() {
			schedule.Positions = append(schedule.Positions, position)
		}
	}
	schedule.Positions = slices.Compact(schedule.Positions)
	return schedule
}

func compareSnapshots(description string, actual, expected *sequence) error {
	for _, saved := range actual.snapshots {
		if other := expected.findSnapshot(saved.position); other.position == saved.position && !slices.EqualFunc(saved.blocks, other.blocks, bytes.Equal) {
			return fmt.Errorf("%w: the snapshot at position %d of %s differs", ErrInexact, saved.position, description)
		}
	}
	return nil
}

// checkContinuations catches an inexact engine that restores the wrong state. With equal seeds,
// rounding changes the first token after few restores.
func (s *suite) checkContinuations(d *driver, wrongCount, restoreCount int) error {
	if d.layout.HasSnapshots() && s.isDeterministic && 2*wrongCount > restoreCount {
		return fmt.Errorf("%d of %d restores continued with another token than the uninterrupted turn; check the positions and groups of the snapshots' objects",
			wrongCount, restoreCount)
	}
	return nil
}

// checkSnapshotIsImported restores from an intact and from a zeroed snapshot, each in a scope without a prefix cache.
// An engine that computes the same from both would prefill the whole context in a failover.
func (s *suite) checkSnapshotIsImported(d *driver) error {
	if len(s.reference.snapshots) == 0 || !s.isDeterministic {
		return nil
	}
	var results [2]*sequence
	for index := range results {
		restored := s.reference.restoreAt(0, d.layout.CountBlocks(s.reference.snapshots[0].position))
		restored.start.CacheScope = fmt.Sprint("enginetest-import-", index)
		if index == 1 {
			first := &restored.snapshots[0]
			first.blocks = slices.Repeat([][]byte{make([]byte, d.info.BlockSize)}, len(first.blocks))
		}
		if err := d.runSequence(restored, min(len(s.reference.outputs), maxSampleCount)); err != nil {
			return fmt.Errorf("a restore from the first snapshot: %w", err)
		}
		results[index] = restored
	}
	intact, zeroed := results[0], results[1]
	lastIntact, lastZeroed := intact.findSnapshot(len(intact.tokens)), zeroed.findSnapshot(len(zeroed.tokens))
	hasEqualState := len(intact.snapshots) == 1 || slices.EqualFunc(lastIntact.blocks, lastZeroed.blocks, bytes.Equal)
	if hasEqualState && slices.Equal(intact.tokens, zeroed.tokens) && slices.EqualFunc(intact.published, zeroed.published, bytes.Equal) {
		return errors.New("a zeroed snapshot changed no token, block or later snapshot, so the engine does not import its windows and recurrent state")
	}
	return nil
}
