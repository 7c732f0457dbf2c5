package admission

import (
	"math"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Resource names what a refused request has exhausted.
type Resource string

// The resources.
const (
	ResourceSlots  Resource = "slots"
	ResourceMemory Resource = "memory"
	ResourceLink   Resource = "link"
	// ResourceEngineCache is EngineCache.Blocks, and ResourceRestore EngineCache.RestoreBlocks.
	ResourceEngineCache Resource = "engine_cache"
	ResourceRestore     Resource = "restore"
)

const (
	// turnReserveShare is the part of each resource that new sessions leave to the
	// next turns of idle ones.
	turnReserveShare = 1.0 / 32
	// newLogShare is the part of the memory that new sessions may fill with logs. Logs cannot
	// be evicted, a rack's loss can double a node's, and each next turn needs its blocks too.
	newLogShare = 0.5
	// repairMemoryShare is the part of the survivors' memory that repair can fill,
	// given that sessions are not divisible.
	repairMemoryShare = 0.95
)

// Capacity is what a node has.
type Capacity struct {
	Slots       int
	MemoryBytes int64
	BlockSize   int
	BuddyCount  int
	// LinkStreams is the number of streams that one direction of the link budget carries.
	LinkStreams int
	EngineCache EngineCache
	// SurvivorShare is the fraction of the nodes that remains after the largest single failure.
	SurvivorShare float64
	// MemoryShare is the fraction of MemoryBytes up to which the survivors of that failure can replace every lost copy.
	MemoryShare float64
	// MaxContextTokens is the lowest limit among the nodes that may have to continue a turn, or 0.
	MaxContextTokens int
	// FindLargestPeerTurn returns the highest wire.Load.LargestTurnBlocks of the peers. It is nil if
	// every survivor of a failure must hold every session, so that their sizes do not matter.
	FindLargestPeerTurn func() int
	// CountPinnedBlocks returns the number of distinct blocks of the running turns. All
	// other blocks can be evicted, and so never cause a refusal.
	CountPinnedBlocks func() int
	// CountRepeatedBlocks returns the further copies of those blocks that the node's sessions need
	// once repairs and moves have put them on different nodes.
	CountRepeatedBlocks func() int
	// ListPartners returns a new slice of the usable partners that tell their memory.
	ListPartners func() []PartnerMemory
	// ListOwnRack returns the other nodes of the node's rack whose memory is known. It is called only if there are partners.
	ListOwnRack func() []PartnerMemory
	// ListPeerSet returns a new slice of the partners and fallbacks whose memory is known. It is nil if
	// all nodes of the other racks are partners.
	ListPeerSet func() []PartnerMemory
}

// SetCapacity follows a change of the membership.
func (l *Ledger) SetCapacity(capacity Capacity) { l.capacity = capacity }

// limits are the totals that a node may reach at one priority.
type limits struct {
	// slots and sentStreams bound the owned and inheritable running turns, and
	// receivedStreams the backed ones.
	slots, sentStreams, receivedStreams int
	memoryBytes                         int64
}

func (l *Ledger) getLimits(priority wire.AdmissionPriority) limits {
	c := &l.capacity
	memoryBytes := int64(float64(c.MemoryBytes) * c.MemoryShare * repairMemoryShare)
	if priority == wire.AdmissionRepair {
		memoryBytes = c.MemoryBytes
	}
	if priority == wire.AdmissionSecondBuddy {
		// A session needs one new copy to survive the loss of two, so half of the reserve suffices for all such.
		memoryBytes = int64(float64(c.MemoryBytes) * (1 + c.MemoryShare) / 2 * repairMemoryShare)
	}
	if priority >= wire.AdmissionRepair {
		return limits{math.MaxInt32, math.MaxInt32, math.MaxInt32, memoryBytes}
	}
	result := limits{
		slots:           c.Slots,
		sentStreams:     c.LinkStreams / c.BuddyCount,
		receivedStreams: int(math.Ceil(float64(c.LinkStreams) * c.SurvivorShare)),
		memoryBytes:     memoryBytes,
	}
	if priority == wire.AdmissionNew && l.idleCount > 0 {
		for _, limit := range [...]*int{&result.slots, &result.sentStreams, &result.receivedStreams} {
			*limit -= min(int(math.Ceil(float64(*limit-1)*turnReserveShare)), l.idleCount)
		}
		result.memoryBytes -= int64(float64(result.memoryBytes) * turnReserveShare)
	}
	return result
}

// GetStreamLimit returns the number of turns that the node can generate at the token rate.
func (l *Ledger) GetStreamLimit() int {
	return min(l.capacity.Slots, l.capacity.LinkStreams/l.capacity.BuddyCount)
}

// GetMemoryLimit returns the most memory that admitted turns may reserve.
func (l *Ledger) GetMemoryLimit() int64 { return l.getLimits(wire.AdmissionTurn).memoryBytes }

// IsMemoryExhausted reports whether the node refuses some claims for lack of memory.
func (l *Ledger) IsMemoryExhausted() bool {
	return l.GetReservedBytes() > l.getLimits(wire.AdmissionNew).memoryBytes
}

// IsMemoryExceeded reports whether the running turns will outgrow the memory within their reserved tokens.
func (l *Ledger) IsMemoryExceeded() bool { return l.GetReservedBytes() > l.capacity.MemoryBytes }

// GetContextLimit returns Capacity.MaxContextTokens.
func (l *Ledger) GetContextLimit() int { return l.capacity.MaxContextTokens }

// GetReservedBytes returns the memory that cannot be evicted or is promised to running turns.
func (l *Ledger) GetReservedBytes() int64 {
	return int64(l.capacity.CountPinnedBlocks())*int64(l.capacity.BlockSize) + l.logBytes - l.spareLogBytes + l.growthBytes + l.duplicateBytes
}

// getCommittedBytes returns what counts against the limit of admitted turns.
func (l *Ledger) getCommittedBytes() int64 { return l.GetReservedBytes() + l.getRepeatedBytes() }

func (l *Ledger) getRepeatedBytes() int64 {
	return int64(l.capacity.CountRepeatedBlocks()) * int64(l.capacity.BlockSize)
}

// CountFreeSlots returns the number of further turns that the node would accept as owner
// at priority. It is negative if the node lacks its takeover reserve.
func (l *Ledger) CountFreeSlots(priority wire.AdmissionPriority) int {
	limit := l.getLimits(priority)
	return min(limit.slots, limit.sentStreams) - l.totals.Owned.Streams - l.inheritable
}

// FindSlotShortage returns the resource that one more owned turn would exhaust, or "", if
// reservedCount others are about to start.
func (l *Ledger) FindSlotShortage(priority wire.AdmissionPriority, reservedCount int) Resource {
	limit, afterTakeover := l.getLimits(priority), l.totals.Owned.Streams+l.inheritable+reservedCount+1
	switch {
	case afterTakeover > limit.slots:
		return ResourceSlots
	case afterTakeover > limit.sentStreams:
		return ResourceLink
	}
	return ""
}

// Claim is a change of one session that the Ledger already includes.
type Claim struct {
	Priority      wire.AdmissionPriority
	Before, After Usage
	// ReservedBefore is the result of GetReservedBytes before the change.
	ReservedBefore int64
}

// FindShortage returns the resource that claim exhausts, or "". The caller then reverts it.
func (l *Ledger) FindShortage(claim *Claim) Resource {
	limit, before, after := l.getLimits(claim.Priority), &claim.Before, &claim.After
	isBacked := after.Role == wire.RoleBuddy
	hasMoved := after.Role != before.Role || (isBacked && after.Peers[0].Domain != before.Peers[0].Domain)
	if after.Streams > 0 && (before.Streams == 0 || hasMoved) {
		inherited := l.inheritable
		if isBacked {
			inherited = l.domains[after.Peers[0].Domain].BuddyCount.Streams
		}
		afterTakeover := l.totals.Owned.Streams + inherited
		if afterTakeover > limit.slots {
			return ResourceSlots
		}
		if afterTakeover > limit.sentStreams || (isBacked && l.totals.BuddyCount.Streams > limit.receivedStreams) {
			return ResourceLink
		}
		if shortage := l.findCacheShortage(claim); shortage != "" {
			return shortage
		}
	}
	isNewTurn := after.Role == wire.RoleOwner && after.Streams > before.Streams && claim.Priority < wire.AdmissionRepair
	if isNewTurn || claim.Priority == wire.AdmissionNew { // A move only makes the copies that were reserved here.
		limit.memoryBytes -= l.getRepeatedBytes()
	}
	if l.GetReservedBytes() > max(claim.ReservedBefore, limit.memoryBytes) {
		return ResourceMemory
	}
	if isNewTurn && l.GetReservedBytes() > claim.ReservedBefore && (!l.canPartnersRepair(l.CountTurnBlocks(after)) || !l.canPeerSetRepair()) {
		return ResourceMemory
	}
	if l.GetReservedBytes() > claim.ReservedBefore && !l.canRepairOtherTurns(claim) {
		return ResourceMemory
	}
	addsLog := claim.Priority == wire.AdmissionNew && l.GetReservedBytes() > claim.ReservedBefore
	if addsLog && float64(l.logBytes-l.spareLogBytes) > newLogShare*float64(l.getLimits(claim.Priority).memoryBytes) {
		return ResourceMemory
	}
	return ""
}

// DescribeLoad returns the capacity fields of the node's wire.Load, for a node in domain
// or, with the zero Domain, for a gateway.
func (l *Ledger) DescribeLoad(domain Domain) wire.Load {
	load := wire.Load{
		Generating: l.totals.Owned.Streams, BuddyCount: l.totals.BuddyCount.Streams,
		FreeBlocks: min(int((l.capacity.MemoryBytes-l.GetReservedBytes())/int64(l.capacity.BlockSize)), l.countFreeCacheBlocks(domain)),
	}
	if domain == (Domain{}) {
		load.FreeSlots = l.CountFreeSlots(wire.AdmissionNew)
		return load
	}
	limit, shared := l.getLimits(wire.AdmissionNew), l.domains[domain]
	load.FreeSlots = min(min(limit.slots, limit.sentStreams)-load.Generating-shared.BuddyCount.Streams, limit.receivedStreams-load.BuddyCount)
	load.SharedBlocks = shared.CountSharedBlocks()
	unusedSlots := l.GetStreamLimit() - load.Generating
	if shared.BuddyCount.Streams > unusedSlots || l.GetReservedBytes() > l.GetMemoryLimit() {
		load.Flags |= wire.LoadOvercommitted
	}
	if l.inheritable >= unusedSlots || l.getCommittedBytes() >= limit.memoryBytes {
		load.Flags |= wire.LoadFull
	}
	if l.IsMemoryExceeded() {
		load.Flags |= wire.LoadMemoryExceeded
	}
	return load
}
