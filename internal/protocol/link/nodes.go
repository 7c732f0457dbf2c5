package link

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// FindNodes returns the nodes that match, among those that are registered or may return.
func (t *Table[State]) FindNodes(matches func(*wire.Member) bool) (ids []wire.MemberID) {
	for _, group := range [...][]wire.MemberID{t.members.ListRegisteredNodes(), t.members.ListDeparted()} {
		for _, id := range group {
			if member, _ := t.members.FindMember(t.GetTime(), id); member != nil && matches(member) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
