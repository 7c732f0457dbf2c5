package admission

import (
	"cmp"
	"maps"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Capacity.MemoryShare presumes that every node is within its limit, and that its sessions are spread
// over its partners. After drains and failovers neither holds, and the emptier nodes must keep more free.

// PartnerMemory is what a partner has last reported.
type PartnerMemory struct {
	Domain                     Domain
	ReservedBytes, MemoryBytes int64
}

func (p PartnerMemory) getFill() float64 { return float64(p.ReservedBytes) / float64(p.MemoryBytes) }

// getMaxFill returns the fraction of any node's memory that admitted turns may reserve.
func (l *Ledger) getMaxFill() float64 { return l.capacity.MemoryShare * repairMemoryShare }

// HasSpaceBelowLimit reports whether member, which has reported load, would admit blockCount further blocks.
func (l *Ledger) HasSpaceBelowLimit(member *wire.Member, load *wire.Load, blockCount int) bool {
	return load.ReservedBlocks == 0 || float64(load.ReservedBlocks+blockCount)*float64(l.capacity.BlockSize) <= l.getMaxFill()*float64(member.MemoryBytes)
}

// canPartnersRepair reports whether the partners' present reservations leave enough memory to replace
// the node's copies after any single failure. Those include a new turn of blockCount blocks.
func (l *Ledger) canPartnersRepair(blockCount int) bool {
	partners, hasFullPartner := l.capacity.ListPartners(), false
	var partnerBytes, freeBytes float64
	freeBytesByDomain := map[Domain]float64{}
	for _, partner := range partners {
		memoryBytes := float64(partner.MemoryBytes)
		unusedBytes := memoryBytes * max(repairMemoryShare-partner.getFill(), 0)
		partnerBytes += memoryBytes
		freeBytes += unusedBytes
		freeBytesByDomain[partner.Domain] += unusedBytes
		newSessionBytes := memoryBytes * l.getMaxFill() * (1 - turnReserveShare)
		hasFullPartner = hasFullPartner || float64(partner.ReservedBytes)+float64(blockCount*l.capacity.BlockSize) > newSessionBytes
	}
	if !hasFullPartner {
		return true
	}
	// The nodes of the own rack are no partners. They count as being like this one, unless they are known to be fuller.
	ownBytes, committedBytes := float64(l.capacity.MemoryBytes), float64(l.getCommittedBytes())
	ownFill, fullerBytes := committedBytes/ownBytes, 0.0
	for _, node := range l.capacity.ListOwnRack() {
		if node.getFill() > ownFill {
			partners = append(partners, node)
			fullerBytes += float64(node.MemoryBytes)
			freeBytes += float64(node.MemoryBytes) * max(repairMemoryShare-node.getFill(), 0)
		}
	}
	rackBytes := max(ownBytes+fullerBytes, partnerBytes*(1-l.capacity.SurvivorShare)/l.capacity.SurvivorShare)
	if committedBytes > ownBytes*computeFillLevel(partners, partnerBytes+rackBytes, l.getMaxFill()) {
		return false
	}
	if l.capacity.FindLargestPeerTurn == nil || len(freeBytesByDomain) < 2 {
		return true // every survivor, or one rack, must hold every session, which the level ensures
	}
	// New sessions collect on the partners that are not full, so all may be shared with one domain.
	// The node's own free memory cannot take their second copies.
	freeBytes += (rackBytes - ownBytes - fullerBytes) * (repairMemoryShare - ownFill)
	return committedBytes <= freeBytes-slices.Max(slices.Collect(maps.Values(freeBytesByDomain)))
}

// IsOverfull reports whether the node has reserved more than admitted turns may, as after a drain or failover.
func (l *Ledger) IsOverfull() bool { return l.getCommittedBytes() > l.GetMemoryLimit() }

// canPeerSetRepair reports whether the node leaves free its part of the reserve that overfull partners and
// fallbacks lack. It is true if none is overfull.
func (l *Ledger) canPeerSetRepair() bool {
	if l.capacity.ListPeerSet == nil {
		return true
	}
	nodes, ownBytes := l.capacity.ListPeerSet(), float64(l.capacity.MemoryBytes)
	totalBytes := ownBytes
	for _, node := range nodes {
		totalBytes += float64(node.MemoryBytes)
	}
	level := computeFillLevel(nodes, totalBytes, l.getMaxFill())
	return level >= l.getMaxFill() || float64(l.getCommittedBytes()) <= ownBytes*level
}

// computeFillLevel returns the fraction up to which the emptier nodes may fill, so that the mean of
// all totalBytes is meanFill. It sorts partners.
func computeFillLevel(partners []PartnerMemory, totalBytes, meanFill float64) float64 {
	slices.SortFunc(partners, func(a, b PartnerMemory) int { return cmp.Compare(b.getFill(), a.getFill()) })
	level, allowedBytes := meanFill, meanFill*totalBytes
	for _, partner := range partners {
		if partner.getFill() <= level {
			break
		}
		allowedBytes -= float64(partner.ReservedBytes)
		totalBytes -= float64(partner.MemoryBytes)
		level = allowedBytes / totalBytes
	}
	return level
}
