// Package membership indexes the registered members, and remembers the nodes that have lost
// their registration. Such a node may only be frozen or cut off, and then still holds its sessions.
package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ReturnTimeout is how long a node without a registration is expected to return.
const ReturnTimeout = 10 * time.Minute

type entry struct {
	member *wire.Member
	// departedAt is the time at which the member lost its registration, or 0.
	departedAt clock.Monotonic
}

func (e entry) hasExpired(now clock.Monotonic) bool {
	return e.departedAt != 0 && now.Sub(e.departedAt) >= ReturnTimeout
}

// Index is not safe for concurrent use. The zero value is empty.
type Index struct {
	entries  map[wire.MemberID]entry
	departed []wire.MemberID
}

// SetMembers replaces the registered members, which it retains. It forgets a departed node
// once another has registered under its name.
func (x *Index) SetMembers(now clock.Monotonic, members []*wire.Member) {
	previous := x.entries
	x.entries = make(map[wire.MemberID]entry, len(members))
	for _, member := range members {
		x.entries[member.ID] = entry{member: member}
		delete(previous, member.ID)
	}
	x.departed = nil
	for id, absent := range previous {
		isSuccessor := func(member *wire.Member) bool {
			return member.Name == absent.member.Name && member.Kind == wire.KindNode
		}
		if absent.member.Kind == wire.KindNode && !absent.hasExpired(now) && !slices.ContainsFunc(members, isSuccessor) {
			x.entries[id] = entry{absent.member, cmp.Or(absent.departedAt, now)}
			x.departed = append(x.departed, id)
		}
	}
	slices.Sort(x.departed)
}

// AddDeparted adds nodes that lost their registration before the first SetMembers, which must follow.
func (x *Index) AddDeparted(now clock.Monotonic, nodes []*wire.Member) {
	if x.entries == nil {
		x.entries = map[wire.MemberID]entry{}
	}
	for _, node := range nodes {
		if _, exists := x.entries[node.ID]; !exists {
			x.entries[node.ID] = entry{node, now}
		}
	}
}

// FindMember returns the member with id if it is registered or may return, and otherwise nil.
func (x *Index) FindMember(now clock.Monotonic, id wire.MemberID) (member *wire.Member, isRegistered bool) {
	found, exists := x.entries[id]
	if !exists || found.hasExpired(now) {
		return nil, false
	}
	return found.member, found.departedAt == 0
}

// ListDeparted returns the nodes without a registration that could return as of the last SetMembers.
func (x *Index) ListDeparted() []wire.MemberID { return x.departed }
