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
	// registeredNodes is sorted, and never modified in place.
	registeredNodes []wire.MemberID
	// expired holds the nodes whose entries were removed after ReturnTimeout.
	expired map[wire.MemberID]bool
}

// SetMembers replaces the registered members, which it retains. It forgets a departed node
// once another has registered under its name.
func (x *Index) SetMembers(now clock.Monotonic, members []*wire.Member) {
	previous := x.entries
	x.entries = make(map[wire.MemberID]entry, len(members))
	x.registeredNodes = make([]wire.MemberID, 0, len(members))
	for _, member := range members {
		x.entries[member.ID] = entry{member: member}
		delete(previous, member.ID)
		delete(x.expired, member.ID)
		if member.Kind == wire.KindNode {
			x.registeredNodes = append(x.registeredNodes, member.ID)
		}
	}
	slices.Sort(x.registeredNodes)
	if x.expired == nil {
		x.expired = map[wire.MemberID]bool{}
	}
	x.departed = nil
	for id, absent := range previous {
		isSuccessor := func(member *wire.Member) bool {
			return member.Name == absent.member.Name && member.Kind == wire.KindNode
		}
		if absent.hasExpired(now) {
			x.expired[id] = true
		} else if absent.member.Kind == wire.KindNode && !slices.ContainsFunc(members, isSuccessor) {
			x.entries[id] = entry{absent.member, cmp.Or(absent.departedAt, now)}
			x.departed = append(x.departed, id)
		}
	}
	slices.Sort(x.departed)
}

// AddDeparted adds those of nodes that SetMembers has not listed. Their ReturnTimeout starts at now.
func (x *Index) AddDeparted(now clock.Monotonic, nodes []*wire.Member) {
	if x.entries == nil {
		x.entries = map[wire.MemberID]entry{}
	}
	for _, node := range nodes {
		if _, exists := x.entries[node.ID]; !exists {
			x.entries[node.ID] = entry{node, now}
			x.departed = append(x.departed, node.ID)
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

// HasExpired reports whether the node id has had no registration for ReturnTimeout.
func (x *Index) HasExpired(now clock.Monotonic, id wire.MemberID) bool {
	return x.expired[id] || x.entries[id].hasExpired(now)
}

// ListRegisteredNodes returns sorted IDs, which the caller may retain but must not modify.
func (x *Index) ListRegisteredNodes() []wire.MemberID {
	if x.registeredNodes == nil {
		return []wire.MemberID{}
	}
	return x.registeredNodes
}

// ListDeparted returns the nodes without a registration that could return as of the last SetMembers.
func (x *Index) ListDeparted() []wire.MemberID { return x.departed }
