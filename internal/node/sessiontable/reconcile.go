package sessiontable

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// Sessions that are not active are reconciled in slices of maxSliceSessions, in which a sweep
	// skips at most maxSliceSkips. sliceGap separates the end of one from the next, so the
	// slower a node is, the more it postpones them.
	sliceGap         = 500 * time.Microsecond
	maxSliceSkips    = 2048
	maxSliceSessions = 64
)

// QueueReconcile makes the next ReconcileDue reconcile s.
func (t *Table[S]) QueueReconcile(s S) {
	if p := s.GetPosition(); !p.isQueued {
		p.isQueued = true
		t.queued = append(t.queued, s)
	}
}

// HasQueued reports whether ReconcileDue should be called at once.
func (t *Table[S]) HasQueued() bool { return len(t.queued) > 0 }

// ScheduleReconcile sets the time of the next reconcile of s, which may be clock.Never.
func (t *Table[S]) ScheduleReconcile(s S, isActive bool, at clock.Monotonic) {
	p := s.GetPosition()
	wasActive := p.activeIndex != 0
	if p.timerIndex != 0 && (at != p.reconcileAt || isActive != wasActive) {
		heap.Remove(t.getTimers(wasActive), p.timerIndex-1)
	}
	setListed(&t.active, s, isActive, getActiveIndex)
	p.reconcileAt = at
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

// RequestSweep reconciles the outdated sessions: the active ones now, and the others in slices.
func (t *Table[S]) RequestSweep() {
	for _, s := range t.active {
		if s.IsOutdated() {
			t.QueueReconcile(s)
		}
	}
	t.needsSweep = true
}

// ReconcileDue reconciles the sessions that are queued or due, and returns when to continue, if
// that is before the next tick.
func (t *Table[S]) ReconcileDue(now clock.Monotonic) clock.Monotonic {
	t.now = now
	t.pacer.Advance(now, t.describeBacklog())
	// The timers of active sessions are aligned, so that their messages share frames.
	for t.activeTimers.isDue(now) {
		t.QueueReconcile(heap.Pop(&t.activeTimers).(S))
	}
	t.reconcileQueued()
	if t.sweepCount == 0 && t.needsSweep {
		t.sweepCount = len(t.all)
		t.needsSweep = false
	}
	t.nextSliceAt = cmp.Or(t.nextSliceAt, now.Add(sliceGap))
	if sliceAt := max(t.nextSliceAt, t.getSliceWorkTime()); now < sliceAt {
		return sliceAt
	}
	t.runSlice()
	t.nextSliceAt = 0
	return now // the time of the next call is that of the slice's end
}

func (t *Table[S]) getSliceWorkTime() clock.Monotonic {
	switch {
	case t.sweepCount > 0 || t.idleTimers.isDue(t.now):
		return t.now
	case t.HasBacklog():
		return t.getAdmissionTime(t.findFirstWork())
	}
	return clock.Never
}

func (t *Table[S]) runSlice() {
	for len(t.queued) < maxSliceSessions && t.idleTimers.isDue(t.now) {
		t.QueueReconcile(heap.Pop(&t.idleTimers).(S))
	}
	t.continueSweep()
	t.reconcileWaiting()
}

// continueSweep moves backwards, so the removal of a session never hides another from it.
func (t *Table[S]) continueSweep() {
	t.sweepCount = min(t.sweepCount, len(t.all))
	for end := max(t.sweepCount-maxSliceSkips, 0); t.sweepCount > end && len(t.queued) < maxSliceSessions; t.sweepCount-- {
		if s := t.all[t.sweepCount-1]; s.IsOutdated() {
			t.QueueReconcile(s)
		}
	}
	t.reconcileQueued()
}

func (t *Table[S]) reconcileQueued() {
	for index := 0; index < len(t.queued); index++ { // a reconcile can queue other sessions
		s := t.queued[index]
		if !s.GetPosition().IsRemoved() {
			s.Reconcile()
		}
		s.GetPosition().isQueued = false
		s.GetPosition().isAdmitted = false
	}
	clear(t.queued)
	t.queued = t.queued[:0]
}
