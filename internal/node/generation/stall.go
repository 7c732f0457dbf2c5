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
	// prefills has the intervals that have ended with a prefill's event since checkedAt. The last has ended at prefillAt.
	prefills  []prefillInterval
	prefillAt clock.Running
	// tokenCount counts the engine's tokens, apart from each sequence's first. The tokens of a sequence
	// in one batch of events count as one, because a single step may generate several.
	tokenCount int
}

// prefillInterval is time in which the engine has prefilled the sequence id, and possibly later ones.
type prefillInterval struct {
	id       engine.SequenceID
	duration time.Duration
}

// stall describes the time for which a sequence has had work, but no event.
type stall struct {
	// duration omits the prefills of earlier sequences until the sequence has its first token.
	duration time.Duration
	// overtakenCount later sequences have got their first token before this one.
	overtakenCount int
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
		s.recordPrefill(now, sequence, kind == engine.EventToken)
	} else if kind == engine.EventToken && now != sequence.tokenAt {
		m.tokenCount++
	}
	if kind == engine.EventToken {
		sequence.tokenAt = now
	}
	s.recordProgress(now, sequence)
}

func (s *Scheduler) recordPrefill(now clock.Running, sequence *Sequence, isComplete bool) {
	m := &s.stalls
	if last := len(m.prefills) - 1; last >= 0 && now == m.prefillAt {
		m.prefills[last].id = min(m.prefills[last].id, sequence.id)
	} else {
		m.prefills = append(m.prefills, prefillInterval{sequence.id, now.Sub(max(m.prefillAt, sequence.progressAt))})
	}
	if m.prefillAt = now; !isComplete {
		return
	}
	for _, other := range s.open {
		if other.id < sequence.id && !other.HasToken() {
			other.stall.overtakenCount++
		}
	}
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

// advanceStalls returns the number of sequences that have yet to import their blocks.
func (s *Scheduler) advanceStalls(now clock.Running) (importCount int) {
	m := &s.stalls
	for _, sequence := range s.open {
		if !s.hasWork(sequence) {
			s.recordProgress(now, sequence)
			continue
		}
		sequence.stall.duration += now.Sub(max(m.checkedAt, sequence.progressAt))
		if sequence.HasToken() {
			continue
		}
		for _, interval := range m.prefills {
			if interval.id < sequence.id {
				sequence.stall.duration = max(sequence.stall.duration-interval.duration, 0)
			}
		}
		if sequence.startBlockCount > 0 || s.layout.HasSnapshots() {
			importCount++
		}
	}
	m.checkedAt, m.prefills = now, m.prefills[:0]
	return importCount
}

// checkStalls closes and returns the sessions' sequences that are stuck. If the engine does not
// close such a sequence either, or a probe is stuck, the engine has failed and needs a restart.
func (s *Scheduler) checkStalls(now clock.Running) (lost []*Sequence) {
	// Each import may take one timeout, without an event.
	timeout := s.config.Engine.ProgressTimeout * time.Duration(max(s.advanceStalls(now), 1))
	isCacheExceeded := s.isCacheExceeded()
	for _, sequence := range s.open {
		switch stall := &sequence.stall; {
		case s.stalls.tokenCount-stall.startTokenCount+stall.overtakenCount <= 2*len(s.open):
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
			sequence.IsFaultAmbiguous = stall.overtakenCount > 0 // The engine may only prefer shorter prompts.
			s.CloseSequence(sequence)
			s.health.needsProbe = true
			lost = append(lost, sequence)
		}
	}
	return lost
}
