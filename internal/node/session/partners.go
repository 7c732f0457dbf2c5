package session

import (
	"cmp"
	"math"
	"slices"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// minActiveWidth is the number of partners that a node uses even for the
// smallest sessions. It bounds what one successor inherits.
const minActiveWidth = 8

// Penalties order the candidates for buddy. Each outweighs all smaller ones
// together, and the candidate's load, which is below penaltyInactive.
const (
	penaltyInactive   = 16 << iota // beyond the active width
	penaltyFull                    // reports no free slot
	penaltySharedRack              // on the rack of another member
	penaltyUnreliable              // recently suspected, not answering, or on a failed node's rack
	penaltyOneRack                 // would leave all members on one rack
)

// forcedSlotCost replaces penaltyFull in a repair or drain, which would otherwise
// send every copy to the one node that has just started.
const forcedSlotCost = 0.15

// neighborhood is the node's part of the membership.
type neighborhood struct {
	partners []*peer
	spares   []*wire.Member
	// survivorShare is placement.Neighborhood.SurvivorShare.
	survivorShare float64
	// reachableCount is the number of partners that answered at the last tick.
	reachableCount int
}

// SetMembers replaces the membership. It retains members.
func (h *Host) SetMembers(now wire.Instant, members []*wire.Member) {
	h.setTime(now)
	h.links.SetMembers(members)
	h.resetDomains()
	selected := placement.SelectNeighborhood(&h.config.Self, members, h.config.ScatterWidth)
	n := &h.neighborhood
	for _, p := range n.partners {
		p.State.isPartner = false
	}
	n.partners, n.spares, n.survivorShare = nil, selected.Spares, selected.SurvivorShare
	for _, member := range selected.Partners {
		p := h.links.GetPeer(member.ID)
		n.partners, p.State.isPartner = append(n.partners, p), true
	}
	h.setPartnerCount(len(n.partners))
	h.setTailSize()
}

// tickNeighborhood keeps the partners connected, so that a failover finds their
// load known and needs no handshake.
func (h *Host) tickNeighborhood() {
	n := &h.neighborhood
	n.reachableCount = 0
	for _, p := range n.partners {
		if p.Watch(h.getPolicy(false)); p.IsReachable() {
			n.reachableCount++
		}
	}
}

// getActiveWidth returns how many partners the node spreads its sessions over.
// Every partner in use costs two frames a step, so the width grows only as
// needed to keep each partner's share to one second of repair.
func (h *Host) getActiveWidth() int {
	ownedBytes := float64(h.totals.owned.blocks*h.config.BuddyCount) * float64(h.config.Engine.BlockSize)
	return max(minActiveWidth, int(ownedBytes/h.config.GetLinkBudget()))
}

// hasFullShare reports whether p follows as many of the node's turns as an even
// spread of all slots would give it.
func (h *Host) hasFullShare(p *peer) bool {
	return p.State.followedStreams*min(h.getActiveWidth(), len(h.neighborhood.partners)) >= h.config.MaxStreams*h.config.BuddyCount
}

// buddySearch describes the buddy that a session needs.
type buddySearch struct {
	// kept are the session's other buddies; they and excluded are not candidates.
	kept, excluded []wire.MemberID
	// failed is the member to replace. Its rack may have failed with it.
	failed *wire.Member
	// maxPenalty is the smallest penalty that disqualifies a candidate.
	maxPenalty float64
	// isForced permits a candidate without a free slot, in a repair or drain.
	isForced bool
	// usesStandby prefers a standby to every other candidate.
	usesStandby bool
	// backlogLimit, unless 0, is the number of missing blocks that disqualifies a candidate.
	backlogLimit int
}

// forcedSearch accepts any candidate that has the memory.
var forcedSearch = buddySearch{maxPenalty: 2 * penaltyOneRack, isForced: true}

// selectBuddies keeps the usable buddies of change.next and adds others.
func (h *Host) selectBuddies(r *replica, change *reconfiguration) []wire.MemberID {
	search := forcedSearch
	search.excluded, search.failed, search.isForced = change.rejected, change.failed, r.record.Exists()
	search.kept = slices.DeleteFunc(slices.Clone(change.next.Buddies), func(id wire.MemberID) bool {
		return slices.Contains(change.rejected, id) || h.isUnusable(h.links.GetPeer(id))
	})
	// A new session must survive a rack's loss, unless only one rack is left.
	if change.isCreation() && slices.ContainsFunc(h.neighborhood.partners, func(p *peer) bool {
		return p.Member.Rack != h.config.Self.Rack && !p.IsRefused()
	}) {
		search.maxPenalty = penaltyOneRack
	}
	// With a large log, a remaining buddy is enough to resume. A planned move adds the second.
	buddyCount := h.config.BuddyCount
	if search.usesStandby = change.failed != nil && h.hasLargeLog(r) && !h.admitWholeLog(r); search.usesStandby {
		buddyCount = 1
	}
	for len(search.kept) < buddyCount {
		candidate := h.selectBuddy(r, &search)
		if candidate == nil {
			break
		}
		search.kept = append(search.kept, candidate.ID)
	}
	return search.kept
}

func (h *Host) isCandidate(p *peer) bool { return !h.isUnusable(p) && !p.Load.Has(wire.LoadDraining) }

// findCheapestCandidate returns the partner or spare with the lowest cost below maxCost, or nil.
func (h *Host) findCheapestCandidate(maxCost float64, getCost func(*peer) float64) *peer {
	var best *peer
	bestCost, activeCount := maxCost, h.getActiveWidth()
	evaluateCandidate := func(p *peer) {
		if !h.isCandidate(p) {
			return
		}
		cost := getCost(p)
		if activeCount--; activeCount < 0 {
			cost += penaltyInactive
		}
		if cost < bestCost {
			best, bestCost = p, cost
		}
	}
	for _, p := range h.neighborhood.partners {
		evaluateCandidate(p)
	}
	if bestCost >= penaltyUnreliable {
		activeCount = 0
		for _, member := range h.neighborhood.spares {
			evaluateCandidate(h.links.GetPeer(member.ID))
		}
	}
	return best
}

func (h *Host) acceptsBuddy(r *replica, search *buddySearch, p *peer) bool {
	// A node that has just reported being full is not sent a log to refuse.
	isFull := p.Load.FreeBlocks < r.usage.blocks || !r.record.Exists() && p.Load.FreeSlots <= 0
	return !slices.Contains(search.kept, p.ID) && !slices.Contains(search.excluded, p.ID) &&
		(search.backlogLimit == 0 || p.Load.MissingBlocks < search.backlogLimit) &&
		(!isFull || !p.IsReachable() || p.GetSilence() >= retryInterval || r.record.HasMember(p.ID))
}

// selectBuddy returns the best candidate, or nil.
func (h *Host) selectBuddy(r *replica, search *buddySearch) *peer {
	var best *peer
	if search.usesStandby {
		best = h.selectStandbyAsBuddy(r, search)
	}
	if best == nil {
		best = h.findCheapestCandidate(search.maxPenalty, func(p *peer) float64 {
			if !h.acceptsBuddy(r, search, p) {
				return math.Inf(1)
			}
			return h.getBuddyCost(r, search, p)
		})
	}
	if best != nil {
		// The candidate's next frame corrects these estimates. After a failure and in
		// a drain, other nodes are making the same choice.
		chooserCount := 1
		if search.isForced {
			chooserCount = min(max(h.neighborhood.reachableCount/2, 1), minActiveWidth)
		}
		best.Load.FreeSlots -= r.usage.streams * chooserCount
		best.Load.MissingBlocks += len(r.log.checksums) * chooserCount
		best.Load.SharedBlocks += r.usage.blocks
	}
	return best
}

func (h *Host) getBuddyCost(r *replica, search *buddySearch, p *peer) float64 {
	getFraction := func(part, whole int) float64 { return min(float64(part)/float64(cmp.Or(whole, 1)), 1) }
	owned := h.totals.owned
	// Survivors choose at the same moment, so a common preference would make them
	// all copy to the same node.
	tieBreak, backlog := h.random.Float64(), p.Load.MissingBlocks
	if r.record.Epoch == 0 {
		// A backlog is temporary, but an uneven spread lengthens every later repair.
		tieBreak, backlog = 1-getFraction(p.Load.FreeBlocks, h.getMemoryBlocks()), min(backlog, r.usage.blocks/2)
	}
	// A node's loss is repaired at the pace of the peer that shares the most with it,
	// and a rack's at that of the node that shares the most with the rack.
	rackBlocks, rackWeight, excessShareCost := h.getDomain(p).sharedBlocks+p.Load.SharedBlocks, 3.0, 0.3
	if search.isForced {
		rackWeight, excessShareCost = 0.5, 0.1 // Otherwise all copies would go to a new node.
	}
	cost := getFraction(p.State.sharedBlocks, owned.blocks) + getFraction(p.State.followedStreams, owned.streams) +
		rackWeight*getFraction(rackBlocks, owned.blocks+rackBlocks) + 2*getFraction(backlog, h.totals.heldBlocks/2+backlog) + tieBreak/minActiveWidth/minActiveWidth
	// An even spread over racks must not concentrate sessions on one pair.
	if h.hasFullShare(p) {
		cost += excessShareCost
	}
	lacksSlot := p.Load.FreeSlots < r.usage.streams
	if p.Load.FreeBlocks < r.usage.blocks || lacksSlot && !search.isForced {
		cost += penaltyFull
	} else if lacksSlot {
		cost += forcedSlotCost
	}
	if !p.IsReachable() || p.IsQuarantined() || search.failed != nil && p.Member.Rack == search.failed.Rack {
		cost += penaltyUnreliable
	}
	sharedRackCount := 0
	for _, id := range search.kept {
		if h.links.GetPeer(id).Member.Rack == p.Member.Rack {
			sharedRackCount++
		}
	}
	if p.Member.Rack == h.config.Self.Rack && sharedRackCount == len(search.kept) {
		cost += penaltyOneRack
	} else if p.Member.Rack == h.config.Self.Rack || sharedRackCount > 0 {
		cost += penaltySharedRack
	}
	return cost
}
