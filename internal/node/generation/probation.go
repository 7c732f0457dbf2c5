package generation

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// isolationRequestTTL exceeds the interval at which a waiting turn repeats RequestProbation.
const isolationRequestTTL = 100 * time.Millisecond

// maxExcusedFaultCount bounds the failures of a turn that are attributed to concurrent renderings. On
// a busy node, some request arrives before every blocked engine is noticed.
const maxExcusedFaultCount = 4

// Probation is the start of a turn, or of its continuation after a failure. An input that fails
// a whole engine most likely does so then.
type Probation struct {
	// End is the length of the context at which it has passed.
	End int
	// IsIsolated marks a turn that has had over MaxFaultCount failures, the last beside another
	// suspect. It runs beside none, so that its next failure is its own.
	IsIsolated bool
	// FaultCount failures have preceded it.
	FaultCount int
}

// isSuspect reports whether sequence is on probation, and not a new turn that waits for its reader.
func (s *Scheduler) isSuspect(sequence *Sequence) bool {
	return sequence.length < sequence.Probation.End && (sequence.FaultCount > 0 || sequence.ceiling > sequence.length || s.hasWork(sequence))
}

// RequestProbation reports whether a sequence of length tokens may start with probation. If not, the
// caller must repeat it at each tick. A turn that waits for its isolation has priority.
func (s *Scheduler) RequestProbation(now clock.Running, length int, probation Probation) bool {
	if length >= probation.End {
		return true
	}
	if probation.IsIsolated {
		s.isolationRequestedUntil = now.Add(isolationRequestTTL)
		for _, other := range s.open {
			other.unpaceProbation()
			s.raiseLimit(other)
		}
		return !slices.ContainsFunc(s.open, s.isSuspect)
	}
	isIsolatedSuspect := func(other *Sequence) bool { return other.Probation.IsIsolated && s.isSuspect(other) }
	return now >= s.isolationRequestedUntil && !slices.ContainsFunc(s.open, isIsolatedSuspect)
}

// HasFailedSuspect reports whether a turn that has already seen a failure is on probation.
func (s *Scheduler) HasFailedSuspect() bool { return slices.ContainsFunc(s.open, s.isFailedSuspect) }

func (s *Scheduler) isFailedSuspect(sequence *Sequence) bool {
	return sequence.Probation.FaultCount > 0 && s.isSuspect(sequence)
}

// UnpaceFailedSuspects lets the turns of HasFailedSuspect end their probation at the engine's speed.
func (s *Scheduler) UnpaceFailedSuspects() {
	for _, sequence := range s.open {
		if s.isFailedSuspect(sequence) {
			sequence.unpaceProbation()
			s.raiseLimit(sequence)
		}
	}
}

// IsExcusedByRendering reports whether a concurrent rendering makes the sequence's failure ambiguous.
func (s *Sequence) IsExcusedByRendering() bool { return s.Probation.FaultCount < maxExcusedFaultCount }

// unpaceProbation lets the sequence end its probation at the engine's speed, because other turns wait for that.
func (s *Sequence) unpaceProbation() { s.paceLimit = max(s.paceLimit, s.Probation.End) }

// markAmbiguousFaults sets each sequence's IsFaultAmbiguous at a failure of the whole engine.
func (s *Scheduler) markAmbiguousFaults() {
	suspects := slices.DeleteFunc(slices.Clone(s.open), func(sequence *Sequence) bool { return !s.isSuspect(sequence) })
	for _, sequence := range s.open {
		sequence.IsFaultAmbiguous = len(suspects) != 1 || suspects[0] != sequence
	}
}
