package planner

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// RebalanceInterval is the period of PlanRebalance.
	RebalanceInterval = 100 * time.Millisecond
	// minRebalanceGap is the least by which a move's target has fewer turns than its source.
	minRebalanceGap = 4
	// maxOptionalMoves limits the moves in progress beside which an optional one starts.
	maxOptionalMoves = 4
)

// Activity counts a node's moves in progress.
type Activity struct {
	Moves int
	// Handovers give away a running turn, and Copies have a learner.
	Handovers, Copies int
	// IsBusy reports that other background work is waiting or has just been slowed.
	IsBusy bool
	// IsRepairing reports that buddies of the owned sessions lack older blocks.
	IsRepairing bool
}

// PlanRebalance returns moves that shed overload, or restore the takeover reserve of the node, or that or the repair
// reserve of its buddies, or that free its link for a repair. An uneven load alone causes none: new sessions fill a new node without a copy.
// listSessions returns the running sessions that may move. No optional move takes its target's
// reserve, so the moves end.
func (p *Planner) PlanRebalance(activity Activity, listSessions func() []Session) []Move {
	ledger := p.config.Ledger
	limit, own := ledger.GetStreamLimit(), ledger.GetTotals().Owned.Streams-activity.Handovers
	partners := p.listReliablePartners()
	lacksReserve := own+ledger.CountInheritable() > limit
	hasOvercommittedBuddy := slices.ContainsFunc(partners, func(node Node) bool {
		return p.isOvercommitted(node) && ledger.GetPeerTotals(node.ID).Owned.Streams > 0
	})
	slowsRepair := activity.IsRepairing && ledger.GetStreamResource() == wire.ResourceLink && 2*own > limit
	if !lacksReserve && !hasOvercommittedBuddy && !slowsRepair {
		return nil
	}
	plan := rebalancePlan{planner: p, sessions: listSessions()}
	// Turns beyond the slots slow every stream here, so they leave regardless of reserves.
	hasFreeSlot := func(node Node) bool { return node.Load.Generating < limit }
	for own > limit && plan.addHandover(ReasonOverload, wire.AdmissionRepair, hasFreeSlot) {
		own--
	}
	if activity.IsBusy || activity.Moves+len(plan.moves) >= maxOptionalMoves {
		return plan.moves
	}
	hasCapacity := func(node Node) bool {
		return !node.Load.Has(wire.LoadFull) && own-node.Load.Generating >= minRebalanceGap
	}
	shouldOwn := func(node Node) bool {
		// The node would inherit the session again from the target's domain.
		reducesTakeover := own > limit || ledger.GetDomainTotals(node.Domain).BuddyCount.Streams < ledger.CountInheritable()
		return hasCapacity(node) && lacksReserve && reducesTakeover
	}
	// A handover copies nothing, so it is preferred.
	if plan.addHandover(ReasonRebalance, wire.AdmissionTurn, func(node Node) bool { return shouldOwn(node) || (slowsRepair && hasCapacity(node)) }) {
		shouldOwn = func(Node) bool { return false }
	}
	if activity.Copies == 0 || own > limit {
		target := selectEmptiestNode(partners, func(node Node) bool {
			hasMemory := own > limit || ledger.HasSpaceBelowLimit(node.Member, node.Load, 0)
			return hasMemory && (hasOvercommittedBuddy || shouldOwn(node)) && (own > limit || !p.hasFullShare(node.ID))
		})
		if target.ID != 0 {
			plan.addCopy(target, shouldOwn(target))
		}
	}
	return plan.moves
}

// isOvercommitted reports whether buddy should back fewer of the node's turns. It does so too if it is
// full and backs over twice an even share of the slots, because their reserve keeps it from owning turns.
// A single turn would be the same share of any other buddy.
func (p *Planner) isOvercommitted(buddy Node) bool {
	backsExcess := p.computeShare(buddy.ID) > 2 && p.config.Ledger.GetPeerTotals(buddy.ID).Owned.Streams > 1
	return buddy.Load.Has(wire.LoadOvercommitted) || (buddy.Load.Has(wire.LoadFull) && backsExcess)
}

