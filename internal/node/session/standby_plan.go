package session

import (
	"math"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// minTailSize keeps a standby's messages small beside the bytes that they carry.
	minTailSize = 2 << 10
	// A failure can come while a restarted rack is still empty. The other nodes then run
	// more streams than they admit, and move more sessions than the mean.
	streamMargin, sessionMargin = 1.15, 1.5
	// backlogWeight multiplies a session's weight until its standby is current. A new
	// node would otherwise be sent all of the logs after a failure.
	backlogWeight = 10
)

// setTailSize divides the room that the most streams leave in one second among the
// most sessions that one failure can move. Their tails then pass within a second, and
// twice as much, the most that counts as protected, within the pause of 3 s.
func (h *Host) setTailSize() {
	b, n, limit := &h.budget, &h.neighborhood, h.config.GetLinkBudget()
	streamCount, buddyCount := float64(h.getStreamLimit()), float64(h.config.BuddyCount)
	partnerCount := float64(max(len(n.partners), 1))
	streamBytes := (liveShare + liveBurstShare) * limit
	if h.config.TokenRate > 0 {
		stepBytes := streamCount*buddyCount*float64(b.tokenBytes) + min(partnerCount, streamCount)*partnerBytes
		streamBytes = min(streamMargin*stepBytes*h.config.TokenRate, streamBytes)
	}
	movedCount := max(sessionMargin*(1+buddyCount)*streamCount*max(1-n.survivorShare, 1/min(partnerCount, minActiveWidth)), 1)
	room := fullShare*limit - streamBytes
	b.tailSize, b.maxExposedBytes = int(min(max(room/movedCount, minTailSize), wire.MaxLogSize)), int(room/2)
}

// planStandbys adds the standbys that the session needs, now and after its planned
// move, and releases the others.
func (h *Host) planStandbys(r *replica) {
	o := r.owner
	h.releaseStandbys(r, func(s *standby) bool {
		s.isNeeded = false
		return s.peer.IsRefused() || s.peer.Load.Has(wire.LoadLeaving) || s.peer.IsSuspected() && s.peer.GetSuspicionAge() > retentionDuration
	})
	var buffer [4]*peer
	members := append(buffer[:0], nil)
	for _, f := range r.listBuddies() {
		members = append(members, f.peer)
	}
	wasWaiting := h.awaitsStandby(r)
	if o.standbyLength = h.coverMembers(r, members); wasWaiting {
		h.scheduler.needsScan = true
	}
	if m := o.move; m != nil && m.attempt != 0 {
		members = slices.DeleteFunc(members, func(p *peer) bool { return p != nil && p.ID == m.replaced })
		m.standbyLength = h.coverMembers(r, append(members, h.links.GetPeer(m.target)))
	}
	h.releaseStandbys(r, func(s *standby) bool { return !s.isNeeded })
	for _, s := range o.standbys {
		weight := r.usage.blocks
		if !h.isCurrent(r, s) {
			weight *= backlogWeight
		}
		s.peer.State.standbyWeight, s.weight = s.peer.State.standbyWeight+weight-s.weight, weight
	}
	h.announceStandbys(r)
}

// coverMembers ensures that a second node has the log after the loss of any one of
// members, in which nil stands for this node. It returns the least that such a node
// has now. A loss after which no node could become a buddy does not count.
func (h *Host) coverMembers(r *replica, members []*peer) int {
	coveredLength := math.MaxInt32
	// A session that lacks its second buddy is being copied there instead.
	if len(members) <= h.config.BuddyCount {
		return coveredLength
	}
	getRack := func(p *peer) string {
		if p == nil {
			return h.config.Self.Rack
		}
		return p.Member.Rack
	}
	for _, lost := range members {
		survivorCount := 0
		for _, p := range members {
			if getRack(p) != getRack(lost) {
				survivorCount++
			}
		}
		// Members that all share a rack survive only the loss of a node.
		isOnOneRack := survivorCount == 0
		if isOnOneRack {
			survivorCount = len(members) - 1
		}
		if survivorCount > 1 {
			coveredLength = min(coveredLength, r.sharedLength)
			continue
		}
		coveredLength = min(coveredLength, h.coverLoss(r, members, func(p *peer) bool {
			return (isOnOneRack || p.Member.Rack != getRack(lost)) && !slices.Contains(members, p)
		}))
	}
	return coveredLength
}

