package placement

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// nodeMemory is the part of a wire.Member from which computeMemoryShare decides.
type nodeMemory struct {
	rack  string
	bytes float64
}

// computeMemoryShare returns the fraction of each node's memory up to which the survivors of the loss of any
// node or rack can replace its copies. A node that does not tell its memory counts as having defaultBytes.
func computeMemoryShare(members []*wire.Member, defaultBytes int64) (share float64) {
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
		return 0.5
	}
	slices.SortFunc(nodes, func(a, b nodeMemory) int { return cmp.Compare(b.bytes, a.bytes) })
	computeShare := func(lostBytes float64, largest, second nodeMemory) float64 {
		survivorBytes := totalBytes - lostBytes
		repairBytes := computeRepairBytes(survivorBytes, largest, second)
		return repairBytes / (repairBytes + min(lostBytes, survivorBytes)) // each lost copy has another on a survivor
	}
	share = min(computeShare(nodes[0].bytes, nodes[1], nodes[2]), computeShare(nodes[1].bytes, nodes[0], nodes[2]))
	for rack, lostBytes := range rackBytes {
		switch survivors := findLargestSurvivors(nodes, rack); len(survivors) {
		case 1: // it can repair nothing
			share = min(share, 0.5)
		case 2:
			share = min(share, computeShare(lostBytes, survivors[0], survivors[1]))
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
