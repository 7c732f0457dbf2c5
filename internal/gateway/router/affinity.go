package router

import (
	"math"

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
	selected := p.selectHolder(request)
	request.LoadLimit = selected.loadLimit
	request.Related = selected.candidate.Record.UID
	request.Donor = candidates[0].Record
	request.DonorBytes = candidates[0].SharedBytes
	if selected.peer == nil {
		return p.selectNode(request)
	}
	return selected.peer
}

// holder is a member of a candidate's session. It enforces loadLimit itself, because the gateway
// may not know its load, and never knows what other gateways are sending to it.
type holder struct {
	peer      *node
	candidate prefix.Candidate
	loadLimit int
}

// selectHolder returns the best member of the request's candidates. If all are too busy, it
// returns the first candidate without a peer.
func (p *placer) selectHolder(request *pendingRequest) holder {
	best := holder{candidate: request.lookup.Candidates[0]}
	if len(request.tried)+request.busyHolderCount >= maxHolderAttempts || p.findOfferer(request) != nil {
		return best
	}
	meanLoad, largestMargin := p.computeMeanLoad(), 0.0
	for _, candidate := range request.lookup.Candidates {
		loadLimit := computeLoadLimit(&candidate, meanLoad)
		for _, id := range candidate.Record.ListMembers() {
			peer := p.links.GetPeer(id)
			isAvailable := peer.Registered && request.canBePlacedOn(peer) && !peer.IsSlow() && (hasFreeCapacity(peer) || !peer.IsReachable())
			margin := loadLimit - float64(getExpectedLoad(peer))
			if !peer.IsReachable() { // it has reported no load yet
				margin -= meanLoad
			}
			if isAvailable && margin > largestMargin {
				best = holder{peer, candidate, int(math.Ceil(loadLimit))}
				largestMargin = margin
			}
		}
	}
	return best
}

func computeLoadLimit(candidate *prefix.Candidate, meanLoad float64) float64 {
	factor := sharedLoadFactor
	if candidate.IsParent {
		factor = branchLoadFactor
	}
	return factor*meanLoad + ComputeCopyCost(candidate)
}

// ComputeCopyCost returns the number of further running turns on a node that is preferable to
// a start without the candidate's prefix.
func ComputeCopyCost(candidate *prefix.Candidate) float64 {
	size := float64(candidate.SharedBytes) / affinityUnitBytes
	return size * size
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
