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

// ReturnTimeout is how long a node without a registration is expected to return after its last frame.
const ReturnTimeout = 10 * time.Minute

type entry struct {
	member *wire.Member
	// silentSince is 0 while the member is registered, and otherwise the time at which it lost
	// its registration or, if that is later, of its last frame.
	silentSince clock.Running
}

func (e entry) hasExpired(now clock.Running) bool {
	return e.silentSince != 0 && now.Sub(e.silentSince) >= ReturnTimeout
}

// Index is not safe for concurrent use. The zero value is empty.
type Index struct {
	entries  map[wire.MemberID]entry
	departed []wire.MemberID
	// registeredNodes is sorted, and never modified in place.
	registeredNodes []wire.MemberID
	// expired holds the nodes whose entries were removed after ReturnTimeout. They can still be dialed.
	expired map[wire.MemberID]*wire.Member
}

// SetMembers replaces the registered members, which it retains. It forgets a departed node
// once another has registered under its name.
func (x *Index) SetMembers(now clock.Running, members []*wire.Member) {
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
		x.expired = map[wire.MemberID]*wire.Member{}
	}
	x.departed = nil
	for id, absent := range previous {
		isSuccessor := func(member *wire.Member) bool {
			return member.Name == absent.member.Name && member.Kind == wire.KindNode
		}
		if absent.hasExpired(now) {
			x.expired[id] = absent.member
		} else if absent.member.Kind == wire.KindNode && !slices.ContainsFunc(members, isSuccessor) {
			x.entries[id] = entry{absent.member, cmp.Or(absent.silentSince, now)}
			x.departed = append(x.departed, id)
		}
	}
	slices.Sort(x.departed)
}

// AddDeparted adds those of nodes that SetMembers has not listed. Their ReturnTimeout starts at now.
func (x *Index) AddDeparted(now clock.Running, nodes []*wire.Member) {
	if x.entries == nil {
		x.entries = map[wire.MemberID]entry{}
	}
	for _, node := range nodes {
		if _, exists := x.entries[node.ID]; !exists {
			x.entries[node.ID] = entry{node, now}
			x.departed = append(x.departed, node.ID)
			delete(x.expired, node.ID)
		}
	}
}

// RecordFrame restarts the ReturnTimeout of the node id if it has no registration, even after that has expired.
func (x *Index) RecordFrame(now clock.Running, id wire.MemberID) {
	if member, isRegistered := x.FindMember(id); member != nil && !isRegistered {
		x.AddDeparted(now, []*wire.Member{member})
		x.entries[id] = entry{member, now}
	}
}

// FindMember returns the member with id if it is registered or is a departed node, and otherwise nil.
func (x *Index) FindMember(id wire.MemberID) (member *wire.Member, isRegistered bool) {
	found, exists := x.entries[id]
	if !exists {
		return x.expired[id], false
	}
	return found.member, found.silentSince == 0
}

// HasExpired reports whether the node id has had no registration and sent no frame for ReturnTimeout.
func (x *Index) HasExpired(now clock.Running, id wire.MemberID) bool {
	return x.expired[id] != nil || x.entries[id].hasExpired(now)
}

// IsExpected reports whether the member id is registered or may return.
func (x *Index) IsExpected(now clock.Running, id wire.MemberID) bool {
	found, exists := x.entries[id]
	return exists && !found.hasExpired(now)
}

// GetSilence returns how much of ReturnTimeout has passed for a node of ListDeparted.
func (x *Index) GetSilence(now clock.Running, id wire.MemberID) time.Duration {
	return now.Sub(x.entries[id].silentSince)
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
