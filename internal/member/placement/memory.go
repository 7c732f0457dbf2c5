package placement

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// MemoryShare is the fraction of each node's memory up to which two copies of every session fit on the
// survivors: after the loss of any node or rack, and with two buddies also after that of any two nodes.
type MemoryShare struct{ OneBuddy, TwoBuddies float64 }

// nodeMemory is the part of a wire.Member from which computeMemoryShare decides.
type nodeMemory struct {
	rack  string
	bytes float64
}

// computeMemoryShare returns the MemoryShare of members. A node that does not tell its memory
// counts as having defaultBytes.
func computeMemoryShare(members []*wire.Member, defaultBytes int64) (share MemoryShare) {
	var nodes []nodeMemory
	var totalBytes float64
	rackBytes := map[string]float64{}
	for _, member := range members {
		node := nodeMemory{member.Rack, float64(cmp.Or(member.MemoryBytes, defaultBytes, 1))}
		nodes = append(nodes, node)
		totalBytes += node.bytes
		rackBytes[node.rack] += node.bytes
	}
	if len(nodes) < 3 {
		return MemoryShare{0.5, 0.5}
	}
	slices.SortFunc(nodes, func(a, b nodeMemory) int { return cmp.Compare(b.bytes, a.bytes) })
	computeShare := func(lostBytes float64, largest, second nodeMemory) float64 {
		survivorBytes := totalBytes - lostBytes
		repairBytes := computeRepairBytes(survivorBytes, largest, second)
		return repairBytes / (repairBytes + min(lostBytes, survivorBytes)) // each lost copy has another on a survivor
	}
	share.OneBuddy = min(computeShare(nodes[0].bytes, nodes[1], nodes[2]), computeShare(nodes[1].bytes, nodes[0], nodes[2]))
	for rack, lostBytes := range rackBytes {
		switch survivors := findLargestSurvivors(nodes, rack); len(survivors) {
		case 1: // it can repair nothing
			share.OneBuddy = min(share.OneBuddy, 0.5)
		case 2:
			share.OneBuddy = min(share.OneBuddy, computeShare(lostBytes, survivors[0], survivors[1]))
		}
	}
	share.TwoBuddies = share.OneBuddy
	if len(nodes) > 3 {
		// Two of each session's three copies must fit after the loss of any two of the three largest nodes.
		smallerBytes := totalBytes - nodes[0].bytes - nodes[1].bytes - nodes[2].bytes
		for _, largest := range nodes[:3] {
			share.TwoBuddies = min(share.TwoBuddies, 1.5*computeRepairBytes(smallerBytes+largest.bytes, largest, nodes[3])/totalBytes)
		}
	}
	return share
}

// findLargestSurvivors returns up to two of the first nodes outside rack.
func findLargestSurvivors(nodes []nodeMemory, rack string) (survivors []nodeMemory) {
	for index := 0; index < len(nodes) && len(survivors) < 2; index++ {
		if nodes[index].rack != rack {
			survivors = append(survivors, nodes[index])
		}
	}
	return survivors
}

// computeRepairBytes returns the part of survivorBytes that counts for new copies. The largest survivor
// cannot take second copies of its own sessions, so it counts less the more it exceeds the second
// largest, and not at all from twice that size on.
func computeRepairBytes(survivorBytes float64, largest, second nodeMemory) float64 {
	return survivorBytes - largest.bytes + max(2*second.bytes-largest.bytes, 0)
}
