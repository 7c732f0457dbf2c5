package host

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/copier"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sessionTable adds the views of the sessions that the node's modules need. It implements
// prefix.Sessions.
type sessionTable struct {
	*sessiontable.Table[*session.Session]
	batch []*session.Session // reused by prefetchSessions
}

// prefetchSessions precedes the messages or tokens of the sessions with uids.
func (t *sessionTable) prefetchSessions(uids []wire.UID) {
	for _, uid := range uids {
		if s := t.FindSession(uid); s != nil {
			t.batch = append(t.batch, s)
		}
	}
	session.Prefetch(t.batch)
	clear(t.batch)
	t.batch = t.batch[:0]
}

// findMember returns the latest session with key of which the node is a member, or nil.
func (t *sessionTable) findMember(key string) *session.Session {
	for _, s := range slices.Backward(t.ListByKey(key)) {
		if s.IsMember() {
			return s
		}
	}
	return nil
}

// findUser returns the session that uses sequence, or nil. sequence may be nil.
func (t *sessionTable) findUser(sequence *generation.Sequence) *session.Session {
	if sequence == nil {
		return nil
	}
	if s := t.FindSession(sequence.UID); s != nil && s.UsesSequence(sequence) {
		return s
	}
	return nil
}

func (t *sessionTable) findCopy(uid wire.UID) *copier.Copy {
	if s := t.FindSession(uid); s != nil {
		return s.GetCopy()
	}
	return nil
}

func (t *sessionTable) findBlocks(uid wire.UID) *memory.Context {
	if s := t.FindSession(uid); s != nil {
		return s.GetBlocks()
	}
	return nil
}

func (t *sessionTable) visitActiveBlocks(yield func(*memory.Context) bool) {
	for _, s := range t.ListActive() {
		if !yield(s.GetBlocks()) {
			return
		}
	}
}

// listMovable returns the planner's views of the streams that rebalancing may move, up to maxTier.
func (t *sessionTable) listMovable(maxTier wire.Tier) (views []planner.Session) {
	for _, s := range t.ListActive() {
		if view, isMovable := s.DescribeIfMovable(maxTier); isMovable {
			views = append(views, view)
		}
	}
	return views
}

func (t *sessionTable) ListUIDs() (uids []wire.UID) {
	for _, s := range t.ListAll() {
		uids = append(uids, s.GetUID())
	}
	return uids
}

func (t *sessionTable) DescribeHint(uid wire.UID) *wire.Hint {
	if s := t.FindSession(uid); s != nil && s.GetRole() == wire.RoleOwner {
		return s.DescribeHint()
	}
	return nil
}
