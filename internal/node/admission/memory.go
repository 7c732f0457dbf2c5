package admission

import "github.com/caldera-inference/tandem/internal/protocol/wire"

const (
	// newLogShare is the part of the memory that new sessions may fill with logs. Logs cannot
	// be evicted, a rack's loss can double a node's, and each next turn needs its blocks too.
	newLogShare = 0.5
	// repairMemoryShare is the part of the survivors' memory that repair can fill,
	// given that sessions are not divisible.
	repairMemoryShare = 0.95
)

// getTurnMemory returns what admitted turns may reserve on a node with memoryBytes.
func (l *Ledger) getTurnMemory(memoryBytes int64) int64 {
	return int64(float64(memoryBytes) * l.capacity.MemoryShare * repairMemoryShare)
}

// GetMemoryLimit returns the most memory that admitted turns may reserve.
func (l *Ledger) GetMemoryLimit() int64 { return l.getTurnMemory(l.capacity.MemoryBytes) }

func (l *Ledger) getNewLogLimit() int64 {
	return int64(newLogShare * float64(l.getLimits(wire.AdmissionNew).memoryBytes))
}

// GetNewSessionLimits returns the values that new sessions may give GetReservedBytes and GetLogBytes.
func (l *Ledger) GetNewSessionLimits() (reservedBytes, logBytes int64) {
	return l.getLimits(wire.AdmissionNew).memoryBytes - l.waitingBytes - l.getRepeatedBytes(), l.getNewLogLimit() + l.spareLogBytes
}

// GetKeptLogBytes returns the memory of the logs that cannot be evicted.
func (l *Ledger) GetKeptLogBytes() int64 { return l.logBytes - l.spareLogBytes }

// GetReservedBytes returns the memory that cannot be evicted or is promised to running turns.
func (l *Ledger) GetReservedBytes() int64 {
	return int64(l.capacity.CountPinnedBlocks())*int64(l.capacity.BlockSize) + l.GetKeptLogBytes() + l.growthBytes + l.duplicateBytes
}

// getCommittedBytes adds the turns that wait for memory to GetReservedBytes.
func (l *Ledger) getCommittedBytes() int64 { return l.GetReservedBytes() + l.waitingBytes }

func (l *Ledger) getRepeatedBytes() int64 {
	return int64(l.capacity.CountRepeatedBlocks()) * int64(l.capacity.BlockSize)
}

// lacksRebuildMemory reports whether the node could not rebuild the turns with Usage.IsLogOnly that it backs of
// one Domain. Their blocks take no memory before a takeover, and are not divisible among the survivors.
func (l *Ledger) lacksRebuildMemory() bool {
	for _, totals := range l.domains {
		if l.exceedsRebuildMemory(totals.BuddyCount) {
			return true
		}
	}
	return false
}

func (l *Ledger) exceedsRebuildMemory(backed Share) bool {
	return backed.LogOnlyBlocks > 0 && l.getCommittedBytes()+int64(backed.LogOnlyBlocks)*int64(l.capacity.BlockSize) > l.capacity.MemoryBytes
}

// IsMemoryExhausted reports whether the node refuses some claims for lack of memory.
func (l *Ledger) IsMemoryExhausted() bool {
	return l.getCommittedBytes() > l.getLimits(wire.AdmissionNew).memoryBytes
}

// IsMemoryExceeded reports whether the running turns exceed the memory, or will within their reserved tokens.
func (l *Ledger) IsMemoryExceeded() bool { return l.getCommittedBytes() > l.capacity.MemoryBytes }

// FindLogShortage returns the resource that addedBytes of further log would exhaust, or "". The log of
// a repair cannot be replaced, so it competes only with other logs, and blocks are evicted for it.
func (l *Ledger) FindLogShortage(addedBytes int64, priority wire.AdmissionPriority) wire.Resource {
	switch freeBytes := l.capacity.MemoryBytes - addedBytes; {
	case l.GetKeptLogBytes() > freeBytes:
		return wire.ResourceLogMemory
	case priority < wire.AdmissionRepair && l.getCommittedBytes() > freeBytes:
		return wire.ResourceMemory
	}
	return ""
}

// FindStandbyShortage is FindLogShortage for a session's third log. That one leaves the owned turns their
// blocks, and some memory to the logs of repairs.
func (l *Ledger) FindStandbyShortage(addedBytes int64) wire.Resource {
	keptBytes := l.GetKeptLogBytes()
	ownedBytes := min(int64(l.totals.Owned.TurnBlocks)*int64(l.capacity.BlockSize), l.GetReservedBytes()-keptBytes)
	if float64(keptBytes+addedBytes+ownedBytes) > repairMemoryShare*float64(l.capacity.MemoryBytes) {
		return wire.ResourceLogMemory
	}
	return ""
}

// HasSpaceBelowLimit reports whether member, which has reported load, would admit blockCount further blocks.
func (l *Ledger) HasSpaceBelowLimit(member *wire.Member, load *wire.Load, blockCount int) bool {
	return load.ReservedBlocks == 0 || int64(load.ReservedBlocks+blockCount)*int64(l.capacity.BlockSize) <= l.getTurnMemory(member.MemoryBytes)
}
