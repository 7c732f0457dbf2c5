package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// minActiveWidth is the number of partners that a node uses even for the smallest
// sessions. It bounds what one successor inherits.
const minActiveWidth = 8

// maxRackExcess is the factor over an even takeover reserve at which a further partner is used.
const maxRackExcess = 1.25

// Penalties order the candidates. Each outweighs all smaller ones together, and the cost
// of a candidate's load, which is below penaltyInactive.
const (
	penaltyInactive    = 16 << iota // beyond the active width
	penaltyFull                     // reports no capacity for the session
	penaltySharedRack               // on the rack of another copy
	penaltyEmpty                    // has nothing of the session yet
	penaltyUnreliable               // not Node.IsReliable, or on a failed node's rack
	penaltyOneRack                  // would leave all members on one rack
	penaltyOtherEngine              // the next turn would have to prefill the whole context
	penaltyLimit
)

// Weights of the parts of a candidate's load, each of which is from 0 to 1. See
// journal/placement.md.
const (
	// A rack's loss is repaired at the pace of the node that shares the most with it. In a
	// repair, rackWeight would send every copy to the one node that has just started.
	rackWeight, repairRackWeight = 3, 0.5
	backlogWeight                = 2
	// saturationFactor keeps new sessions away from a link that is behind.
	saturationFactor = 4
	// excessWeight keeps an even spread over racks from concentrating sessions on one pair.
	excessWeight = 0.3
	// slotWeight replaces penaltyFull in a repair, where a candidate needs only memory.
	slotWeight     = 0.15
	tieBreakWeight = 1.0 / (minActiveWidth * minActiveWidth)
)

// Search describes the follower that a session needs.
type Search struct {
	// Blocks and Streams are those of the session's admission.Usage.
	Blocks, Streams int
	// Requirement and MinFreeBlocks exclude the nodes that could not continue the session.
	Requirement   wire.Requirement
	MinFreeBlocks int
	// ExcludesFull excludes the nodes that report wire.LoadFull.
	ExcludesFull bool
	// PausesFlex accepts, after the nodes with a free slot, those whose slots turns of wire.TierFlex have taken.
	PausesFlex bool
	// Priority is that with which the candidate will admit the session.
	Priority wire.AdmissionPriority
	// Buddies are the session's other buddies. They and Excluded are not candidates.
	Buddies, Excluded []wire.MemberID
	// ExcludedRacks have no candidates.
	ExcludedRacks []string
	// Holders have much of the session already, such as its standby. The first is preferred.
	Holders []wire.MemberID
	// FailedRack is the rack of a member that has failed, which may have failed with it.
	FailedRack string
	// IsCopyCostly reports that a stream would stay paused during the copy of a long log. A
	// reliable holder is then selected on any rack, and a planned move corrects the racks.
	IsCopyCostly bool
	// AllowsOtherEngine accepts, as the last choice, a node that can hold only the log. It is set for a failover,
	// and if an idle session must replace a member.
	AllowsOtherEngine bool
	// Shortage is the resource for which a candidate has last refused, or else was passed over.
	Shortage wire.Resource
}

// isEligible applies Requirement. A node that holds only the log needs no length of context.
func (s *Search) isEligible(member *wire.Member) bool {
	requirement := s.Requirement
	if s.AllowsOtherEngine {
		requirement.ContextTokens = 0
	}
	return requirement.IsMetBy(member)
}

