package router

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxPlacementAttempts bounds the round trips before a refusal.
	maxPlacementAttempts = 8
	// maxFallbackAttempts is the bound while no node reports free capacity.
	maxFallbackAttempts = 3
	// maxPlacementDuration bounds the time in which further attempts start after a refusal. Each
	// takes several round trips, and all share the call's timeout.
	maxPlacementDuration = time.Second
	// maxRelayCandidates bounds the connections that the search for a relay opens.
	maxRelayCandidates = 64
	// maxReadySilence makes a gateway that reaches no node unready within a second, long before
	// it suspects an idle node. It exceeds idlePolicy.PingInterval.
	maxReadySilence = 850 * time.Millisecond
)

// placer owns the gateway's view of the nodes, and selects one for each new session.
type placer struct {
	self   wire.MemberID
	links  *linkTable
	random *rand.Rand

	nodes     []*wire.Member // the preferred ones first
	preferred []*node
	primary   []*node // the start of preferred
	// hasMembership distinguishes a gateway that is starting from a cluster without nodes.
	hasMembership bool
}

func (p *placer) setMembers(members []*wire.Member) {
	nodes, primaryCount, preferredCount := placement.SelectPreferredNodes(p.self, members)
	p.hasMembership = true
	p.nodes = nodes
	p.preferred = nil
	for _, member := range nodes[:preferredCount] {
		p.preferred = append(p.preferred, p.links.GetPeer(member.ID))
	}
	p.primary = p.preferred[:primaryCount]
}

func (p *placer) watchPreferredNodes() {
	for _, peer := range p.preferred {
		if peer.Load.Has(wire.LoadReady) {
			peer.Watch(idlePolicy)
		} else {
			peer.Watch(activePolicy)
		}
	}
}

// countReadyNodes counts the responsive preferred nodes that report flag.
func (p *placer) countReadyNodes(flag wire.LoadFlags) (readyCount int) {
	for _, peer := range p.preferred {
		if peer.IsReachable() && peer.Load.Has(flag) && peer.GetSilence() < maxReadySilence {
			readyCount++
		}
	}
	return readyCount
}

// listRelayCandidates returns buddies and the first of p.nodes.
func (p *placer) listRelayCandidates(buddies []wire.MemberID) []wire.MemberID {
	candidates := slices.Clone(buddies)
	for _, member := range p.nodes[:min(len(p.nodes), maxRelayCandidates)] {
		candidates = append(candidates, member.ID)
	}
	return candidates
}

// placeRequest returns the node for a create, or nil, and adds the create to that node's load.
func (p *placer) placeRequest(request *pendingRequest) *node {
	target := p.selectOwner(request)
	if target != nil {
		target.State.createTimes = append(listUnseenCreates(target), p.links.GetTime())
	}
	return target
}

// describeRefusal returns the reply to a create for which no node is left. A model is unknown only if no
// node that may register again serves it either.
func (p *placer) describeRefusal(request *pendingRequest) *wire.Reply {
	mayServe := func(member *wire.Member) bool { return member.MayServe(request.Model) }
	if len(p.nodes) > 0 && len(p.links.FindNodes(mayServe)) == 0 {
		return &wire.Reply{Code: wire.CodeModelNotFound, Message: fmt.Sprintf("no node serves model %q", request.Model)}
	}
	return cmp.Or(request.refusal, &wire.Reply{Code: wire.CodeNoCapacity, Resource: wire.ResourceNodes})
}

func (r *pendingRequest) recordRefusal(from *node, refusal *wire.Reply) {
	if refusal.Code == wire.CodeNoCapacity && r.LoadLimit > 0 && from.Load.Generating >= r.LoadLimit {
		r.busyHolderCount++
		return
	}
	r.tried = append(r.tried, from.ID)
	// A node that has just been paused lacks the directory although the others reach it.
	// One that is too small says nothing about the others.
	if r.refusal == nil || (refusal.Code != wire.CodeDirectoryUnavailable && (!refusal.IsPermanent || r.refusal.Code != wire.CodeNoCapacity)) {
		r.refusal = refusal
	}
}

func (r *pendingRequest) isServedBy(member *wire.Member) bool {
	return slices.Contains(member.Models, r.Model)
}

func (r *pendingRequest) canBePlacedOn(peer *node) bool {
	return r.isServedBy(peer.Member) && !isFailing(peer) && !peer.Load.Has(wire.LoadDraining) && !slices.Contains(r.tried, peer.ID)
}

func hasFreeCapacity(peer *node) bool { return hasCapacityFor(peer, wire.TierFlex) }

// hasCapacityFor also counts the slots that a turn of tier may take from flex turns.
func hasCapacityFor(peer *node, tier wire.Tier) bool {
	return peer.Load.Has(wire.LoadReady) && peer.Load.CountFreeSlots(tier) > len(peer.State.permits) && !peer.IsQuarantined()
}

// listCandidates returns the preferred nodes that report capacity for request. Those with a free slot exclude the others.
func (p *placer) listCandidates(request *pendingRequest) []*node {
	candidates := make([]*node, 0, 64)
	for _, tier := range [...]wire.Tier{wire.TierFlex, request.Tier} {
		for _, peer := range p.preferred {
			if hasCapacityFor(peer, tier) && request.canBePlacedOn(peer) {
				candidates = append(candidates, peer)
			}
		}
		if len(candidates) > 0 {
			break
		}
	}
	return candidates
}

// listUnseenCreates returns the times of the creates that peer.Load does not include yet.
func listUnseenCreates(peer *node) []clock.Monotonic {
	seenCount, _ := slices.BinarySearch(peer.State.createTimes, peer.GetEcho()+1)
	return peer.State.createTimes[seenCount:]
}

func getExpectedLoad(peer *node) int { return peer.Load.Generating + len(listUnseenCreates(peer)) }

// selectNode takes a lightly loaded one of the preferred nodes that report
// free capacity. Without such a node it tries any, so that a busy gateway spills
// over to the rest of the fleet.
func (p *placer) selectNode(request *pendingRequest) *node {
	if len(request.tried) >= maxPlacementAttempts || len(p.nodes) == 0 {
		return nil
	}
	if offerer := p.findOfferer(request); offerer != nil {
		return offerer
	}
	candidates := p.listCandidates(request)
	if slices.ContainsFunc(candidates, func(peer *node) bool { return !peer.IsSlow() }) {
		candidates = slices.DeleteFunc(candidates, (*node).IsSlow)
	}
	if len(candidates) > 0 {
		// After a refusal despite free slots, memory is the scarce resource.
		if len(request.tried) > 0 {
			return slices.MaxFunc(candidates, func(a, b *node) int { return a.Load.FreeBlocks - b.Load.FreeBlocks })
		}
		return selectCheapNode(p.random, candidates, p.primary)
	}
	if len(request.tried) >= maxFallbackAttempts {
		return nil
	}
	start := p.random.IntN(len(p.nodes))
	for offset := range p.nodes {
		if member := p.nodes[(start+offset)%len(p.nodes)]; request.isServedBy(member) {
			if peer := p.links.GetPeer(member.ID); request.canBePlacedOn(peer) {
				return peer
			}
		}
	}
	return nil
}
