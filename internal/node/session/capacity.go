package session

import (
	"maps"
	"math"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The resources that a refusal names.
const (
	shortageSlots    Cause = "slots"
	shortageMemory   Cause = "memory"
	shortageLink     Cause = "link"
	shortageBuddy    Cause = "buddy"
	shortageDraining Cause = "draining"
)

const (
	// turnReserveShare is the part of each resource that new sessions leave to the
	// next turns of idle ones.
	turnReserveShare = 1.0 / 32
	// repairMemoryShare is the part of the survivors' memory that repair can fill,
	// given that sessions are not divisible.
	repairMemoryShare = 0.95
)

// failureDomain is a set of owners that can fail together while this node
// survives: another rack, or a single node of its own rack.
type failureDomain struct {
	rack string
	node wire.MemberID
}

// domainTotals sums the sessions that the node shares with one failureDomain.
type domainTotals struct {
	// After the domain's loss the node would generate backedStreams more turns, and
	// have to send sharedBlocks to new buddies.
	backedStreams, sharedBlocks int
}

// share is a number of blocks and of running turns.
type share struct{ blocks, streams int }

func (s *share) add(other share, sign int) {
	s.blocks += sign * other.blocks
	s.streams += sign * other.streams
}

// usage is one replica's claim on the node.
type usage struct {
	share
	isRetained bool
	isOwned    bool
	// peers are the followers of an owned session, or else its owner, and domains
	// are theirs.
	peers   [3]*peer
	domains [3]*domainTotals
}

// getOwnerDomain returns nil unless another node is the owner.
func (u *usage) getOwnerDomain() *domainTotals {
	if u.isOwned {
		return nil
	}
	return u.domains[0]
}

// totals sums the usage of all replicas.
type totals struct {
	owned, backed  share
	idleCount      int
	retainedBlocks int
	heldBlocks     int
	domains        map[failureDomain]*domainTotals
	// inheritable is the largest backedStreams.
	inheritable int
}

// countBlocks returns the blocks to reserve for a context of tokenCount tokens.
// Even the smallest session takes one, which bounds the number of sessions.
func (h *Host) countBlocks(tokenCount int) int {
	return max(tokenCount/h.config.Engine.TokensPerBlock, 1)
}

func (h *Host) getMemoryBlocks() int {
	return int(h.config.MemoryBytes / int64(h.config.Engine.BlockSize))
}

func (h *Host) getFreeBlocks() int {
	return h.getMemoryBlocks() - h.totals.owned.blocks - h.totals.backed.blocks
}

func (h *Host) getDomain(p *peer) *domainTotals {
	if p.State.domain == nil {
		key := failureDomain{rack: p.Member.Rack}
		if key.rack == h.config.Self.Rack {
			key = failureDomain{node: p.ID}
		}
		if h.totals.domains[key] == nil {
			h.totals.domains[key] = &domainTotals{}
		}
		p.State.domain = h.totals.domains[key]
	}
	return p.State.domain
}

// resetDomains forgets the unused domains, and which one each peer is in.
func (h *Host) resetDomains() {
	maps.DeleteFunc(h.totals.domains, func(_ failureDomain, domain *domainTotals) bool { return domain.sharedBlocks == 0 })
	for _, p := range h.links.ListPeers() {
		p.State.domain = nil
	}
}

func (h *Host) computeUsage(r *replica) usage {
	if r.isRetained() {
		return usage{share: share{blocks: len(r.blocks)}, isRetained: true}
	}
	var u usage
	raiseClaim := func(blockCount int, isRunning bool) {
		if u.blocks = max(u.blocks, blockCount); isRunning {
			u.streams = 1
		}
	}
	record := &r.record
	for _, p := range r.proposals {
		raiseClaim(h.countBlocks(p.log.getFinalTokenCount()), p.log.isRunning())
		record = &p.next
	}
	if r.log != nil {
		raiseClaim(h.countBlocks(r.log.getFinalTokenCount()), r.log.isRunning())
	}
	// An owner keeps its claim until its handover has succeeded.
	if r.change != nil && r.change.next.Owner == h.self {
		record = &r.change.next
	}
	if r.following != nil && r.following.reservation.blockCount > 0 {
		raiseClaim(r.following.reservation.blockCount, true)
	}
	if r.owner != nil && r.owner.admission != nil {
		raiseClaim(int(r.owner.admission.reserve.BlockCount), true)
	}
	setPeer := func(index int, id wire.MemberID) {
		u.peers[index] = h.links.GetPeer(id)
		u.domains[index] = h.getDomain(u.peers[index])
	}
	if u.isOwned = record.Owner == h.self || record.Owner == 0; !u.isOwned {
		setPeer(0, record.Owner)
		return u
	}
	for index, buddy := range record.Buddies {
		setPeer(index, buddy)
	}
	if r.owner != nil && r.owner.move != nil && !record.HasMember(r.owner.move.target) {
		setPeer(len(record.Buddies), r.owner.move.target)
	}
	return u
}

func (t *totals) add(u *usage, sign int) {
	switch {
	case u.isRetained:
		t.retainedBlocks += sign * u.blocks
		return
	case u.blocks == 0:
		return
	case u.isOwned:
		t.owned.add(u.share, sign)
	default:
		t.backed.add(u.share, sign)
		u.domains[0].backedStreams += sign * u.streams
	}
	t.idleCount += sign * (1 - u.streams)
	for index, p := range u.peers {
		if p == nil {
			break
		}
		p.State.sharedBlocks += sign * u.blocks
		if u.domains[index].sharedBlocks += sign * u.blocks; u.isOwned {
			p.State.followedStreams += sign * u.streams
		} else {
			p.State.backedStreams += sign * u.streams
		}
	}
}

// updateUsage must follow every change that computeUsage depends on.
func (h *Host) updateUsage(r *replica) {
	updated, t := h.computeUsage(r), &h.totals
	if updated == r.usage {
		return
	}
	t.add(&r.usage, -1)
	t.add(&updated, 1)
	r.usage, t.inheritable = updated, 0
	for _, domain := range t.domains {
		t.inheritable = max(t.inheritable, domain.backedStreams)
	}
}

// limits are the totals that a node may reach at one priority.
type limits struct {
	// slots and sentStreams bound the owned and inheritable running turns, and
	// receivedStreams the backed ones.
	slots, sentStreams, receivedStreams int
	blocks                              int
}

func (h *Host) getLimits(priority wire.Priority) limits {
	if priority == wire.PriorityRepair {
		return limits{math.MaxInt32, math.MaxInt32, math.MaxInt32, h.getMemoryBlocks()}
	}
	survivorShare := h.neighborhood.survivorShare
	l := limits{
		slots:           h.config.MaxStreams,
		sentStreams:     h.budget.streamCount / h.config.BuddyCount,
		receivedStreams: int(math.Ceil(float64(h.budget.streamCount) * survivorShare)),
		blocks:          int(float64(h.getMemoryBlocks()) * survivorShare * repairMemoryShare),
	}
	if idleCount := h.totals.idleCount; priority == wire.PriorityNew && idleCount > 0 {
		getReserve := func(limit int) int { return int(math.Ceil(float64(limit-1) * turnReserveShare)) }
		for _, limit := range [...]*int{&l.slots, &l.sentStreams, &l.receivedStreams} {
			*limit -= min(getReserve(*limit), idleCount)
		}
		l.blocks -= getReserve(l.blocks)
	}
	return l
}

// getStreamLimit returns the number of turns that the node can generate at the token rate.
func (h *Host) getStreamLimit() int {
	return min(h.config.MaxStreams, h.budget.streamCount/h.config.BuddyCount)
}

// claimCapacity updates r's usage and returns the resource, if any, that its
// growth exhausts. The caller then reverts its change.
func (h *Host) claimCapacity(r *replica, priority wire.Priority) Cause {
	before, t := r.usage, &h.totals
	h.updateUsage(r)
	l := h.getLimits(priority)
	addsStream := r.usage.streams > 0 && (before.streams == 0 || r.usage.getOwnerDomain() != before.getOwnerDomain())
	afterTakeover := t.owned.streams + t.inheritable
	if domain := r.usage.getOwnerDomain(); domain != nil {
		afterTakeover = t.owned.streams + domain.backedStreams
	}
	switch {
	case priority == wire.PriorityNew && h.isDraining():
		return shortageDraining
	case addsStream && afterTakeover > l.slots:
		return shortageSlots
	case addsStream && (afterTakeover > l.sentStreams || !r.usage.isOwned && t.backed.streams > l.receivedStreams):
		return shortageLink
	case (r.usage.blocks > before.blocks || before.isRetained) && t.owned.blocks+t.backed.blocks > l.blocks:
		return shortageMemory
	}
	for _, other := range h.replicaList {
		if t.retainedBlocks <= max(h.getFreeBlocks(), 0) {
			break
		}
		if other.isRetained() && !other.removed {
			h.removeReplica(other)
		}
	}
	return ""
}

// getLoad describes the node to p.
func (h *Host) getLoad(p *peer) wire.Load {
	t, l := &h.totals, h.getLimits(wire.PriorityNew)
	load := wire.Load{Generating: t.owned.streams, Backed: t.backed.streams, FreeBlocks: h.getFreeBlocks(), MissingBlocks: h.transfers.missingBlocks}
	load.FreeSlots = min(l.slots, l.sentStreams) - t.owned.streams
	if p.Member.Kind == wire.KindNode {
		domain, spareSlots := h.getDomain(p), h.getStreamLimit()-t.owned.streams
		load.FreeSlots = min(load.FreeSlots-domain.backedStreams, l.receivedStreams-t.backed.streams)
		if load.SharedBlocks = domain.sharedBlocks; domain.backedStreams > spareSlots {
			load.Flags |= wire.LoadOvercommitted
		}
		if t.inheritable >= spareSlots {
			load.Flags |= wire.LoadFull
		}
	} else {
		load.FreeSlots -= t.inheritable
	}
	if h.registration != 0 && h.neighborhood.reachableCount >= h.config.BuddyCount {
		load.Flags |= wire.LoadReady
	}
	if h.isDraining() {
		load.Flags |= wire.LoadDraining
	}
	if h.isLeaving() {
		load.Flags |= wire.LoadLeaving
	}
	if h.updateCongestion(p) {
		load.Flags |= wire.LoadCongested
	}
	return load
}
