package overview

import (
	"maps"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// groupPools divides the ready nodes into the groups that can pair: those of one cell and fingerprint.
func groupPools(nodes []Member) map[[2]string][]Member {
	return groupMembers(groupMembers(nodes, isReady)[true], func(node Member) [2]string { return [2]string{node.Cell, node.Fingerprint} })
}

// applyMemoryLimits lowers the Headroom of the nodes whose memory runs out before their slots.
func applyMemoryLimits(nodes []Member) {
	for _, pool := range groupPools(nodes) {
		counts, total := estimateMemoryHeadroom(pool)
		if counts == nil || total >= estimatePoolHeadroom(pool) {
			continue
		}
		for index, node := range pool {
			node.Load.Headroom = min(node.Load.Headroom, counts[index])
			node.Load.HeadroomResource = wire.ResourceMemory
		}
	}
}

// estimateMemoryHeadroom returns how many more streams fit each node's memory, and their total,
// if they are as large as the present ones. counts is nil if the pool has no session.
func estimateMemoryHeadroom(pool []Member) (counts []int, total int) {
	var sum Load
	for _, node := range pool {
		if node.Load.MaxReservedBytes == 0 {
			return nil, 0
		}
		sum.addLoad(node.Load)
	}
	replicaCount := int64(sum.Owned + sum.Cached + sum.Backed + sum.Standing)
	if replicaCount == 0 {
		return nil, 0
	}
	// Owner and buddies reserve a stream's blocks. The standby adds only its log.
	memberCount := 1 + int64(max(pool[0].Load.BuddyCount, 1))
	logBytes := max(sum.LogBytes/replicaCount*min(memberCount+1, int64(len(pool))), 1)
	blockBytes := sum.HeldBytes / replicaCount * memberCount
	if sum.Streams > 0 {
		blockBytes = max(sum.ReservedBytes-sum.LogBytes, 0) / int64(sum.Streams)
	}
	var copyCount int64
	for _, node := range pool {
		freeBytes, freeLogBytes := node.Load.MaxReservedBytes-node.Load.ReservedBytes, node.Load.MaxLogBytes-node.Load.LogBytes
		copyCount += max(0, min(freeBytes*memberCount/(blockBytes+logBytes), freeLogBytes*memberCount/logBytes))
		count := int(copyCount/memberCount) - total // The remainder passes to the next node.
		counts = append(counts, count)
		total += count
	}
	return counts, total
}

// estimateHeadroom returns the number of new streams that nodes would admit. It must follow
// applyMemoryLimits.
func estimateHeadroom(nodes []Member) (headroom int) {
	for _, pool := range groupPools(nodes) {
		headroom += estimatePoolHeadroom(pool)
	}
	return headroom
}

// findCommonResource returns the HeadroomResource of the most ready nodes, or "" if none is ready.
func findCommonResource(nodes []Member) (common wire.Resource) {
	counts := map[wire.Resource]int{}
	for _, node := range groupMembers(nodes, isReady)[true] {
		resource := node.Load.HeadroomResource
		if counts[resource]++; counts[resource] > counts[common] {
			common = resource
		}
	}
	return common
}

// estimatePoolHeadroom returns the number of new streams that the nodes of one pool would admit.
func estimatePoolHeadroom(pool []Member) (headroom int) {
	switch findCommonResource(pool) {
	case wire.ResourceMemory, wire.ResourceEngineCache, wire.ResourceRestore: // These limits already allow for a takeover.
		for _, node := range pool {
			headroom += max(node.Load.Headroom, 0)
		}
		return headroom
	default:
		return estimateSlotHeadroom(pool)
	}
}

// estimateSlotHeadroom allows for the takeover reserve. A buddy reserves slots for
// the streams that it backs for one rack, so on R equal racks a stream costs one
// slot on its owner and 1/(R-1) on each buddy. On unequal racks, R-1 becomes the
// ratio of the other racks' free slots to those of the largest. In a single rack,
// each node counts as a rack.
func estimateSlotHeadroom(nodes []Member) int {
	var slotCount, largestCount int
	buddyCount := 1
	rackSlotCounts := map[string]int{}
	for _, node := range nodes {
		freeCount := max(node.Load.Headroom, 0)
		slotCount += freeCount
		rackSlotCounts[node.Rack] += freeCount
		largestCount = max(largestCount, freeCount)
		buddyCount = max(buddyCount, node.Load.BuddyCount)
	}
	if slotCount == 0 {
		return 0
	}
	if len(rackSlotCounts) > 1 {
		largestCount = slices.Max(slices.Collect(maps.Values(rackSlotCounts)))
	}
	survivingCount := slotCount - largestCount
	return slotCount * survivingCount / (survivingCount + buddyCount*largestCount)
}
