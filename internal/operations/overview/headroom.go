package overview

import (
	"maps"
	"slices"
)

// estimateHeadroom returns the number of new streams that nodes would admit.
func estimateHeadroom(nodes []Member) int {
	pools := map[string][]Member{} // Nodes pair only within one fingerprint.
	for _, node := range nodes {
		if node.State == StateReady {
			pools[node.Fingerprint] = append(pools[node.Fingerprint], node)
		}
	}
	headroom := 0
	for _, pool := range pools {
		headroom += estimatePoolHeadroom(pool)
	}
	return headroom
}

// estimatePoolHeadroom allows for the takeover reserve. A buddy reserves slots for
// the streams that it backs for one rack, so on R equal racks a stream costs one
// slot on its owner and 1/(R-1) on each buddy. On unequal racks, R-1 becomes the
// ratio of the other racks' free slots to those of the largest. In a single rack,
// each node counts as a rack.
func estimatePoolHeadroom(nodes []Member) int {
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
