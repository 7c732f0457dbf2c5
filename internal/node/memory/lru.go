package memory

import (
	"cmp"

	"github.com/google/btree"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// lruDegree is the degree of an lruList's tree.
const lruDegree = 16

// lruList orders contexts by their recency.
type lruList struct{ entries *btree.BTreeG[lruEntry] }

func newLRUList() lruList {
	return lruList{btree.NewG(lruDegree, func(a, b lruEntry) bool {
		return cmp.Or(cmp.Compare(a.changedAt, b.changedAt), cmp.Compare(a.context.uid, b.context.uid)) < 0
	})}
}

// getOldest returns nil if the list is empty.
func (l *lruList) getOldest() *Context {
	oldest, _ := l.entries.Min()
	return oldest.context
}

// lruEntry is a context's position in at most one lruList.
type lruEntry struct {
	list      *lruList
	context   *Context
	changedAt clock.Monotonic
}

// moveTo puts c into target, or with nil into no list.
func (e *lruEntry) moveTo(c *Context, target *lruList) {
	next := lruEntry{target, c, c.recency.ChangedAt}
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
