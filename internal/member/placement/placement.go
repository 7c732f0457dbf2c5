// Package placement derives each member's bounded set of peers from the
// membership, without coordination.
package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// fallbackCount is the number of nodes beyond the partners, on other racks and
	// on the same rack each, that a node uses when no partner has capacity.
	fallbackCount = 8
	// Each node is preferred by gatewaysPerNode gateways, and each gateway
	// prefers at least minPreferredCount nodes.
	gatewaysPerNode   = 3
	minPreferredCount = 16
	// A large rack has minLargeRackShare of the nodes. If it gains or loses one, its others move past at
	// most 1/minLargeRackShare nodes on the ring. Those of a smaller rack could get all new partners.
	minLargeRackShare = 0.075
	// In a cluster below minSpacedNodeCount, most nodes are partners wherever they are on the ring.
	minSpacedNodeCount = 28
)

// PeerSet lists the nodes that one node may choose as followers.
type PeerSet struct {
	// Partners are the regular choices, in order of preference. They are on
	// other racks unless the cluster has only one.
	Partners []*wire.Member
	// Fallbacks are further choices, some on the node's own rack.
	Fallbacks []*wire.Member
	// OtherEngines have another fingerprint, but can take over idle sessions.
	OtherEngines []*wire.Member
	// SurvivorShare is the fraction of the compatible nodes that remains after
	// the loss of the largest rack, or of one node if there is only one rack.
	SurvivorShare float64
	// MemoryShare is the result of computeMemoryShare.
	MemoryShare float64
	// MaxContextTokens is the lowest limit that a compatible node tells, or 0.
	MaxContextTokens int
	// NodeCount is the number of compatible nodes, with the node itself.
	NodeCount int
}

// SelectPeerSet ranks the nodes compatible with self by their distance on a hash ring,
// so a change of one member changes at most one partner, or a few if its rack is large. Partners of partners
// are near on the ring too, which bounds the peers of a buddy that must reach a standby.
func SelectPeerSet(self *wire.Member, members []*wire.Member, scatterWidth int) PeerSet {
	var otherRack, sameRack, otherEngines []*wire.Member
	rackSizes := map[string]int{self.Rack: 1}
	largestRackSize := 1
	for _, member := range members {
		if member.Kind != wire.KindNode || member.Name == self.Name {
			continue
		}
		if !self.CanPairWith(member) {
			if self.CanShareLogs(member) {
				otherEngines = append(otherEngines, member)
			}
			continue
		}
		rackSizes[member.Rack]++
		largestRackSize = max(largestRackSize, rackSizes[member.Rack])
		if member.Rack == self.Rack {
			sameRack = append(sameRack, member)
		} else {
			otherRack = append(otherRack, member)
		}
	}
	compatible := slices.Concat(otherRack, sameRack, []*wire.Member{self})
	nodeCount := len(compatible)
	if len(otherRack) == 0 {
		otherRack, sameRack, largestRackSize = sameRack, nil, 1
	}
	ranks := rankByDistance(self, slices.Concat(otherRack, sameRack, otherEngines), spaceLargeRacks(compatible, rackSizes))
	getDistance := func(member *wire.Member) int { return ranks[member.ID] }
	sortByKey(otherRack, getDistance)
	sortByKey(sameRack, getDistance)
	partnerCount := min(scatterWidth, len(otherRack))
	return PeerSet{
		Partners:      interleaveRacks(slices.Clone(otherRack[:partnerCount]), rackSizes),
		Fallbacks:     slices.Concat(otherRack[partnerCount:min(partnerCount+fallbackCount, len(otherRack))], sameRack[:min(fallbackCount, len(sameRack))]),
		OtherEngines:  sortByKey(otherEngines, getDistance)[:min(fallbackCount, len(otherEngines))],
		SurvivorShare: max(1-float64(largestRackSize)/float64(nodeCount), 0.5),
		NodeCount:     nodeCount,
		MemoryShare:   computeMemoryShare(compatible, self.MemoryBytes), MaxContextTokens: findContextLimit(compatible),
	}
}

func findContextLimit(nodes []*wire.Member) (limit int) {
	for _, node := range nodes {
		if node.MaxContextTokens > 0 {
			limit = min(cmp.Or(limit, node.MaxContextTokens), node.MaxContextTokens)
		}
	}
	return limit
}

