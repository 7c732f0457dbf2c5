package admission

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// A copy is not divisible, so repair can leave almost one copy's size unused on each survivor.
// repairMemoryShare covers that for small copies. This file covers it for the others, the large turns.

// CountTurnBlocks returns the size of one copy of the running turn of usage, with its log, or 0.
func (l *Ledger) CountTurnBlocks(usage *Usage) int {
	if usage.TurnBlocks == 0 {
		return 0
	}
	return usage.TurnBlocks + int(usage.LogBytes/int64(l.capacity.BlockSize))
}

// sizeCounts is a multiset of sizes. The zero value is empty.
type sizeCounts struct {
	countsBySize map[int]int
	largest      int
}

func (s *sizeCounts) addSize(size, sign int) {
	if s.countsBySize == nil {
		s.countsBySize = map[int]int{}
	}
	if sign < 0 {
		s.largest = s.findLargestWithout(size)
	} else {
		s.largest = max(s.largest, size)
	}
	s.countsBySize[size] += sign
	if s.countsBySize[size] == 0 {
		delete(s.countsBySize, size)
	}
}

// findLargestWithout returns the largest element after the removal of one with size, or 0.
func (s *sizeCounts) findLargestWithout(size int) (largest int) {
	if size < s.largest || s.countsBySize[size] > 1 {
		return s.largest
	}
	for other := range s.countsBySize {
		if other != size {
			largest = max(largest, other)
		}
	}
	return largest
}

// DescribeMemory sets the fields of load from which other nodes admit large turns. It omits a turn
// that is still being admitted, which its own buddy would take for a second one. Reservations
// that together are no large turn, here or for a receiver with peerBytes of memory, are not worth sending.
func (l *Ledger) DescribeMemory(load *wire.Load, peerBytes int64) {
	if reservedCount := int(l.getCommittedBytes() / int64(l.capacity.BlockSize)); l.IsLargeTurn(reservedCount, min(peerBytes, l.capacity.MemoryBytes)) {
		load.ReservedBlocks, load.LargestTurnBlocks = reservedCount, l.admittedTurns.largest
	}
}

// IsLargeTurn reports whether a copy of blockCount blocks exceeds what repairMemoryShare leaves of memoryBytes.
func (l *Ledger) IsLargeTurn(blockCount int, memoryBytes int64) bool {
	return float64(blockCount)*float64(l.capacity.BlockSize) > (1-repairMemoryShare)*float64(memoryBytes)
}

// CanRepairTurn reports whether a node that has reserved reservedBytes of its memoryBytes could take
// a copy of blockCount blocks after a failure, besides its share of the other copies.
func (l *Ledger) CanRepairTurn(blockCount int, reservedBytes, memoryBytes int64) bool {
	remainingBytes := memoryBytes - int64(blockCount)*int64(l.capacity.BlockSize)
	return l.capacity.FindLargestPeerTurn == nil || !l.IsLargeTurn(blockCount, memoryBytes) || float64(reservedBytes) <= l.capacity.MemoryShare*float64(remainingBytes)
}

// canRepairOtherTurns applies CanRepairTurn to the largest turn of the node and its peers, except that of claim.
func (l *Ledger) canRepairOtherTurns(claim *Claim) bool {
	if l.capacity.FindLargestPeerTurn == nil || claim.Priority >= wire.AdmissionRepair {
		return true
	}
	blockCount := max(l.turns.findLargestWithout(l.CountTurnBlocks(&claim.After)), l.capacity.FindLargestPeerTurn())
	return l.CanRepairTurn(blockCount, l.GetReservedBytes(), l.capacity.MemoryBytes)
}
