package sessiontable

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// SweepDelay keeps the directory and the links free for the running turns of all
	// survivors, before idle sessions react to a failure.
	SweepDelay = 150 * time.Millisecond
	// In each sliceInterval, a sweep skips at most maxSliceSkips sessions. It and the timers
	// review at most maxSliceReviews each, so that neither stalls a stream.
	sliceInterval   = time.Millisecond
	maxSliceSkips   = 2048
	maxSliceReviews = 64
)

// QueueReview makes the next RunReviews review s.
func (t *Table[S]) QueueReview(s S) {
	if p := s.GetPosition(); !p.isQueued {
		p.isQueued = true
		t.queued = append(t.queued, s)
	}
}

// DeferReview reviews s once the node admits more work.
func (t *Table[S]) DeferReview(s S) {
	if p := s.GetPosition(); !p.isDeferred {
		p.isDeferred = true
		t.deferred = append(t.deferred, s)
	}
}

// HasQueued reports whether RunReviews should be called at once.
func (t *Table[S]) HasQueued() bool { return len(t.queued) > 0 }

// ScheduleReview sets the time of the next review of s, which may be clock.Never.
func (t *Table[S]) ScheduleReview(s S, isActive bool, at clock.Monotonic) {
	setListed(&t.active, s, isActive, getActiveIndex)
	p := s.GetPosition()
	if p.timerIndex != 0 && at != p.reviewAt {
		heap.Remove(&t.timers, p.timerIndex-1)
	}
	p.reviewAt = at
	if p.timerIndex == 0 && at != clock.Never {
		heap.Push(&t.timers, s)
	}
}

// RequestSweep reviews the outdated sessions: the active ones now, and the others after SweepDelay.
func (t *Table[S]) RequestSweep(now clock.Running) {
	for _, s := range t.active {
		if s.IsOutdated() {
			t.QueueReview(s)
		}
	}
	t.sweepAt = cmp.Or(t.sweepAt, now.Add(SweepDelay))
}

// RunReviews reviews the sessions that are queued or due, and returns when to continue, if
// that is before the next tick. A sweep and the deferred sessions wait while admitsWork is false.
func (t *Table[S]) RunReviews(now clock.Time, admitsWork func() bool) clock.Monotonic {
	t.reviewQueued()
	isTimerDue := func() bool { return len(t.timers) > 0 && t.timers[0].reviewAt <= now.Monotonic }
	if t.sweepCount == 0 && t.sweepAt != 0 && now.Running >= t.sweepAt {
		t.sweepCount = len(t.all)
		t.sweepAt = 0
	}
	if now.Monotonic >= t.nextSliceAt && (isTimerDue() || t.hasBacklog()) {
		t.nextSliceAt = now.Monotonic.Add(sliceInterval)
		// The timers of active sessions are aligned, so that their messages share frames.
		for len(t.queued) < len(t.active)+maxSliceReviews && isTimerDue() {
			t.QueueReview(heap.Pop(&t.timers).(S))
		}
		t.prefetch(t.queued)
		t.reviewQueued()
		t.reviewDeferred(admitsWork)
		if admitsWork() {
			t.sweepSlice()
		}
	}
	if isTimerDue() || t.hasBacklog() {
		return t.nextSliceAt
	}
	return clock.Never
}

func (t *Table[S]) hasBacklog() bool { return t.sweepCount > 0 || len(t.deferred) > 0 }

func (t *Table[S]) reviewDeferred(admitsWork func() bool) {
	for count := 0; count < maxSliceReviews && len(t.deferred) > 0 && admitsWork(); count++ {
		s := t.deferred[0]
		clear(t.deferred[:1])
		t.deferred = t.deferred[1:]
		s.GetPosition().isDeferred = false
		t.QueueReview(s)
		t.reviewQueued()
	}
}

// sweepSlice moves backwards, so the removal of a session never hides another from it.
func (t *Table[S]) sweepSlice() {
	t.sweepCount = min(t.sweepCount, len(t.all))
	for end := max(t.sweepCount-maxSliceSkips, 0); t.sweepCount > end && len(t.queued) < maxSliceReviews; t.sweepCount-- {
		if s := t.all[t.sweepCount-1]; s.IsOutdated() {
			t.QueueReview(s)
		}
	}
	t.reviewQueued()
}

func (t *Table[S]) reviewQueued() {
	for index := 0; index < len(t.queued); index++ { // a review can queue other sessions
		s := t.queued[index]
		if !s.GetPosition().IsRemoved() {
			s.Review()
		}
		s.GetPosition().isQueued = false
	}
	clear(t.queued)
	t.queued = t.queued[:0]
}
