package directory

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ListMembers returns the registered members, also incompatible ones, ordered by kind and name.
func (c *Client) ListMembers(ctx context.Context) ([]*wire.Member, error) {
	members := newMirror(c, memberPrefix, decodeMember)
	if err := members.loadValues(ctx); err != nil {
		return nil, err
	}
	return sortMembers(members.values), nil
}

// WatchMembers calls onChange with all compatible members, ordered by kind and
// name, once it is known and after changes, until ctx ends. Calls are at most
// about a millisecond for each member, or half a second, behind. onChange may
// retain the slice but must not modify the members. It runs on the calling
// goroutine, and not at all while etcd is unreachable.
func (c *Client) WatchMembers(ctx context.Context, onChange func([]*wire.Member)) {
	c.WatchMembership(ctx, func(current Membership) { onChange(current.Members) })
}

// Membership is the registered members at one revision.
type Membership struct {
	Members []*wire.Member
	// ResetCount increases with each restore or rollback of etcd, which lists former processes again.
	ResetCount int
}

// WatchMembership is WatchMembers for callers that compare one list with an earlier one.
func (c *Client) WatchMembership(ctx context.Context, onChange func(Membership)) {
	m := newMirror(c, memberPrefix, decodeCompatibleMember)
	runMirror(ctx, m, func(values map[string]*wire.Member) Membership { return Membership{sortMembers(values), m.resetCount} }, onChange)
}

func sortMembers(members map[string]*wire.Member) []*wire.Member {
	return slices.SortedFunc(maps.Values(members), func(a, b *wire.Member) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
	})
}

// PublishUsage stores the opaque usage of member id until registration ends.
// An attempt that timed out may overwrite a later value, so publish regularly.
func (c *Client) PublishUsage(ctx context.Context, id wire.MemberID, registration wire.Registration, usage []byte) error {
	if registration == 0 {
		return errors.New("publish usage: the member is not registered")
	}
	key := usagePrefix + strconv.FormatUint(uint64(id), 10)
	return c.commitOperations(ctx, newPut(key, string(usage), int64(registration)))
}

// WatchUsage is like WatchMembers for the values of PublishUsage, including the
// caller's own. onChange may retain the map but must not modify the values.
func (c *Client) WatchUsage(ctx context.Context, onChange func(map[wire.MemberID][]byte)) {
	keepBytes := func(value []byte) ([]byte, error) { return value, nil }
	runMirror(ctx, newMirror(c, usagePrefix, keepBytes), indexByMemberID, onChange)
}

func indexByMemberID(values map[string][]byte) map[wire.MemberID][]byte {
	usage := make(map[wire.MemberID][]byte, len(values))
	for key, value := range values {
		if id, err := strconv.ParseUint(key, 10, 64); err == nil {
			usage[wire.MemberID(id)] = value
		}
	}
	return usage
}
