package planner

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// RebalanceInterval is the period of PlanRebalance.
	RebalanceInterval = 100 * time.Millisecond
	// A partner is underloaded from when it runs less than underloadThreshold of the
	// mean number of turns until it runs rebalanceThreshold, which its sources keep.
	underloadThreshold = 0.5
	rebalanceThreshold = 0.8
	// minRebalanceGap is the least by which a move's target has fewer turns than its source.
	minRebalanceGap = 4
	// maxOptionalMoves limits the moves in progress beside which an optional one starts.
	maxOptionalMoves = 4
)

// balance states that a partner is being given sessions to own and to back, each until it
// has its share.
type balance struct{ isUnderloaded, isUnderbacked bool }

// Activity counts a node's moves in progress.
type Activity struct {
	Moves int
	// Handovers give away a running turn, and Copies have a learner.
	Handovers, Copies int
	// HasFailovers reports that paused streams may be waiting for the directory.
	HasFailovers bool
}

// PlanRebalance returns moves that shed overload, restore the takeover reserve of the node
// and of its buddies, and load new nodes. listSessions returns the running sessions that
// may move. No optional move takes its target's reserve, so the moves end.
func (p *Planner) PlanRebalance(activity Activity, listSessions func() []Session) []Move {
	ledger := p.config.Ledger
	limit, own := ledger.GetStreamLimit(), ledger.GetTotals().Owned.Streams-activity.Handovers
	partners, meanStreams := p.updateBalances()
	lacksReserve := own+ledger.CountInheritable() > limit
	needsMoves := func(node Node) bool {
		return p.balances[node.ID].isUnderbacked || node.Load.Has(wire.LoadOvercommitted)
	}
	if !lacksReserve && !slices.ContainsFunc(partners, needsMoves) {
		return nil
	}
	plan := rebalancePlan{planner: p, sessions: listSessions()}
	// Turns beyond the slots slow every stream here, so they leave regardless of reserves.
	hasFreeSlot := func(node Node) bool { return node.Load.Generating < limit }
	for own > limit && plan.addHandover(ReasonOverload, wire.AdmissionRepair, hasFreeSlot) {
		own--
	}
	if activity.HasFailovers || activity.Moves+len(plan.moves) >= maxOptionalMoves {
		return plan.moves
	}
	shouldOwn := func(node Node) bool {
		// The node would inherit the session again from the target's domain.
		reducesTakeover := own > limit || ledger.GetDomainTotals(node.Domain).Backed.Streams < ledger.CountInheritable()
		takesShare := p.balances[node.ID].isUnderloaded && float64(own) >= rebalanceThreshold*meanStreams
		hasCapacity := !node.Load.Has(wire.LoadFull) && own-node.Load.Generating >= minRebalanceGap
		return hasCapacity && ((lacksReserve && reducesTakeover) || takesShare)
	}
	// A handover copies nothing, so it is preferred.
	if plan.addHandover(ReasonRebalance, wire.AdmissionTurn, shouldOwn) {
		shouldOwn = func(Node) bool { return false }
	}
	if activity.Copies == 0 || own > limit {
		plan.addCopy(partners, shouldOwn, own > limit)
	}
	return plan.moves
}

// updateBalances returns the partners that can be given sessions, and the mean number of
// turns that they and the node run.
func (p *Planner) updateBalances() (partners []Node, meanStreams float64) {
	totals := p.config.Ledger.GetTotals()
	if totals.Owned.Streams == 0 {
		return nil, 0
	}
	streamCount, backedCount := totals.Owned.Streams, totals.Backed.Streams
	for _, member := range p.peers.Partners {
		if node := p.config.DescribeNode(member.ID); node.IsUsable && node.IsReliable {
			partners = append(partners, node)
			streamCount += node.Load.Generating
			backedCount += node.Load.Backed
		}
	}
	meanStreams = float64(streamCount) / float64(len(partners)+1)
	meanBacked := float64(backedCount) / float64(len(partners)+1)
	for _, node := range partners {
		b, streams := p.balances[node.ID], float64(node.Load.Generating)
		// While the load rises, an old or small count looks like an underload. Each session that moves
		// to a further partner for that reason costs two frames a step.
		becomesUnderloaded := node.IsLoadCurrent && streams+minRebalanceGap < underloadThreshold*meanStreams
		b.isUnderloaded = becomesUnderloaded || (b.isUnderloaded && streams < rebalanceThreshold*meanStreams)
		b.isUnderbacked = b.isUnderloaded || (b.isUnderbacked && float64(node.Load.Backed) < rebalanceThreshold*meanBacked)
		p.balances[node.ID] = b
	}
	return partners, meanStreams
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
			if isBetter && buddy.IsComplete && node.IsUsable && node.IsReliable && accepts(node) {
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

// addCopy makes the partner with the most free slots a session's buddy: in place of an
// overcommitted buddy, so that it can become the owner, or to give a new node its share.
func (r *rebalancePlan) addCopy(partners []Node, shouldOwn func(Node) bool, isOverloaded bool) {
	p := r.planner
	hasOvercommitted := slices.ContainsFunc(partners, func(node Node) bool {
		return node.Load.Has(wire.LoadOvercommitted) && p.config.Ledger.GetPeerTotals(node.ID).Owned.Streams > 0
	})
	var target Node
	for _, node := range partners {
		hasCapacity := node.Load.FreeSlots > 0 && (isOverloaded || !p.hasFullShare(node.ID))
		isUseful := hasOvercommitted || p.balances[node.ID].isUnderbacked || shouldOwn(node)
		if hasCapacity && isUseful && (target.ID == 0 || node.Load.FreeSlots > target.Load.FreeSlots) {
			target = node
		}
	}
	if target.ID == 0 {
		return
	}
	rankBuddy := func(buddy *wire.Load) int {
		switch {
		case buddy.Has(wire.LoadOvercommitted):
			return 3
		case p.balances[target.ID].isUnderbacked && buddy.Backed-target.Load.Backed >= minRebalanceGap:
			return 2
		case shouldOwn(target):
			return 1
		}
		return 0
	}
	r.addCheapestReplacement(target, rankBuddy)
}

// addCheapestReplacement replaces a buddy of the highest positive rank by target, in the
// session for which that copies the least.
func (r *rebalancePlan) addCheapestReplacement(target Node, rankBuddy func(*wire.Load) int) {
	var best Move
	bestRank, bestBlocks := 0, 0
	for _, session := range r.sessions {
		if session.findBuddy(func(buddy Copy) bool { return buddy.ID == target.ID }) != 0 || session.Blocks > target.Load.FreeBlocks {
			continue
		}
		copiedBlocks := session.Blocks
		if session.Standby.ID == target.ID {
			copiedBlocks = 0
		}
		for _, buddy := range session.Buddies {
			rank := rankBuddy(r.planner.config.DescribeNode(buddy.ID).Load)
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