// spaceLargeRacks returns evenly spaced ring positions for the nodes of each large rack, in the order of their
// hashes. An owner spreads its sessions over racks, so a node without near neighbors of its rack would
// otherwise follow up to three times its share. See journal/even-followers.md.
func spaceLargeRacks(nodes []*wire.Member, rackSizes map[string]int) map[*wire.Member]uint64 {
	largeRacks := map[string][]*wire.Member{}
	for _, node := range nodes {
		if len(nodes) >= minSpacedNodeCount && float64(rackSizes[node.Rack]) >= minLargeRackShare*float64(len(nodes)) {
			largeRacks[node.Rack] = append(largeRacks[node.Rack], node)
		}
	}
	positions := map[*wire.Member]uint64{}
	for rack, members := range largeRacks {
		spacing := math.MaxUint64 / uint64(len(members))
		offset := xxh3.HashString(rack) / uint64(len(members))
		for index, member := range sortByKey(members, func(member *wire.Member) uint64 { return xxh3.HashString(member.Name) }) {
			positions[member] = uint64(index)*spacing + offset
		}
	}
	return positions
}

// rankByDistance alternates between the successors and the predecessors of self on the ring. Distances
// count nodes, because uneven gaps between hashes would give some nodes twice as many sources.
// A node's position is the hash of its name, unless positions has one.
func rankByDistance(self *wire.Member, others []*wire.Member, positions map[*wire.Member]uint64) map[wire.MemberID]int {
	getPosition := func(member *wire.Member) uint64 { return cmp.Or(positions[member], xxh3.HashString(member.Name)) }
	selfPosition := getPosition(self)
	sortByKey(others, func(member *wire.Member) uint64 { return getPosition(member) - selfPosition })
	ranks := make(map[wire.MemberID]int, len(others))
	for index, member := range others {
		ranks[member.ID] = min(2*index, 2*(len(others)-index)-1)
	}
	return ranks
}

// interleaveRacks orders ranked so that every prefix has each rack's best nodes, in
// proportion to the rack's size. What a node shares with a rack, it inherits and
// repairs when that rack fails.
func interleaveRacks(ranked []*wire.Member, rackSizes map[string]int) []*wire.Member {
	rackCounts := map[string]int{}
	return sortByKey(ranked, func(member *wire.Member) float64 {
		rackCounts[member.Rack]++
		return float64(rackCounts[member.Rack]-1) / float64(rackSizes[member.Rack])
	})
}

// sortByKey sorts members in place and returns them. It calls getKey once for each, in order.
func sortByKey[Key cmp.Ordered](members []*wire.Member, getKey func(*wire.Member) Key) []*wire.Member {
	type keyed struct {
		key    Key
		member *wire.Member
	}
	sorted := make([]keyed, len(members))
	for index, member := range members {
		sorted[index] = keyed{getKey(member), member}
	}
	slices.SortStableFunc(sorted, func(a, b keyed) int { return cmp.Compare(a.key, b.key) })
	for index := range sorted {
		members[index] = sorted[index].member
	}
	return members
}

// SelectPreferredNodes returns every node, starting with the preferredCount on
// which the gateway places new sessions. The gateways take evenly spaced windows
// of one ring, so all nodes are covered equally. The first primaryCount nodes are
// primary for no other gateway.
func SelectPreferredNodes(gateway wire.MemberID, members []*wire.Member) (nodes []*wire.Member, primaryCount, preferredCount int) {
	gatewayIndex, gatewayCount := 0, 1
	for _, member := range members {
		if member.Kind == wire.KindNode {
			nodes = append(nodes, member)
		} else if member.ID != gateway {
			gatewayCount++
			if member.ID < gateway {
				gatewayIndex++
			}
		}
	}
	sortByKey(nodes, func(node *wire.Member) uint64 { return xxh3.HashString(node.Name) })
	start := gatewayIndex * len(nodes) / gatewayCount
	windowCount := max(gatewaysPerNode, (minPreferredCount*gatewayCount+len(nodes)-1)/max(len(nodes), 1))
	end := (gatewayIndex + windowCount) * len(nodes) / gatewayCount
	primaryEnd := (gatewayIndex + 1) * len(nodes) / gatewayCount
	return slices.Concat(nodes[start:], nodes[:start]), primaryEnd - start, min(end-start, len(nodes))
}