// coverLoss marks the standbys for one loss as needed, adding one if necessary, and
// returns how much of the log they have.
func (h *Host) coverLoss(r *replica, members []*peer, survives func(*peer) bool) int {
	o := r.owner
	var best *standby
	for _, s := range o.standbys {
		if survives(s.peer) && !s.peer.IsSuspected() && !s.peer.Load.Has(wire.LoadDraining) &&
			(best == nil || !h.isCurrent(r, best) && s.ackedLength > best.ackedLength) {
			best = s
		}
	}
	if best == nil {
		if candidate := h.selectStandby(r, members, survives); candidate != nil {
			best = &standby{peer: candidate}
			o.standbys = append(o.standbys, best)
		}
	}
	length := math.MaxInt32
	if best != nil {
		if best.isNeeded, length = true, best.ackedLength; h.isCurrent(r, best) {
			return length
		}
	}
	// Until best is current, a draining standby counts. A suspected one stays too: it
	// may return, or this node may be the one that is cut off.
	for _, s := range o.standbys {
		switch {
		case !survives(s.peer):
		case s.peer.IsSuspected():
			s.isNeeded = true
		case s.ackedLength > length:
			s.isNeeded, length = true, s.ackedLength
		}
	}
	return length
}

func (h *Host) isCurrent(r *replica, s *standby) bool {
	return r.owner.savedLength-s.ackedLength <= h.budget.tailSize
}

// selectStandby spreads the node's sessions evenly, because their standbys receive
// them after its loss. It returns nil if no node qualifies.
func (h *Host) selectStandby(r *replica, members []*peer, survives func(*peer) bool) *peer {
	return h.findCheapestCandidate(forcedSearch.maxPenalty, func(p *peer) float64 {
		if !survives(p) || h.getRunTime() < p.State.refusesStandbyUntil {
			return math.Inf(1)
		}
		cost := (float64(p.State.standbyWeight) + h.random.Float64()*float64(r.usage.blocks)/2) / float64(backlogWeight*h.totals.owned.blocks+1)
		if p.Load.FreeBlocks < r.usage.blocks {
			cost += penaltyFull
		}
		if slices.ContainsFunc(members, func(member *peer) bool { return member != nil && member.Member.Rack == p.Member.Rack }) ||
			p.Member.Rack == h.config.Self.Rack {
			cost += penaltySharedRack
		}
		if !p.IsReachable() || p.IsQuarantined() {
			cost += penaltyUnreliable
		}
		return cost
	})
}

// admitWholeLog reports whether a failover may send r's whole log, which lets it select
// the buddy that repairs soonest, such as a restarted node. All survivors may select
// the same one, so each uses only a small part of the room.
func (h *Host) admitWholeLog(r *replica) bool {
	b := &h.budget
	isAdmitted := b.wholeLogs.GetTotal(h.now)+len(r.log.data) <= b.maxExposedBytes/8
	if isAdmitted {
		b.wholeLogs.Add(h.now, len(r.log.data))
	}
	return isAdmitted
}

// selectStandbyAsBuddy returns the best of the standbys that have most of the log, or nil.
func (h *Host) selectStandbyAsBuddy(r *replica, search *buddySearch) *peer {
	var best *peer
	bestCost := math.Inf(1)
	for _, known := range r.standbys {
		p, excess := h.links.GetPeer(known.ID), r.log.generatedLength-int(known.Length)-2*h.budget.tailSize
		if excess > int(known.Length) || !h.isCandidate(p) || !h.acceptsBuddy(r, search, p) {
			continue
		}
		cost := h.getBuddyCost(r, search, p)
		if excess > 0 {
			cost += forcedSearch.maxPenalty
		}
		if cost < bestCost {
			best, bestCost = p, cost
		}
	}
	return best
}
