package admission

import (
	"math"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// EngineCache limits the running turns of an engine that copies their blocks into a cache of
// its own. The zero value is no limit.
type EngineCache struct {
	// Blocks is the size of the cache.
	Blocks int
	// RestoreBlocks is what the engine can import during the pause of one takeover.
	RestoreBlocks int
}

// findCacheShortage returns the resource that the running turn of claim exhausts, or "". A turn
// that has a resource to itself is admitted, because no other node would serve it better.
func (l *Ledger) findCacheShortage(claim *Claim) wire.Resource {
	cache, owned := l.capacity.EngineCache, l.totals.Owned
	if cache.Blocks == 0 || claim.Priority >= wire.AdmissionRepair {
		return ""
	}
	inherited := l.findLargestTakeover()
	if claim.After.Role == wire.RoleBuddy {
		inherited = l.domains[claim.After.Peers[0].Domain].BuddyCount
		if inherited.Streams > 1 && inherited.TurnBlocks > cache.RestoreBlocks {
			return wire.ResourceRestore
		}
	}
	if owned.Streams+inherited.Streams > 1 && owned.TurnBlocks+inherited.TurnBlocks > cache.Blocks {
		return wire.ResourceEngineCache
	}
	return ""
}

// countFreeCacheBlocks returns the TurnBlocks that the node can add: as a buddy of the nodes in
// domain or, with the zero Domain, as an owner.
func (l *Ledger) countFreeCacheBlocks(domain Domain) int {
	cache := l.capacity.EngineCache
	if cache.Blocks == 0 {
		return math.MaxInt
	}
	unusedCount := cache.Blocks - l.totals.Owned.TurnBlocks
	if domain == (Domain{}) {
		return unusedCount - l.findLargestTakeover().TurnBlocks
	}
	return min(unusedCount, cache.RestoreBlocks) - l.domains[domain].BuddyCount.TurnBlocks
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
	cache, owned, backed := l.capacity.EngineCache, l.totals.Owned, l.totals.BuddyCount
	if cache.Blocks == 0 || owned.Streams+backed.Streams == 0 {
		return count, resource
	}
	turnBlocks := max((owned.TurnBlocks+backed.TurnBlocks)/(owned.Streams+backed.Streams), 1)
	if cachedCount := max(l.countFreeCacheBlocks(Domain{}), 0) / turnBlocks; cachedCount < count {
		count, resource = cachedCount, wire.ResourceEngineCache
	}
	// Each turn needs a buddy, so the nodes together admit as many as they can back.
	backedLimit := l.capacity.DomainCount * max(cache.RestoreBlocks/turnBlocks, 1)
	if restoredCount := max(backedLimit-backed.Streams, 0) / l.capacity.BuddyCount; restoredCount < count {
		count, resource = restoredCount, wire.ResourceRestore
	}
	return count, resource
}
