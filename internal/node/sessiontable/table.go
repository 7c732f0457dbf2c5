// Package sessiontable holds a node's sessions and decides when each is reconciled. An idle
// session costs its map entries and one timer: no tick visits it.
package sessiontable

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Session is what a Table needs of its sessions.
type Session interface {
	// GetPosition returns the same Position at each call.
	GetPosition() *Position
	// Reconcile must call Table.ScheduleReconcile or Table.RemoveSession.
	Reconcile()
	// IsOutdated reports whether a sweep should reconcile the session.
	IsOutdated() bool
}

// Position locates a session in its Table's lists. Each index is one too high, or 0 for none.
type Position struct {
	isQueued, isAdmitted              bool
	isWaiting                         [workCount]bool
	reconcileAt                       clock.Monotonic
	allIndex, activeIndex, timerIndex int
}

// IsRemoved reports whether the session is in no Table.
func (p *Position) IsRemoved() bool { return p.allIndex == 0 }

// Table is not safe for concurrent use.
type Table[S Session] struct {
	byUID map[wire.UID]S
	// byKey has several sessions for a key until the node learns that the earlier ones have ended.
	byKey map[string][]S
	// active lists the sessions whose sweeps and timers do not wait for a slice.
	all, active              []S
	activeTimers, idleTimers timerHeap[S]
	queued                   []S
	// waiting lists the sessions that RequestWork has refused, oldest first.
	waiting     [workCount][]S
	hasCapacity func(Work) bool
	pacer       *background.Pacer
	now         clock.Monotonic

	// The sweep in progress has yet to visit all[:sweepCount]. With needsSweep, another follows.
	sweepCount  int
	needsSweep  bool
	nextSliceAt clock.Monotonic
}

// New returns an empty Table. Background work starts at the rate of pacer, and only while hasCapacity holds.
func New[S Session](pacer *background.Pacer, hasCapacity func(Work) bool) *Table[S] {
	return &Table[S]{byUID: map[wire.UID]S{}, byKey: map[string][]S{}, pacer: pacer, hasCapacity: hasCapacity}
}

// AddSession adds s and queues its reconcile.
func (t *Table[S]) AddSession(key string, uid wire.UID, s S) {
	t.byUID[uid] = s
	t.byKey[key] = append(t.byKey[key], s)
	setListed(&t.all, s, true, getAllIndex)
	t.QueueReconcile(s)
}

// RemoveSession reverts AddSession. s is not reconciled again.
func (t *Table[S]) RemoveSession(key string, uid wire.UID, s S) {
	delete(t.byUID, uid)
	t.byKey[key] = slices.DeleteFunc(t.byKey[key], func(other S) bool { return other.GetPosition() == s.GetPosition() })
	if len(t.byKey[key]) == 0 {
		delete(t.byKey, key)
	}
	setListed(&t.all, s, false, getAllIndex)
	t.ScheduleReconcile(s, false, clock.Never)
}

// FindSession returns the session with uid, or the zero value.
func (t *Table[S]) FindSession(uid wire.UID) S { return t.byUID[uid] }

// TouchSession is FindSession, and queues the session's reconcile.
func (t *Table[S]) TouchSession(uid wire.UID) S {
	s, exists := t.byUID[uid]
	if exists {
		t.QueueReconcile(s)
	}
	return s
}

// ListByKey returns the sessions with key, oldest first.
func (t *Table[S]) ListByKey(key string) []S { return t.byKey[key] }

// ListAll returns all sessions. The slice is valid until the Table changes.
func (t *Table[S]) ListAll() []S { return t.all }

// ListActive is ListAll for the sessions that ScheduleReconcile has marked as active.
func (t *Table[S]) ListActive() []S { return t.active }

func getAllIndex(p *Position) *int    { return &p.allIndex }
func getActiveIndex(p *Position) *int { return &p.activeIndex }

// setListed adds s to list, or removes it by moving the last element to its index.
func setListed[S Session](list *[]S, s S, isListed bool, getIndex func(*Position) *int) {
	index := getIndex(s.GetPosition())
	if isListed && *index == 0 {
		*list = append(*list, s)
		*index = len(*list)
	} else if !isListed && *index != 0 {
		last := (*list)[len(*list)-1]
		(*list)[*index-1] = last
		*getIndex(last.GetPosition()) = *index
		*index = 0
		*list = slices.Delete(*list, len(*list)-1, len(*list))
	}
}
