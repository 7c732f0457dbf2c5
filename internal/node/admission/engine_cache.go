package admission

import (
	"math"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// findCacheShortage returns the resource that the running turn of claim exhausts, or "". A turn
// that has a resource to itself is admitted, because no other node would serve it better.
func (l *Ledger) findCacheShortage(claim *Claim) wire.Resource {
	cacheBlocks, owned := l.capacity.CacheBlocks, l.totals.Owned
	if cacheBlocks == 0 || claim.Priority >= wire.AdmissionRepair {
		return ""
	}
	inherited := l.findLargestTakeover()
	if claim.After.Role == wire.RoleBuddy {
		inherited = l.domains[claim.After.Peers[0].Domain].BuddyCount
	}
	if owned.Streams+inherited.Streams > 1 && owned.TurnBlocks+inherited.TurnBlocks > cacheBlocks {
		return wire.ResourceEngineCache
	}
	return ""
}

// countFreeCacheBlocks returns the TurnBlocks that the node can add: as a buddy of the nodes in
// domain or, with the zero Domain, as an owner.
func (l *Ledger) countFreeCacheBlocks(domain Domain) int {
	if l.capacity.CacheBlocks == 0 {
		return math.MaxInt
	}
	unusedCount := l.capacity.CacheBlocks - l.totals.Owned.TurnBlocks
	if domain == (Domain{}) {
		return unusedCount - l.findLargestTakeover().TurnBlocks
	}
	return unusedCount - l.domains[domain].BuddyCount.TurnBlocks
}

// findLargestTakeover returns the backed sessions of the Domain with the most TurnBlocks.
func (l *Ledger) findLargestTakeover() (largest Share) {
	for _, totals := range l.domains {
		if totals.BuddyCount.TurnBlocks > largest.TurnBlocks {
			largest = totals.BuddyCount
		}
	}
	return largest
}

// EstimateHeadroom returns the number of further turns that the node would admit apart from memory, and the
// resource that limits it. It takes them to be as large as the present ones, and is negative only if the node lacks
// its takeover reserve of slots.
func (l *Ledger) EstimateHeadroom() (count int, resource wire.Resource) {
	count, resource = l.CountFreeSlots(wire.AdmissionTurn), l.GetStreamResource()
	if count < 0 { // A takeover would pause the turns of wire.TierFlex.
		count = min(l.GetTierView(wire.TierDefault).CountFreeSlots(wire.AdmissionTurn), 0)
	}
	if restoredCount := l.estimateRestoreHeadroom(); restoredCount < count {
		count, resource = restoredCount, wire.ResourceRestore
	}
	owned, backed := l.totals.Owned, l.totals.BuddyCount
	if l.capacity.CacheBlocks == 0 || owned.Streams+backed.Streams == 0 {
		return count, resource
	}
	turnBlocks := max((owned.TurnBlocks+backed.TurnBlocks)/(owned.Streams+backed.Streams), 1)
	if cachedCount := max(l.countFreeCacheBlocks(Domain{}), 0) / turnBlocks; cachedCount < count {
		count, resource = cachedCount, wire.ResourceEngineCache
	}
	return count, resource
}
