package link

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// departedPingInterval spaces the pings to a node that has no registration and sends no frames.
const departedPingInterval = 30 * time.Second

// pingDeparted lets the nodes that have only lost the directory restart their
// membership.ReturnTimeout, even if this member has no other use for them.
func (t *Table[State]) pingDeparted() {
	now := t.GetRunTime()
	for _, id := range t.members.ListDeparted() {
		if id != t.self && t.members.IsExpected(now, id) && t.members.GetSilence(now, id) >= departedPingInterval {
			isNew := t.byID[id] == nil
			peer := t.GetPeer(id)
			peer.isOnlyPinged = isNew
			peer.schedulePing()
		}
	}
}

// FindMember returns what the membership lists for id, or nil. Unlike GetPeer it adds no peer.
func (t *Table[State]) FindMember(id wire.MemberID) *wire.Member {
	member, _ := t.members.FindMember(id)
	return member
}

// FindNodes returns the nodes that match, among those that are registered or may return.
func (t *Table[State]) FindNodes(matches func(*wire.Member) bool) (ids []wire.MemberID) {
	for _, group := range [...][]wire.MemberID{t.members.ListRegisteredNodes(), t.members.ListDeparted()} {
		for _, id := range group {
			if member, _ := t.members.FindMember(id); t.members.IsExpected(t.GetRunTime(), id) && matches(member) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// ListExpectedDeparted returns the nodes without a registration whose membership.ReturnTimeout has not expired.
func (t *Table[State]) ListExpectedDeparted() (nodes []*wire.Member) {
	for _, id := range t.members.ListDeparted() {
		if member, _ := t.members.FindMember(id); t.members.IsExpected(t.GetRunTime(), id) {
			nodes = append(nodes, member)
		}
	}
	return nodes
}
