package router

import (
	"math/rand/v2"
	"slices"
)

const (
	// prefillTokensPerTurn queued tokens, which take about a second, cost as much as a running turn.
	prefillTokensPerTurn = 8192
	// idleSlotShare of a node's slots is the cost of the mean number of idle sessions. It is also by
	// how many running turns an empty node, such as one that has just returned, may exceed the others.
	idleSlotShare = 1.0 / 8
	// maxIdleCost, in running turns, applies to each idle session while there are only a few.
	maxIdleCost = 1.0 / 8
	// maxPrimaryExcess is the factor over another node's cost up to which a gateway uses a primary node.
	maxPrimaryExcess = 1.125
	// minPrimaryCount is the least number of primary nodes among which two random choices balance the load.
	minPrimaryCount = 4
)

// computeIdleCost returns the cost of one idle session on any of candidates, in running turns.
func computeIdleCost(candidates []*node) float64 {
	slotCount, idleCount := 0, 1
	for _, peer := range candidates {
		slotCount += peer.Load.Generating + peer.Load.FreeSlots
		idleCount += peer.Load.IdleCount
	}
	return min(idleSlotShare*float64(slotCount)/float64(idleCount), maxIdleCost)
}

// computeOwnerCost returns the expected load of peer, in running turns.
func computeOwnerCost(peer *node, idleCost float64) float64 {
	return float64(getExpectedLoad(peer)) + float64(peer.Load.PrefillTokens)/prefillTokensPerTurn + idleCost*float64(peer.Load.IdleCount)
}

// selectCheaperNode returns the better owner of first and second, which are two of candidates.
func selectCheaperNode(first, second *node, candidates []*node) *node {
	idleCost := computeIdleCost(candidates)
	if computeOwnerCost(second, idleCost) < computeOwnerCost(first, idleCost) {
		return second
	}
	return first
}

// selectCheapNode returns the cheaper of two random candidates. It prefers the same choice among
// those in primary, because each further gateway of a node costs a frame for each acknowledgement.
func selectCheapNode(random *rand.Rand, candidates, primary []*node) *node {
	selectCheaperOfTwo := func(nodes []*node) *node {
		return selectCheaperNode(nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))], candidates)
	}
	selected := selectCheaperOfTwo(candidates)
	primary = slices.DeleteFunc(slices.Clone(primary), func(peer *node) bool { return !slices.Contains(candidates, peer) })
	if len(primary) < minPrimaryCount || len(primary) == len(candidates) {
		return selected
	}
	peer, idleCost := selectCheaperOfTwo(primary), computeIdleCost(candidates)
	if computeOwnerCost(peer, idleCost) <= maxPrimaryExcess*(computeOwnerCost(selected, idleCost)+1) {
		return peer
	}
	return selected
}
