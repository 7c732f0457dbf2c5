package router

import (
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A node that holds a prefix gets the new session while its load is below a factor times the
// mean, plus the square of the prefix's size in affinityUnitBytes: 1.5 running turns for 20,000
// tokens, and 37 for 100,000, whose copy takes seconds. A branch has a higher factor, because it
// usually takes the place of its parent. See journal/prefix-lookup.md.
const (
	sharedLoadFactor, branchLoadFactor = 1.0, 1.25
	affinityUnitBytes                  = 64 << 10
	// maxHolderAttempts leaves one of maxFallbackAttempts to another node.
	maxHolderAttempts = maxFallbackAttempts - 1
)

// selectOwner returns the node for a create, or nil, and tells it where the prefix is.
func (p *placer) selectOwner(request *pendingRequest) *node {
	candidates := request.lookup.Candidates
	if len(candidates) == 0 {
		return p.selectNode(request)
	}
	target, related := p.selectHolder(request)
	if target == nil {
		target = p.selectNode(request)
	}
	request.Related = related.Record.UID
	request.Donor = candidates[0].Record
	request.DonorBytes = candidates[0].SharedBytes
	return target
}

// selectHolder returns the best member of the request's candidates, and its session. If all are
// too busy, it returns nil and the first candidate.
func (p *placer) selectHolder(request *pendingRequest) (holder *node, related prefix.Candidate) {
	related = request.lookup.Candidates[0]
	if len(request.tried) >= maxHolderAttempts {
		return nil, related
	}
	meanLoad, largestMargin := p.computeMeanLoad(), 0.0
	for _, candidate := range request.lookup.Candidates {
		factor := sharedLoadFactor
		if candidate.IsParent {
			factor = branchLoadFactor
		}
		size := float64(candidate.SharedBytes) / affinityUnitBytes
		loadLimit := factor*meanLoad + size*size
		for _, id := range candidate.Record.ListMembers() {
			peer := p.links.GetPeer(id)
			// The load of a node that the gateway does not use yet is unknown, and counts as 0.
			isAvailable := peer.Registered && request.canBePlacedOn(peer) && !peer.IsSlow() && (hasFreeCapacity(peer) || !peer.IsReachable())
			if margin := loadLimit - float64(getExpectedLoad(peer)); isAvailable && margin > largestMargin {
				holder = peer
				related = candidate
				largestMargin = margin
			}
		}
	}
	return holder, related
}

// computeMeanLoad estimates the fleet's mean from the preferred nodes that take sessions.
func (p *placer) computeMeanLoad() float64 {
	totalLoad, nodeCount := 0, 0
	for _, peer := range p.preferred {
		if peer.IsReachable() && !peer.Load.Has(wire.LoadDraining) {
			totalLoad += getExpectedLoad(peer)
			nodeCount++
		}
	}
	return float64(totalLoad) / float64(max(nodeCount, 1))
}
