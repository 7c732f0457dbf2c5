package session

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// sweepDelay keeps the directory and the links free for the running turns of all
	// survivors, before idle sessions react to a failure.
	sweepDelay = 150 * time.Millisecond
	// In each sliceInterval, a sweep skips at most maxSliceSkips sessions. It and the timers
	// review at most maxSliceReviews each, so that neither stalls a stream.
	sliceInterval   = time.Millisecond
	maxSliceSkips   = 2048
	maxSliceReviews = 64
)

// schedule is a session's position in the table. A position is an index plus 1, or 0 for none.
type schedule struct {
	isQueued, isDeferred                       bool
	reviewAt                                   clock.Monotonic
	allPosition, activePosition, timerPosition int
}

// table holds a node's sessions and decides when each is reviewed. An idle session costs
// its map entries and one timer: no tick visits it.
type table struct {
	byUID map[wire.UID]*session
	// byKey has several sessions for a key until the node learns that the earlier ones have ended.
	byKey map[string][]*session
	// active lists the sessions that react at once to a change of a peer. The others in all
	// wait for a sweep.
	all, active []*session
	timers      timerHeap
	queued      []*session
	// deferred lists the sessions that wait for the capacity to start a change, oldest first.
	deferred []*session
	// unflushed lists the owners with something to send or to grant.
	unflushed  []*owner
	prefetcher prefetcher

	// The sweep in progress has yet to visit all[:sweepCount]. Another starts at sweepAt, unless that is 0.
	sweepCount  int
	sweepAt     clock.Running
	nextSliceAt clock.Monotonic
}

func (t *table) addSession(s *session) {
	t.byUID[s.uid] = s
	t.byKey[s.key] = append(t.byKey[s.key], s)
	setListed(&t.all, s, true, getAllPosition)
	t.queueReview(s)
}

func (t *table) removeSession(s *session) {
	delete(t.byUID, s.uid)
	t.byKey[s.key] = slices.DeleteFunc(t.byKey[s.key], func(other *session) bool { return other == s })
	if len(t.byKey[s.key]) == 0 {
		delete(t.byKey, s.key)
	}
	setListed(&t.all, s, false, getAllPosition)
	t.scheduleReview(s, false, clock.Never)
}

// findMember returns the latest session with key of which the node is a member, or nil.
func (t *table) findMember(key string) *session {
	for _, s := range slices.Backward(t.byKey[key]) {
		if s.isMember() {
			return s
		}
	}
	return nil
}

func getAllPosition(s *session) *int    { return &s.schedule.allPosition }
func getActivePosition(s *session) *int { return &s.schedule.activePosition }

// setListed adds s to list, or removes it by moving the last element into its place.
func setListed(list *[]*session, s *session, isListed bool, getPosition func(*session) *int) {
	position := *getPosition(s)
	if isListed && position == 0 {
		*list = append(*list, s)
		*getPosition(s) = len(*list)
	} else if !isListed && position != 0 {
		last := (*list)[len(*list)-1]
		(*list)[position-1] = last
		*getPosition(last) = position
		*getPosition(s) = 0
		*list = slices.Delete(*list, len(*list)-1, len(*list))
	}
}

// touchSession returns the session with uid, if any, and queues its review.
func (t *table) touchSession(uid wire.UID) *session {
	s := t.byUID[uid]
	if s != nil {
		t.queueReview(s)
	}
	return s
}

func (t *table) queueReview(s *session) {
	if !s.schedule.isQueued {
		s.schedule.isQueued = true
		t.queued = append(t.queued, s)
	}
}

func (t *table) deferReview(s *session) {
	if !s.schedule.isDeferred {
		s.schedule.isDeferred = true
		t.deferred = append(t.deferred, s)
	}
}

func (t *table) hasQueued() bool { return len(t.queued) > 0 }

