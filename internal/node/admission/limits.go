package admission

import (
	"cmp"
	"math"

	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// turnReserveShare is the part of each resource that new sessions leave to the next turns of idle ones.
const turnReserveShare = 1.0 / 32

// Capacity is what a node has.
type Capacity struct {
	Slots       int
	MemoryBytes int64
	BlockSize   int
	BuddyCount  int
	// LinkStreams is the number of streams that one direction of the link budget carries.
	LinkStreams int
	// CacheBlocks is the size of the cache into which the engine copies the blocks of running turns, or 0 for no limit.
	CacheBlocks int
	// Restore limits the backed turns, at the rates that GetRates returns for the length of a context.
	Restore  restorelimit.Limit
	GetRates func(contextTokens int) restorelimit.Rates
	// SurvivorShare is the fraction of the nodes that remains after the largest single failure.
	SurvivorShare float64
	// MemoryShare is the fraction of MemoryBytes up to which the survivors of that failure can replace every lost copy.
	MemoryShare float64
	// DomainCount is the number of failure domains among the partners.
	DomainCount int
	// MaxContextTokens is the lowest limit among the nodes that may have to continue a turn, or 0.
	MaxContextTokens int
	// CountPinnedBlocks returns the number of distinct blocks of the running turns. All
	// other blocks can be evicted, and so never cause a refusal.
	CountPinnedBlocks func() int
	// CountRepeatedBlocks returns the further copies of those blocks that the node's sessions need
	// once repairs and moves have put them on different nodes.
	CountRepeatedBlocks func() int
}

// SetCapacity follows a change of the membership.
func (l *Ledger) SetCapacity(capacity Capacity) { l.capacity = capacity }

// SetQueueMoving records whether turns wait in a gateway's queue, and have recently got the slots of ended ones.
func (l *Ledger) SetQueueMoving(isMoving bool) { l.isQueueMoving = isMoving }

// limits are the totals that a node may reach at one priority.
type limits struct {
	// slots and sentStreams bound the owned and inheritable running turns, and
	// receivedStreams the backed ones.
	slots, sentStreams, receivedStreams int
	memoryBytes                         int64
}

func (l *Ledger) getLimits(priority wire.AdmissionPriority) limits {
	c := &l.capacity
	if priority >= wire.AdmissionRepair {
		return limits{math.MaxInt32, math.MaxInt32, math.MaxInt32, c.MemoryBytes}
	}
	result := limits{
		slots:           c.Slots,
		sentStreams:     l.countSentStreams(),
		receivedStreams: int(math.Ceil(float64(c.LinkStreams)*c.SurvivorShare)) + l.totals.BuddyCount.LogOnlyStreams,
		memoryBytes:     l.getTurnMemory(c.MemoryBytes),
	}
	if priority == wire.AdmissionNew && l.idleCount > 0 {
		round := math.Ceil
		if l.isQueueMoving { // One slot of a small node is a large share, and the queue puts next turns first.
			round = math.Trunc
		}
		for _, limit := range [...]*int{&result.slots, &result.sentStreams, &result.receivedStreams} {
			*limit -= min(int(round(float64(*limit-1)*turnReserveShare)), l.idleCount)
		}
		result.memoryBytes -= int64(float64(result.memoryBytes) * turnReserveShare)
	}
	return result
}

// GetStreamLimit returns the number of turns that the node can generate at the token rate.
func (l *Ledger) GetStreamLimit() int {
	return min(l.capacity.Slots, l.countSentStreams())
}

// countSentStreams returns the owned and inheritable turns that the link carries. Those without blocks take none of it.
func (l *Ledger) countSentStreams() int {
	return l.capacity.LinkStreams/l.capacity.BuddyCount + l.totals.Owned.LogOnlyStreams + l.inheritableLogOnly
}

// GetStreamResource returns the resource from which GetStreamLimit follows.
func (l *Ledger) GetStreamResource() wire.Resource {
	if l.GetStreamLimit() < l.capacity.Slots {
		return wire.ResourceLink
	}
	return wire.ResourceSlots
}

// GetContextLimit returns Capacity.MaxContextTokens.
func (l *Ledger) GetContextLimit() int { return l.capacity.MaxContextTokens }

// CountFreeSlots returns the number of further turns that the node would accept as owner
// at priority. It is negative if the node lacks its takeover reserve.
func (l *Ledger) CountFreeSlots(priority wire.AdmissionPriority) int {
	limit := l.getLimits(priority)
	return min(limit.slots, limit.sentStreams) - l.totals.Owned.Streams - l.inheritable
}

// FindSlotShortage returns the resource that one more owned turn would exhaust, or "", if
// reservedCount others are about to start.
func (l *Ledger) FindSlotShortage(priority wire.AdmissionPriority, reservedCount int) wire.Resource {
	return l.findStreamShortage(priority, l.inheritable+reservedCount+1, 0)
}

// FindBuddyShortage returns the resource that addedCount further turns of an owner in domain would exhaust, or "".
func (l *Ledger) FindBuddyShortage(priority wire.AdmissionPriority, domain Domain, addedCount int) wire.Resource {
	return l.findStreamShortage(priority, l.domains[domain].BuddyCount.Streams+addedCount, l.totals.BuddyCount.Streams+addedCount)
}

// findStreamShortage checks the owned turns with addedCount more, and receivedCount turns of other owners.
func (l *Ledger) findStreamShortage(priority wire.AdmissionPriority, addedCount, receivedCount int) wire.Resource {
	limit, afterTakeover := l.getLimits(priority), l.totals.Owned.Streams+addedCount
	switch {
	case afterTakeover > limit.slots:
		return wire.ResourceSlots
	case afterTakeover > limit.sentStreams || receivedCount > max(limit.receivedStreams, 0):
		return wire.ResourceLink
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
func (l *Ledger) FindShortage(claim *Claim) wire.Resource {
	limit, before, after := l.getLimits(claim.Priority), &claim.Before, &claim.After
	isBacked := after.Role == wire.RoleBuddy
	hasMoved := after.Role != before.Role || (isBacked && after.Peers[0].Domain != before.Peers[0].Domain)
	if after.Streams > 0 && (before.Streams == 0 || hasMoved || before.IsFlex != after.IsFlex) {
		view := l.GetTierView(after.getTier())
		shortage := view.findStreamShortage(claim.Priority, view.inheritable, 0)
		if isBacked {
			shortage = view.FindBuddyShortage(claim.Priority, after.Peers[0].Domain, 0)
		}
		if shortage = cmp.Or(shortage, l.findRestoreShortage(claim), view.findCacheShortage(claim)); shortage != "" {
			return shortage
		}
		if claim.Priority < wire.AdmissionRepair && l.lacksRebuildMemory() {
			return wire.ResourceMemory
		}
	}
	if l.GetReservedBytes() <= claim.ReservedBefore {
		return ""
	}
	isNewTurn := after.Role == wire.RoleOwner && after.Streams > before.Streams && claim.Priority < wire.AdmissionRepair
	if isNewTurn || claim.Priority == wire.AdmissionNew { // A move only makes the copies that were reserved here.
		limit.memoryBytes -= l.getRepeatedBytes()
	}
	if share := claim.getShare(l.totals.Owned.Streams + l.totals.BuddyCount.Streams - 1); l.getCommittedBytes() > int64(share*float64(limit.memoryBytes)) {
		return wire.ResourceMemory
	}
	if claim.Priority == wire.AdmissionNew && l.GetKeptLogBytes() > l.getNewLogLimit() {
		return wire.ResourceLogMemory
	}
	return ""
}

// DescribeLoad returns the capacity fields of the node's wire.Load, for a node in domain
// or, with the zero Domain, for a gateway.
func (l *Ledger) DescribeLoad(domain Domain) wire.Load {
	load := wire.Load{
		Generating: l.totals.Owned.Streams, BuddyCount: l.totals.BuddyCount.Streams,
		FreeBlocks: min(int((l.capacity.MemoryBytes-l.getCommittedBytes())/int64(l.capacity.BlockSize)), l.countFreeCacheBlocks(domain), l.countRestorableBlocks(domain)),
	}
	if domain == (Domain{}) {
		load.FreeSlots, load.FlexSlots = l.CountFreeSlots(wire.AdmissionNew), l.totals.Owned.flex.streams+l.inheritableFlex
		return load
	}
	limit, shared := l.getLimits(wire.AdmissionNew), l.domains[domain]
	load.FreeSlots = min(min(limit.slots, limit.sentStreams)-load.Generating-shared.BuddyCount.Streams, limit.receivedStreams-load.BuddyCount)
	load.FlexSlots = l.totals.Owned.flex.streams + shared.BuddyCount.flex.streams
	load.SharedBlocks = shared.CountSharedBlocks()
	if float64(l.getCommittedBytes()) > (1-repairMemoryShare)*float64(l.capacity.MemoryBytes) {
		load.ReservedBlocks = int(l.getCommittedBytes() / int64(l.capacity.BlockSize))
	}
	unusedSlots := l.GetStreamLimit() - load.Generating
	if shared.BuddyCount.Streams > unusedSlots || l.getCommittedBytes() > l.GetMemoryLimit() || l.exceedsRebuildMemory(shared.BuddyCount) {
		load.Flags |= wire.LoadOvercommitted
	}
	if l.inheritable >= unusedSlots || l.getCommittedBytes()+l.getRepeatedBytes() >= limit.memoryBytes {
		load.Flags |= wire.LoadFull
	}
	if l.IsMemoryExceeded() {
		load.Flags |= wire.LoadMemoryExceeded
	}
	return load
}
