package planner

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// SelectStandby returns the best candidate for a session's third voter, or 0. It may have other weights.
func (p *Planner) SelectStandby(search Search) wire.MemberID {
	search.AllowsOtherEngine = true
	return p.findCheapestNode(penaltyLimit, &search, func(search *Search, node Node) float64 {
		switch {
		case !search.Requirement.IsMetBy(node.Member):
			return penaltyLimit
		case p.config.BuddyCount > len(search.Buddies):
			return p.computeBuddyCost(search, node)
		}
		return p.computeStandbyCost(search, node)
	}).ID
}

// HasThirdNode reports whether a node besides buddy could vote in a session with requirement.
func (p *Planner) HasThirdNode(buddy wire.MemberID, requirement wire.Requirement) bool {
	isCandidate := func(member *wire.Member) bool {
		return member.ID != buddy && requirement.IsMetBy(member) && p.config.DescribeNode(member.ID).IsUsable
	}
	return slices.ContainsFunc(p.peers.Partners, isCandidate) || slices.ContainsFunc(p.peers.Fallbacks, isCandidate) ||
		slices.ContainsFunc(p.peers.OtherEngines, isCandidate)
}

// HasPartnerOutside reports whether a reliable partner, which is not one of excluded, is on none of racks.
func (p *Planner) HasPartnerOutside(racks []string, excluded []wire.MemberID) bool {
	return slices.ContainsFunc(p.peers.Partners, func(member *wire.Member) bool {
		if slices.Contains(racks, member.Rack) || slices.Contains(excluded, member.ID) {
			return false
		}
		node := p.config.DescribeNode(member.ID)
		return node.IsUsable && node.IsReliable
	})
}

// awaitsThirdVoter reports whether the session has two voters and can expect a third, which would
// have to wait for the blocks of any other move.
func (s *Session) awaitsThirdVoter() bool {
	return len(s.Buddies) == 1 && s.Standby.ID == 0 && !s.HasNoSpare
}

// PlanStandbyMove returns the move that adds, replaces or drops the third voter, or the zero value.
func (p *Planner) PlanStandbyMove(session *Session) Move {
	move := Move{UID: session.UID, Reason: ReasonStandby, Target: session.Buddies[0].ID, Priority: wire.AdmissionRepair}
	if session.FullMember == session.Standby.ID {
		move.Replaced = session.Standby.ID
	}
	if len(session.Buddies) > 1 || p.selectThirdVoter(session, move) == session.Standby.ID {
		return Move{}
	}
	if session.Standby.ID != 0 {
		standby := p.config.DescribeNode(session.Standby.ID)
		move.IsForced = standby.IsDegraded || standby.Load.Has(wire.LoadLeaving)
	}
	return move
}

// ListNextBuddies returns the wire.Record.Buddies that follow move.
func (p *Planner) ListNextBuddies(session *Session, move Move) (ids []wire.MemberID) {
	for _, buddy := range session.Buddies {
		if buddy.ID != move.Target && buddy.ID != move.Replaced {
			ids = append(ids, buddy.ID)
		}
	}
	if !move.IsHandover {
		ids = append(ids, move.Target)
	} else {
		ids = append(ids, p.config.Self.ID)
	}
	if len(ids) > 1 {
		return ids
	}
	return wire.RemoveMember(append(ids, p.selectThirdVoter(session, move)), 0)
}

// selectThirdVoter returns the voter besides the node and move.Target after move, or 0. Only a node
// that has the log can be one.
func (p *Planner) selectThirdVoter(session *Session, move Move) (selected wire.MemberID) {
	candidates := []Copy{session.Standby}
	if move.Replaced == session.Buddies[0].ID && move.Reason != ReasonUnhealthy {
		candidates = append(candidates, session.Buddies[0])
	}
	if session.IsSpareReady {
		candidates = append(candidates, session.Spare)
	}
	bestRank := 0
	for _, candidate := range candidates {
		if candidate.ID == 0 || candidate.ID == move.Target || (candidate.ID == move.Replaced && move.Reason == ReasonStandby) {
			continue
		}
		if rank := p.rankThirdVoter(session, candidate, move.Target); rank > bestRank {
			selected, bestRank = candidate.ID, rank
		}
	}
	return selected
}

// rankThirdVoter prefers a usable node, then one on a third rack, and then one with the blocks. An unusable node
// stays until it has a replacement. The result is 0 if it delays the commits, or cannot wait for one.
func (p *Planner) rankThirdVoter(session *Session, candidate Copy, second wire.MemberID) (rank int) {
	node := p.config.DescribeNode(candidate.ID)
	if node.IsDegraded || node.Load.Has(wire.LoadLeaving) || (node.Load.IsShuttingDown() && session.HasNoSpare) {
		return 0
	}
	hasOwnRack := node.Rack != p.config.Self.Rack && node.Rack != p.config.DescribeNode(second).Rack
	for _, isMet := range [...]bool{true, node.IsUsable, hasOwnRack, candidate.IsComplete} {
		if rank *= 2; isMet {
			rank++
		}
	}
	return rank
}