// ListEligibleNodes returns all nodes that search can select, whatever their present state.
func (p *Planner) ListEligibleNodes(search *Search) (ids []wire.MemberID) {
	members := slices.Concat(p.peers.Partners, p.peers.Fallbacks)
	if search.AllowsOtherEngine {
		members = append(members, p.peers.OtherEngines...)
	}
	for _, member := range members {
		if search.isEligible(member) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// SelectBuddy returns the best candidate for buddy, or 0. Only a repair accepts one on the
// node's own rack while another rack exists.
func (p *Planner) SelectBuddy(search *Search) wire.MemberID {
	isOnOtherRack := func(member *wire.Member) bool {
		return member.Rack != p.config.Self.Rack && !p.config.DescribeNode(member.ID).HasEnded
	}
	if search.Priority != wire.AdmissionRepair && slices.ContainsFunc(p.peers.Partners, isOnOtherRack) {
		return p.selectBuddyBelow(penaltyOneRack, search)
	}
	return p.selectBuddyBelow(penaltyLimit, search)
}

func (p *Planner) selectBuddyBelow(maxCost float64, search *Search) wire.MemberID {
	best := p.findCheapestNode(maxCost, search, p.computeBuddyCost)
	if best.ID != 0 {
		best.Load.FreeSlots -= search.Streams
		best.Load.SharedBlocks += search.Blocks
	}
	return best.ID
}

func (p *Planner) findCheapestNode(maxCost float64, search *Search, computeCost func(*Search, Node) float64) Node {
	var best Node
	bestCost := maxCost
	evaluateNode := func(id wire.MemberID, penalty float64) (isUsable bool) {
		node := p.config.DescribeNode(id)
		if !node.IsUsable || slices.Contains(search.Buddies, id) || slices.Contains(search.Excluded, id) {
			return node.IsUsable
		}
		if !search.isEligible(node.Member) || node.Load.FreeBlocks < search.MinFreeBlocks {
			return false
		}
		if (search.ExcludesFull && node.Load.Has(wire.LoadFull)) || slices.Contains(search.ExcludedRacks, node.Rack) {
			return false
		}
		if node.HasOtherEngine || !search.Requirement.IsMetBy(node.Member) {
			if !search.AllowsOtherEngine {
				return false
			}
			penalty += penaltyOtherEngine
		}
		// A past suspicion is no reason to give up the standby's complete copy.
		isReliable := node.IsReliable || (node.HasRecovered && slices.Index(search.Holders, id) == 0)
		if !isReliable || (search.FailedRack != "" && node.Rack == search.FailedRack) {
			penalty += penaltyUnreliable
		}
		if cost := penalty + computeCost(search, node); cost < bestCost {
			best = node
			bestCost = cost
		}
		return true
	}
	for index, id := range search.Holders {
		if id != 0 && id != p.config.Self.ID {
			evaluateNode(id, float64(min(index, 1))*penaltyInactive)
		}
	}
	if best.ID != 0 && (bestCost < penaltyEmpty || (search.IsCopyCostly && best.IsReliable)) {
		return best
	}
	activeCount := p.getActiveWidth()
	for _, member := range p.peers.Partners {
		if activeCount <= 0 && bestCost < penaltyEmpty+penaltyInactive {
			break
		}
		penalty := float64(penaltyEmpty)
		if activeCount <= 0 {
			penalty += penaltyInactive
		}
		if evaluateNode(member.ID, penalty) {
			activeCount--
		}
	}
	if bestCost >= penaltyUnreliable {
		for _, member := range slices.Concat(p.peers.Fallbacks, p.peers.OtherEngines) {
			evaluateNode(member.ID, penaltyEmpty+penaltyInactive)
		}
	}
	if best.ID != 0 {
		best.Load.MissingBlocks += search.Blocks
	}
	return best
}

// getActiveWidth returns how many partners the node spreads its sessions over. Every
// partner in use costs two frames a step, so the width grows only as needed to keep each
// partner's share to one second of copying.
func (p *Planner) getActiveWidth() int {
	ownedBlocks := p.config.Ledger.GetTotals().Owned.Blocks * p.config.BuddyCount
	return max(minActiveWidth, int(float64(ownedBlocks)/p.config.BudgetBlocks))
}

// computeShare returns the node's turns that id backs, as a multiple of what an even spread of
// all slots would give it.
func (p *Planner) computeShare(id wire.MemberID) float64 {
	ledger, width := p.config.Ledger, min(p.getActiveWidth(), len(p.peers.Partners))
	return float64(ledger.GetPeerTotals(id).Owned.Streams*width) / float64(ledger.GetStreamLimit()*p.config.BuddyCount)
}

func (p *Planner) hasFullShare(id wire.MemberID) bool { return p.computeShare(id) >= 1 }

// AcceptsAffinity reports whether id backs so few of the node's turns that it may be preferred
// for the blocks that it has.
func (p *Planner) AcceptsAffinity(id wire.MemberID) bool { return p.computeShare(id) < 0.5 }

// backsExcessOfRack reports whether a node backs so many turns of this node's rack that their
// takeover reserve takes slots which an even spread would leave to its own turns.
func (p *Planner) backsExcessOfRack(load *wire.Load) bool {
	limit := p.config.Ledger.GetStreamLimit()
	evenShare := max(1-p.peers.SurvivorShare, 1.0/minActiveWidth) * float64(p.config.BuddyCount)
	return float64(limit-load.Generating-load.FreeSlots) > maxRackExcess*evenShare*float64(limit)
}

func computeFraction(part, whole int) float64 {
	return min(float64(max(part, 0))/float64(max(whole, 1)), 1)
}

// countCopiesOnRack counts the session's members on rack, including the node itself.
func (p *Planner) countCopiesOnRack(search *Search, rack string) (count int) {
	if rack == p.config.Self.Rack {
		count++
	}
	for _, id := range search.Buddies {
		if p.config.DescribeNode(id).Rack == rack {
			count++
		}
	}
	return count
}

func (p *Planner) computeBuddyCost(search *Search, node Node) float64 {
	ledger, load := p.config.Ledger, node.Load
	isRepair := search.Priority == wire.AdmissionRepair
	lacksSlot := load.FreeSlots < search.Streams
	hasFlexSlot := search.PausesFlex && load.CountFreeSlots(wire.TierDefault) >= search.Streams
	if lacksSlot && !hasFlexSlot && !isRepair && node.IsLoadCurrent {
		search.Shortage = cmp.Or(search.Shortage, ledger.GetStreamResource())
		return math.Inf(1)
	}
	owned, shared := ledger.GetTotals().Owned, ledger.GetPeerTotals(node.ID)
	rackBlocks := ledger.GetDomainTotals(node.Domain).CountSharedBlocks() + load.SharedBlocks
	rackFraction := computeFraction(rackBlocks, owned.Blocks+rackBlocks)
	cost := computeFraction(shared.CountSharedBlocks(), owned.Blocks) + computeFraction(shared.Owned.Streams, owned.Streams)
	if isRepair {
		// Survivors choose at the same moment, so a common preference would make them all
		// copy to the same node.
		cost += repairRackWeight*rackFraction + p.computeBacklogCost(node) + tieBreakWeight*p.config.Random.Float64()
	} else {
		cost += rackWeight*rackFraction + saturationFactor*p.computeBacklogCost(node) + tieBreakWeight*(1-computeFraction(load.FreeBlocks, p.config.MemoryBlocks))
	}
	if p.hasFullShare(node.ID) {
		cost += excessWeight
	}
	if !isRepair && p.backsExcessOfRack(load) {
		cost += penaltyInactive + rackWeight
	}
	isFull := search.Priority == wire.AdmissionTurn && load.Has(wire.LoadFull)
	if load.FreeBlocks < search.Blocks || (lacksSlot && !isRepair) || isFull {
		cost += penaltyFull
	} else if lacksSlot {
		cost += slotWeight
	}
	if count := p.countCopiesOnRack(search, node.Rack); count > len(search.Buddies) {
		cost += penaltyOneRack
	} else if count > 0 {
		cost += penaltySharedRack
	}
	return cost
}

func (p *Planner) computeBacklogCost(node Node) float64 {
	backlog := node.Load.MissingBlocks
	return backlogWeight * computeFraction(backlog, p.config.Ledger.GetTotals().CountSharedBlocks()+backlog)
}

// computeStandbyCost spreads the node's sessions evenly, because their standbys become
// buddies after its loss.
func (p *Planner) computeStandbyCost(search *Search, node Node) float64 {
	ledger := p.config.Ledger
	owned, standing := ledger.GetTotals().Owned, ledger.GetPeerTotals(node.ID).StandbyCount
	cost := computeFraction(standing.Blocks, owned.Blocks) + computeFraction(standing.Streams, owned.Streams)
	// The random part spans two sessions. Without it, the standby would follow from the
	// buddy, and one node would inherit all sessions of each pair.
	cost += 4 * p.config.Random.Float64() * computeFraction(search.Blocks, owned.Blocks)
	if node.Load.FreeBlocks < search.Blocks {
		cost += penaltyFull
	}
	if p.countCopiesOnRack(search, node.Rack) > 0 {
		cost += penaltySharedRack
	}
	return cost
}