// scheduleReview sets the time of the next review of s, which may be clock.Never.
func (t *table) scheduleReview(s *session, isActive bool, at clock.Monotonic) {
	setListed(&t.active, s, isActive, getActivePosition)
	if position := s.schedule.timerPosition; position != 0 && at != s.schedule.reviewAt {
		heap.Remove(&t.timers, position-1)
	}
	s.schedule.reviewAt = at
	if s.schedule.timerPosition == 0 && at != clock.Never {
		heap.Push(&t.timers, s)
	}
}

// requestSweep reviews the active sessions now, and after sweepDelay the others that are
// affected by a change of a peer or of the node.
func (t *table) requestSweep(now clock.Running) {
	for _, s := range t.active {
		if s.isOutdated() {
			t.queueReview(s)
		}
	}
	t.sweepAt = cmp.Or(t.sweepAt, now.Add(sweepDelay))
}

// runReviews reviews the sessions that are queued or due, and returns when to continue, if
// that is before the next tick. A sweep and the deferred sessions wait while admitsWork is false.
func (t *table) runReviews(now clock.Time, admitsWork func() bool) clock.Monotonic {
	t.reviewQueued()
	isTimerDue := func() bool { return len(t.timers) > 0 && t.timers[0].schedule.reviewAt <= now.Monotonic }
	if t.sweepCount == 0 && t.sweepAt != 0 && now.Running >= t.sweepAt {
		t.sweepCount = len(t.all)
		t.sweepAt = 0
	}
	if now.Monotonic >= t.nextSliceAt && (isTimerDue() || t.hasBacklog()) {
		t.nextSliceAt = now.Monotonic.Add(sliceInterval)
		// The timers of active sessions are aligned, so that their messages share frames.
		for len(t.queued) < len(t.active)+maxSliceReviews && isTimerDue() {
			t.queueReview(heap.Pop(&t.timers).(*session))
		}
		t.prefetcher.prefetchSessions(t.queued)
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

func (t *table) hasBacklog() bool { return t.sweepCount > 0 || len(t.deferred) > 0 }

func (t *table) reviewDeferred(admitsWork func() bool) {
	for count := 0; count < maxSliceReviews && len(t.deferred) > 0 && admitsWork(); count++ {
		s := t.deferred[0]
		t.deferred[0] = nil
		t.deferred = t.deferred[1:]
		s.schedule.isDeferred = false
		t.queueReview(s)
		t.reviewQueued()
	}
}

// sweepSlice moves backwards, so the removal of a session never hides another from it.
func (t *table) sweepSlice() {
	t.sweepCount = min(t.sweepCount, len(t.all))
	for end := max(t.sweepCount-maxSliceSkips, 0); t.sweepCount > end && len(t.queued) < maxSliceReviews; t.sweepCount-- {
		if s := t.all[t.sweepCount-1]; s.isOutdated() {
			t.queueReview(s)
		}
	}
	t.reviewQueued()
}

func (t *table) reviewQueued() {
	for index := 0; index < len(t.queued); index++ { // a review can queue other sessions
		s := t.queued[index]
		if !s.isRemoved {
			s.review()
		}
		s.schedule.isQueued = false
	}
	clear(t.queued)
	t.queued = t.queued[:0]
}

func (t *table) flushOwners() {
	for _, o := range t.unflushed {
		if o.session.owner == o {
			o.flush()
		}
	}
	clear(t.unflushed)
	t.unflushed = t.unflushed[:0]
}

// timerHeap implements heap.Interface, ordered by schedule.reviewAt.
type timerHeap []*session

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].schedule.reviewAt < h[j].schedule.reviewAt }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].schedule.timerPosition = i + 1
	h[j].schedule.timerPosition = j + 1
}

func (h *timerHeap) Push(value any) {
	*h = append(*h, value.(*session))
	value.(*session).schedule.timerPosition = len(*h)
}

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	last.schedule.timerPosition = 0
	return last
}
