package wire

import "slices"

// Precondition is what a final error assumes of the membership (rule 13). Its proposer derives
// it from a view that may be outdated, so the directory verifies it with the swap.
type Precondition struct {
	// Ended nodes must have no registration.
	Ended []MemberID
	// Unknown are those of Ended whose membership.ReturnTimeout the proposer has not seen expire.
	// Each must have drained, have a report of its exit, or have lost its name to another process.
	Unknown []MemberID
	// AllNodes, unless it is nil, is sorted and must include every registered node.
	AllNodes []MemberID
}

// ListConflicts returns the nodes that violate p. departed are those that have lost their
// registration but may return.
func (p *Precondition) ListConflicts(registered, departed []*Member) (conflicts []*Member) {
	for _, member := range registered {
		_, isListed := slices.BinarySearch(p.AllNodes, member.ID)
		if member.Kind == KindNode && (slices.Contains(p.Ended, member.ID) || (p.AllNodes != nil && !isListed)) {
			conflicts = append(conflicts, member)
		}
	}
	for _, member := range departed {
		if slices.Contains(p.Unknown, member.ID) {
			conflicts = append(conflicts, member)
		}
	}
	return conflicts
}
