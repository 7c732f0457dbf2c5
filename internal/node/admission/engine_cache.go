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
func (l *Ledger) findCacheShortage(claim *Claim) Resource {
	cache, owned := l.capacity.EngineCache, l.totals.Owned
	if cache.Blocks == 0 || claim.Priority >= wire.AdmissionRepair {
		return ""
	}
	inherited := l.findLargestTakeover()
	if claim.After.Role == wire.RoleBuddy {
		inherited = l.domains[claim.After.Peers[0].Domain].BuddyCount
		if inherited.Streams > 1 && inherited.TurnBlocks > cache.RestoreBlocks {
			return ResourceRestore
		}
	}
	if owned.Streams+inherited.Streams > 1 && owned.TurnBlocks+inherited.TurnBlocks > cache.Blocks {
		return ResourceEngineCache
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
