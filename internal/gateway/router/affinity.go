package router

import "github.com/caldera-inference/tandem/internal/protocol/wire"

const (
	// A node that holds a prefix gets the new session while its load is at most affinityLoadFactor
	// times the mean, plus one running turn for each affinityBytesPerTurn of that prefix.
	affinityLoadFactor   = 1.05
	affinityBytesPerTurn = 32 << 10
)

// selectHolder returns the best member of a session that shares a prefix with the call's
// input, and that session. It returns nil if they are all too busy.
func (r *Router) selectHolder(call *Call) (holder *node, related wire.UID) {
	if len(call.lookup.Candidates) == 0 || len(call.tried) >= maxFallbackAttempts-1 {
		return nil, 0
	}
	leastCost := affinityLoadFactor * r.computeMeanLoad()
	for _, candidate := range call.lookup.Candidates {
		for _, id := range candidate.Record.ListMembers() {
			peer := r.links.GetPeer(id)
			// The load of a node that the gateway does not use yet is unknown, and counts as 0.
			isAvailable := peer.Registered && call.canBePlacedOn(peer) && (hasFreeCapacity(peer) || !peer.IsReachable())
			cost := float64(getExpectedLoad(peer)) - float64(candidate.SharedBytes)/affinityBytesPerTurn
			if isAvailable && cost < leastCost {
				holder = peer
				related = candidate.Record.UID
				leastCost = cost
			}
		}
	}
	return holder, related
}

// computeMeanLoad estimates the fleet's mean from the preferred nodes that take sessions.
func (r *Router) computeMeanLoad() float64 {
	totalLoad, nodeCount := 0, 0
	for _, peer := range r.preferred {
		if peer.IsReachable() && !peer.Load.Has(wire.LoadDraining) {
			totalLoad += getExpectedLoad(peer)
			nodeCount++
		}
	}
	return float64(totalLoad) / float64(max(nodeCount, 1))
}
