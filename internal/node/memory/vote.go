package memory

import (
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// votingLogShare is the part of the memory up to which the logs of standbys may fill it. One with a
// vote is evicted only after a round trip to its members, and turns grow into the rest meanwhile.
const votingLogShare = 31.0 / 32

// votingLogs describes the spare logs that have a vote.
type votingLogs struct {
	// candidates lists those that are not resigning.
	candidates lruList
	// resigningBytes is a part of totalBytes.
	totalBytes, resigningBytes int64
	// requestedBytes is the largest log that RequestLogSpace has refused since the last requestResignations.
	requestedBytes int64
}

// updateUsage replaces the part of c.usage with that of next.
func (v *votingLogs) updateUsage(c *Context, next *admission.Usage) {
	v.addUsage(&c.usage, -1)
	v.addUsage(next, 1)
	var list *lruList
	if next.IsSpare && next.HasVote && !next.IsResigning {
		list = &v.candidates
	}
	c.resignation.moveTo(c, list)
}

func (v *votingLogs) addUsage(usage *admission.Usage, sign int64) {
	if usage.IsSpare && usage.HasVote {
		v.totalBytes += sign * usage.LogBytes
		if usage.IsResigning {
			v.resigningBytes += sign * usage.LogBytes
		}
	}
}

// getStandbyExcess returns by how much all logs and the blocks of the running turns exceed votingLogShare.
func (m *Manager) getStandbyExcess() int64 {
	usedBytes := m.settings.GetBlockBytes(m.index.GetTotals().Pinned) + m.ledger.GetLogBytes() + m.ledger.GetDuplicateBytes()
	return usedBytes - int64(votingLogShare*float64(m.settings.MemoryBytes))
}

// FitsAllLogs reports whether the logs, those of standbys too, fit beside the blocks of the running turns.
func (m *Manager) FitsAllLogs() bool { return m.getStandbyExcess() <= 0 }

// RequestLogSpace reports whether addedBytes of log, which for a spare c include its present log, fit before
// any voting log is evicted. Otherwise it starts the resignations that let a later request succeed.
func (m *Manager) RequestLogSpace(c *Context, addedBytes int64) bool {
	v, totals := &m.votes, m.index.GetTotals()
	votingBytes := v.totalBytes
	if c.usage.IsSpare && c.usage.HasVote {
		votingBytes -= c.usage.LogBytes
	}
	keptBytes := m.settings.GetBlockBytes(min(totals.Pinned, totals.Held)) + m.ledger.GetLogBytes() - m.ledger.GetSpareLogBytes() + votingBytes
	if votingBytes == 0 || keptBytes+addedBytes <= m.settings.MemoryBytes {
		return true
	}
	v.requestedBytes = max(v.requestedBytes, addedBytes)
	return false
}

// requestResignations starts as many as are needed once all other spare logs are evicted.
func (m *Manager) requestResignations(handle func(wire.UID, Eviction)) {
	v := &m.votes
	requestedBytes := v.requestedBytes
	v.requestedBytes = 0
	for m.getStandbyExcess()+requestedBytes > m.ledger.GetSpareLogBytes()-v.totalBytes+v.resigningBytes {
		c := v.candidates.getOldest()
		if c == nil {
			return
		}
		handle(c.uid, EvictionVote)
	}
}

// canAwaitResignations reports whether only absent blocks exceed the memory, and the voting logs can make room for them.
func (m *Manager) canAwaitResignations() bool {
	totals := m.index.GetTotals()
	return m.getFreeBytes()+min(m.votes.totalBytes, m.settings.GetBlockBytes(totals.Listed-totals.Held)) >= 0
}
