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
	// Sessions that are not active are reviewed in slices of maxSliceReviews, in which a sweep
	// skips at most maxSliceSkips. sliceGap separates the end of one from the next, so the
	// slower a node is, the more it postpones them.
	sliceGap        = 500 * time.Microsecond
	maxSliceSkips   = 2048
	maxSliceReviews = 64
)

// Work is a kind of work for which no client waits.
type Work uint8

// The kinds, in the order in which they get the node's capacity.
const (
	// WorkChange is a read or a change of a record. A sweep counts as such.
	WorkChange Work = iota
	// WorkStandby is the selection of a standby.
	WorkStandby
	workCount
)

// QueueReview makes the next RunReviews review s.
func (t *Table[S]) QueueReview(s S) {
	if p := s.GetPosition(); !p.isQueued {
		p.isQueued = true
		t.queued = append(t.queued, s)
	}
}

// RequestWork reports whether s may start work. If not, s is reviewed again once it may.
func (t *Table[S]) RequestWork(s S, work Work) bool {
	if t.admitsWork(work) {
		return true
	}
	if p := s.GetPosition(); !p.isWaiting[work] {
		p.isWaiting[work] = true
		t.waiting[work] = append(t.waiting[work], s)
	}
	return false
}

func (t *Table[S]) admitsWork(work Work) bool {
	return t.hasCapacity(work) && (work == WorkChange || !t.hasWaitingChanges())
}

func (t *Table[S]) hasWaitingChanges() bool {
	return t.sweepCount > 0 || len(t.waiting[WorkChange]) > 0
}

// HasQueued reports whether RunReviews should be called at once.
func (t *Table[S]) HasQueued() bool { return len(t.queued) > 0 }

// ScheduleReview sets the time of the next review of s, which may be clock.Never.
func (t *Table[S]) ScheduleReview(s S, isActive bool, at clock.Monotonic) {
	p := s.GetPosition()
	wasActive := p.activeIndex != 0
	if p.timerIndex != 0 && (at != p.reviewAt || isActive != wasActive) {
		heap.Remove(t.getTimers(wasActive), p.timerIndex-1)
	}
	setListed(&t.active, s, isActive, getActiveIndex)
	p.reviewAt = at
	if p.timerIndex == 0 && at != clock.Never {
		heap.Push(t.getTimers(isActive), s)
	}
}

func (t *Table[S]) getTimers(isActive bool) *timerHeap[S] {
	if isActive {
		return &t.activeTimers
	}
	return &t.idleTimers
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
// that is before the next tick.
func (t *Table[S]) RunReviews(now clock.Time) clock.Monotonic {
	// The timers of active sessions are aligned, so that their messages share frames.
	for t.activeTimers.isDue(now.Monotonic) {
		t.QueueReview(heap.Pop(&t.activeTimers).(S))
	}
	t.reviewQueued()
	if t.sweepCount == 0 && t.sweepAt != 0 && now.Running >= t.sweepAt {
		t.sweepCount = len(t.all)
		t.sweepAt = 0
	}
	t.nextSliceAt = cmp.Or(t.nextSliceAt, now.Monotonic.Add(sliceGap))
	if !t.hasSliceWork(now.Monotonic) {
		return clock.Never
	}
	if now.Monotonic < t.nextSliceAt {
		return t.nextSliceAt
	}
	t.runSlice(now.Monotonic)
	t.nextSliceAt = 0
	return now.Monotonic // the time of the next call is that of the slice's end
}

func (t *Table[S]) hasSliceWork(now clock.Monotonic) bool {
	return t.idleTimers.isDue(now) || (t.hasWaitingChanges() && t.admitsWork(WorkChange)) || (len(t.waiting[WorkStandby]) > 0 && t.admitsWork(WorkStandby))
}

func (t *Table[S]) runSlice(now clock.Monotonic) {
	for len(t.queued) < maxSliceReviews && t.idleTimers.isDue(now) {
		t.QueueReview(heap.Pop(&t.idleTimers).(S))
	}
	t.reviewQueued()
	switch {
	case len(t.waiting[WorkChange]) > 0:
		t.reviewWaiting(WorkChange)
	case t.sweepCount > 0:
		t.continueSweep()
	default:
		t.reviewWaiting(WorkStandby)
	}
}

func (t *Table[S]) reviewWaiting(work Work) {
	for count := 0; count < maxSliceReviews && len(t.waiting[work]) > 0 && t.admitsWork(work); count++ {
		s := t.waiting[work][0]
		clear(t.waiting[work][:1])
		t.waiting[work] = t.waiting[work][1:]
		s.GetPosition().isWaiting[work] = false
		t.QueueReview(s)
		t.reviewQueued()
	}
}

// continueSweep moves backwards, so the removal of a session never hides another from it.
func (t *Table[S]) continueSweep() {
	if !t.admitsWork(WorkChange) {
		return
	}
	t.sweepCount = min(t.sweepCount, len(t.all))
	for end := max(t.sweepCount-maxSliceSkips, 0); t.sweepCount > end && len(t.queued) < maxSliceReviews; t.sweepCount-- {
		if s := t.all[t.sweepCount-1]; s.IsOutdated() {
			t.QueueReview(s)
		}
	}
	t.reviewQueued()
}

func (t *Table[S]) reviewQueued() {
	if len(t.queued) > 1 {
		t.prefetch(t.queued)
	}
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
