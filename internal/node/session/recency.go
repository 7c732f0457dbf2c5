package session

import (
	"cmp"

	"github.com/google/btree"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// recency states when a session's log reached logLength on its owner. A new follower takes it
// from the owner, or a move would make an abandoned session look as recent as an active one.
type recency struct {
	logLength int
	changedAt clock.Monotonic
}

func (r *recency) followLog(s *session) {
	if s.log.GetLength() > r.logLength {
		*r = recency{s.log.GetLength(), s.node.now.Monotonic}
	}
}

func (r *recency) applyFollow(now clock.Monotonic, follow *wire.Follow) {
	if follow.LogLength >= r.logLength {
		*r = recency{follow.LogLength, now.Add(-max(follow.LogAge, 0))}
	}
}

// lruDegree is the degree of an lruList's tree.
const lruDegree = 16

// lruList orders sessions by their recency.
type lruList struct{ entries *btree.BTreeG[lruEntry] }

func newLRUList() lruList {
	return lruList{btree.NewG(lruDegree, func(a, b lruEntry) bool {
		return cmp.Or(cmp.Compare(a.changedAt, b.changedAt), cmp.Compare(a.session.uid, b.session.uid)) < 0
	})}
}

// getOldest returns nil if the list is empty.
func (l *lruList) getOldest() *session {
	oldest, _ := l.entries.Min()
	return oldest.session
}

// lruEntry is a session's position in at most one lruList.
type lruEntry struct {
	list      *lruList
	session   *session
	changedAt clock.Monotonic
}

// moveTo puts s into target, or with nil into no list.
func (e *lruEntry) moveTo(s *session, target *lruList) {
	next := lruEntry{target, s, s.recency.changedAt}
	if *e == next {
		return
	}
	if e.list != nil {
		e.list.entries.Delete(*e)
	}
	*e = next
	if target != nil {
		target.entries.ReplaceOrInsert(next)
	}
}
