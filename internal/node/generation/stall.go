package generation

import (
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// stallMonitor detects single sequences that get no event while the engine serves others.
type stallMonitor struct {
	checkedAt clock.Running
	// prefillDuration sums the intervals that have ended with a prefill's event since checkedAt.
	// The last has ended at prefillAt.
	prefillDuration time.Duration
	prefillAt       clock.Running
	// tokenCount counts the engine's tokens, apart from each sequence's first. The tokens of a sequence
	// in one batch of events count as one, because a single step may generate several.
	tokenCount int
}

// stall describes the time for which a sequence has had work, but no event.
type stall struct {
	// duration omits the prefills of others until the sequence has its first token.
	duration time.Duration
	// startTokenCount is stallMonitor.tokenCount at its start.
	startTokenCount int
	isStarved       bool
}

// IsStarved reports whether the open sequence waits in the engine, whose cache cannot hold all sequences.
func (s *Sequence) IsStarved() bool { return s.stall.isStarved }

func (s *Scheduler) resetStall(sequence *Sequence) {
	sequence.stall = stall{startTokenCount: s.stalls.tokenCount}
}

// recordProgress follows the start or an event of sequence, and each check at which it has no work.
func (s *Scheduler) recordProgress(now clock.Running, sequence *Sequence) {
	sequence.progressAt = now
	s.resetStall(sequence)
}

// recordEvent must precede applyOutput.
func (s *Scheduler) recordEvent(now clock.Running, sequence *Sequence, kind engine.EventKind) {
	m := &s.stalls
	if sequence.length == sequence.startLength && kind != engine.EventClosed {
		m.prefillDuration += now.Sub(max(m.prefillAt, sequence.progressAt))
		m.prefillAt = now
	} else if kind == engine.EventToken && now != sequence.tokenAt {
		m.tokenCount++
	}
	if kind == engine.EventToken {
		sequence.tokenAt = now
	}
	s.recordProgress(now, sequence)
}

func (s *Scheduler) isCacheExceeded() bool {
	info, blockCount := &s.config.Engine, 0
	if info.CacheTokens == 0 {
		return false
	}
	for _, sequence := range s.open {
		blockCount += sequence.length/info.TokensPerBlock + 1
	}
	return blockCount > info.CacheTokens/info.TokensPerBlock
}

// advanceStalls returns the number of sequences that wait for their first token.
func (s *Scheduler) advanceStalls(now clock.Running) (startingCount int) {
	m := &s.stalls
	for _, sequence := range s.open {
		if !s.hasWork(sequence) {
			s.recordProgress(now, sequence)
			continue
		}
		sequence.stall.duration += now.Sub(max(m.checkedAt, sequence.progressAt))
		if sequence.length == sequence.startLength {
			sequence.stall.duration = max(sequence.stall.duration-m.prefillDuration, 0)
			startingCount++
		}
	}
	m.checkedAt, m.prefillDuration = now, 0
	return startingCount
}

// checkStalls closes and returns the sessions' sequences that are stuck. If the engine does not
// close such a sequence either, or a probe is stuck, the engine has failed and needs a restart.
func (s *Scheduler) checkStalls(now clock.Running) (lost []*Sequence) {
	// Each starting sequence may import its blocks for one timeout, without an event.
	timeout := s.config.Engine.ProgressTimeout * time.Duration(max(s.advanceStalls(now), 1))
	isCacheExceeded := s.isCacheExceeded()
	for _, sequence := range s.open {
		switch stall := &sequence.stall; {
		case s.stalls.tokenCount-stall.startTokenCount <= 2*len(s.open):
			// An engine that is only slow has not served the others twice yet.
		case isCacheExceeded && !sequence.isClosed:
			if stall.duration > min(timeSlice, timeout) {
				stall.duration, stall.isStarved = 0, true
			}
		case stall.duration <= timeout:
		case sequence.isClosed || sequence.UID == 0:
			s.resetStall(sequence)
			s.health.timeoutCount = restartTimeoutCount
			return append(lost, s.failEngine(fmt.Errorf("the engine made no progress on sequence %d for %v", sequence.id, timeout))...)
		default:
			s.CloseSequence(sequence)
			s.health.needsProbe = true
			sequence.IsFaultAmbiguous = false
			lost = append(lost, sequence)
		}
	}
	return lost
}