func (p *Planner) listReliablePartners() (partners []Node) {
	if p.config.Ledger.GetTotals().Owned.Streams == 0 {
		return nil
	}
	for _, member := range p.peers.Partners {
		if node := p.config.DescribeNode(member.ID); node.IsUsable && node.IsReliable {
			partners = append(partners, node)
		}
	}
	return partners
}

// selectEmptiestNode returns the accepted node with the most free slots, or the zero Node.
func selectEmptiestNode(nodes []Node, accepts func(Node) bool) (best Node) {
	mostSlots := 0
	for _, node := range nodes {
		if node.Load.FreeSlots > mostSlots && accepts(node) {
			best = node
			mostSlots = node.Load.FreeSlots
		}
	}
	return best
}

// rebalancePlan collects the moves of one PlanRebalance call.
type rebalancePlan struct {
	planner  *Planner
	sessions []Session
	moves    []Move
}

// addHandover gives one session to the buddy with the fewest running turns among those that
// accepts selects, and reports whether there was one.
func (r *rebalancePlan) addHandover(reason Reason, priority wire.AdmissionPriority, accepts func(Node) bool) bool {
	var successor Node
	selectedIndex := -1
	for index, session := range r.sessions {
		for _, buddy := range session.Buddies {
			node := r.planner.config.DescribeNode(buddy.ID)
			isBetter := selectedIndex < 0 || node.Load.Generating < successor.Load.Generating
			if isBetter && !session.IsLogOnly && buddy.IsComplete && node.IsUsable && node.IsReliable && accepts(node) {
				successor = node
				selectedIndex = index
			}
		}
	}
	if selectedIndex < 0 {
		return false
	}
	successor.Load.Generating++
	r.moves = append(r.moves, Move{UID: r.sessions[selectedIndex].UID, Reason: reason, Target: successor.ID, IsHandover: true, Priority: priority})
	r.sessions = slices.Delete(r.sessions, selectedIndex, selectedIndex+1)
	return true
}

// addCopy makes target a buddy in the session for which that copies the least. It replaces an
// overcommitted buddy, or with replacesAny another one, so that it can become the owner.
func (r *rebalancePlan) addCopy(target Node, replacesAny bool) {
	rankBuddy := func(session *Session, buddy Node) int {
		switch {
		case r.planner.isOvercommitted(buddy):
			return 2
		case replacesAny && !session.IsLogOnly:
			return 1
		}
		return 0
	}
	var best Move
	bestRank, bestBlocks := 0, 0
	for _, session := range r.sessions {
		if session.findBuddy(func(buddy Copy) bool { return buddy.ID == target.ID }) != 0 || session.Blocks > target.Load.FreeBlocks {
			continue
		}
		hasMemory := replacesAny || r.planner.config.Ledger.HasSpaceBelowLimit(target.Member, target.Load, session.TurnBlocks)
		if !hasMemory || !session.Requirement.IsMetBy(target.Member) || session.awaitsThirdVoter() {
			continue
		}
		copiedBlocks := session.Blocks
		if session.Standby.ID == target.ID {
			copiedBlocks = 0
		}
		for _, buddy := range session.Buddies {
			rank := rankBuddy(&session, r.planner.config.DescribeNode(buddy.ID))
			if rank > bestRank || (rank == bestRank && copiedBlocks < bestBlocks) {
				best = Move{UID: session.UID, Reason: ReasonRebalance, Target: target.ID, Replaced: buddy.ID, Priority: wire.AdmissionTurn}
				bestRank = rank
				bestBlocks = copiedBlocks
			}
		}
	}
	if bestRank > 0 {
		r.moves = append(r.moves, best)
	}
}
