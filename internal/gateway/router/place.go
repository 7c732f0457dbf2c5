package router

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxPlacementAttempts bounds the round trips before a refusal.
	maxPlacementAttempts = 8
	// maxFallbackAttempts is the bound while no node reports free capacity.
	maxFallbackAttempts = 3
)

// placeSession sends a create to a node that has not refused it yet.
func (r *Router) placeSession(call *Call) {
	if r.permits.registration == 0 {
		call.checked = false // the next read refuses the call if the directory is unreachable
		r.scheduleRetry(call)
		return
	}
	target := r.selectOwner(call)
	if target != nil {
		call.permit = r.allocateID()
		target.State.permits = append(target.State.permits, call.permit)
		target.State.createTimes = append(listUnseenCreates(target), r.now)
		r.sendRequest(call, target)
		return
	}
	if len(r.nodes) > 0 && !slices.ContainsFunc(r.nodes, call.isServedBy) {
		r.endCall(call, &wire.Reply{Code: wire.CodeModelNotFound, Message: fmt.Sprintf("no node serves model %q", call.request.Model)})
		return
	}
	r.endCall(call, cmp.Or(call.refusal, &wire.Reply{Code: wire.CodeNoCapacity}))
}

func (c *Call) isServedBy(member *wire.Member) bool {
	return slices.Contains(member.Models, c.request.Model)
}

func (c *Call) canBePlacedOn(peer *node) bool {
	return c.isServedBy(peer.Member) && !peer.IsSuspected() && !peer.Load.Has(wire.LoadDraining) && !slices.Contains(c.tried, peer.ID)
}

func hasFreeCapacity(peer *node) bool {
	return peer.Load.Has(wire.LoadReady) && peer.Load.FreeSlots > len(peer.State.permits) && !peer.IsQuarantined()
}

// listUnseenCreates returns the times of the creates that peer.Load does not include yet.
func listUnseenCreates(peer *node) []clock.Monotonic {
	seenCount, _ := slices.BinarySearch(peer.State.createTimes, peer.GetEcho()+1)
	return peer.State.createTimes[seenCount:]
}

func getExpectedLoad(peer *node) int { return peer.Load.Generating + len(listUnseenCreates(peer)) }

// selectNode takes the less loaded of two random preferred nodes that report
// free capacity. Without such a node it tries any, so that a busy gateway spills
// over to the rest of the fleet.
func (r *Router) selectNode(call *Call) *node {
	if len(call.tried) >= maxPlacementAttempts || len(r.nodes) == 0 {
		return nil
	}
	candidates := make([]*node, 0, 64)
	for _, peer := range r.preferred {
		if hasFreeCapacity(peer) && call.canBePlacedOn(peer) {
			candidates = append(candidates, peer)
		}
	}
	if slices.ContainsFunc(candidates, func(peer *node) bool { return !peer.IsSlow() }) {
		candidates = slices.DeleteFunc(candidates, (*node).IsSlow)
	}
	if len(candidates) > 0 {
		first, second := candidates[r.random.IntN(len(candidates))], candidates[r.random.IntN(len(candidates))]
		// After a refusal despite free slots, memory is the scarce resource.
		if len(call.tried) > 0 {
			return slices.MaxFunc(candidates, func(a, b *node) int { return a.Load.FreeBlocks - b.Load.FreeBlocks })
		}
		if getExpectedLoad(second) < getExpectedLoad(first) {
			return second
		}
		return first
	}
	if len(call.tried) >= maxFallbackAttempts {
		return nil
	}
	start := r.random.IntN(len(r.nodes))
	for offset := range r.nodes {
		if member := r.nodes[(start+offset)%len(r.nodes)]; call.isServedBy(member) {
			if peer := r.links.GetPeer(member.ID); call.canBePlacedOn(peer) {
				return peer
			}
		}
	}
	return nil
}
