// Package memory keeps a node's blocks and logs within its memory. Each session has a Context,
// whose blocks follow its log. The Manager decides what is evicted, in this order: the
// blocks of standbys, those of idle sessions, the optional snapshots of running turns, the logs without a vote, the blocks of backed turns, and
// those of owned turns. The log of a voter is never evicted.
package memory

import (
	"cmp"
	"iter"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// Logs cannot be evicted. Once they take maxLogShare of the memory that admission may use,
	// the sessions that only cache a context are deleted, oldest first.
	maxLogShare = 0.25
	// No quota limits the sessions that are kept for a retry. They are deleted next, but only while
	// their three copies take maxLogShare by themselves.
	maxReplayableShare = maxLogShare / 3
	// Once the logs take maxResidentShare, idle sessions leave for the store before their timeout. That
	// is below the share at which new sessions are refused.
	maxResidentShare = 1.0 / 3
	// maxExpiredCaches bounds the work that follows one call of ExpireCaches.
	maxExpiredCaches = 64
)

// Eviction is what a session has lost, or must give up.
type Eviction uint8

// The evictions.
const (
	// EvictionBlocks has shortened the session's blocks.
	EvictionBlocks Eviction = iota
	// EvictionLog requires the caller to remove the session, which does not depend on the node.
	EvictionLog
	// EvictionTurn has suspended the running turn. Context.SetUsage must follow.
	EvictionTurn
	// EvictionCache asks the caller to delete an owned session that only caches a context.
	EvictionCache
	// EvictionResidency asks the caller to leave an owned session to the store, if that has it.
	EvictionResidency
)

// Manager is not safe for concurrent use.
type Manager struct {
	settings       *nodeconfig.Settings
	index          *blockindex.Index
	disk           *diskcache.Cache
	ledger         *admission.Ledger
	active         iter.Seq[*Context]
	sharesByTenant map[string]*share
	shares         []*share // in a deterministic order
	// spare lists the sessions with blocks of which the node is no member.
	spare lruList
	// spareLogs lists the sessions without blocks that do not depend on the node.
	spareLogs lruList
	backlog   backlog
}

// NewManager returns a Manager without contexts. active yields at least those with a running turn.
func NewManager(settings *nodeconfig.Settings, index *blockindex.Index, disk *diskcache.Cache, ledger *admission.Ledger, active iter.Seq[*Context]) *Manager {
	return &Manager{
		settings: settings, index: index, disk: disk, ledger: ledger, active: active,
		spare: newLRUList(), sharesByTenant: map[string]*share{}, spareLogs: newLRUList(),
	}
}

// getFreeBytes counts each listed block as used, so that the blocks in transit have their memory.
func (m *Manager) getFreeBytes() int64 {
	return m.settings.MemoryBytes - m.settings.GetBlockBytes(m.index.GetTotals().Listed) - m.ledger.GetLogBytes() - m.ledger.GetDuplicateBytes()
}

// IsScarce reports whether evictions are likely enough to write blocks to the disk.
func (m *Manager) IsScarce() bool { return m.getFreeBytes() < m.settings.MemoryBytes/2 }

// FitsAllLogs reports whether the logs, the spare ones too, fit beside the blocks of the running turns.
func (m *Manager) FitsAllLogs() bool {
	return m.settings.GetBlockBytes(m.index.GetTotals().Pinned)+m.ledger.GetLogBytes()+m.ledger.GetDuplicateBytes() <= m.settings.MemoryBytes
}

// selectList returns the list from which c may be evicted, or nil.
func (m *Manager) selectList(c *Context) *lruList {
	switch {
	case c.list.Len() == 0 && c.usage.IsSpare:
		return &m.spareLogs
	case c.list.Len() == 0 || c.isNeeded():
		return nil
	case c.session.GetRole() < wire.RoleLearner:
		return &m.spare
	}
	return &c.share.idle
}

// EnforceLimit evicts until everything fits, and passes each eviction to handle before the next.
func (m *Manager) EnforceLimit(handle func(wire.UID, Eviction)) {
	for m.getFreeBytes() < 0 {
		if len(m.backlog.discarded) > 0 {
			m.freeDiscardedBlocks(m.countExcessBlocks())
		} else if c := cmp.Or(m.spare.getOldest(), m.selectIdleContext()); c != nil {
			m.evictBlocks(c)
			handle(c.uid, EvictionBlocks)
		} else if c := m.evictOptionalSnapshot(); c != nil {
			handle(c.uid, EvictionBlocks)
		} else if c := m.spareLogs.getOldest(); c != nil {
			handle(c.uid, EvictionLog)
		} else if c := m.selectTurn(); c != nil {
			c.isSuspended = true
			handle(c.uid, EvictionTurn)
		} else {
			return
		}
	}
}

// evictOptionalSnapshot returns the running turn that has lost one, or nil.
func (m *Manager) evictOptionalSnapshot() *Context {
	for c := range m.active {
		if c.evictOptionalSnapshot() {
			return c
		}
	}
	return nil
}

func (m *Manager) countExcessBlocks() int {
	return m.settings.CountFittingBlocks(-m.getFreeBytes()) + 1
}

// evictBlocks takes the excess from the end of c, whose start other contexts may share.
func (m *Manager) evictBlocks(c *Context) {
	keptCount := c.evictSnapshots(max(c.list.Len()-m.countExcessBlocks(), 0))
	m.disk.WriteBeforeEviction(&c.disk, keptCount)
	m.index.TruncateList(&c.list, keptCount)
	c.isEvicted = true
	c.setListing(false)
	c.eviction.moveTo(c, m.selectList(c))
}

// ExpireCaches must run at each tick. handle must not call Context.SetUsage.
func (m *Manager) ExpireCaches(handle func(wire.UID, Eviction)) {
	excessBytes := m.ledger.GetLogBytes() - int64(maxLogShare*float64(m.ledger.GetMemoryLimit()))
	if excessBytes <= 0 {
		return
	}
	if largest := m.selectShare(func(s *share) *lruList { return &s.caches }); largest != nil {
		expireOldest(&largest.caches, excessBytes, EvictionCache, handle)
		return
	}
	excessBytes = -int64(maxReplayableShare * float64(m.ledger.GetMemoryLimit()))
	largest := &share{}
	for _, s := range m.shares {
		excessBytes += s.replayableBytes
		if s.replayableBytes > largest.replayableBytes {
			largest = s
		}
	}
	if excessBytes > 0 {
		expireOldest(&largest.replayable, excessBytes, EvictionCache, handle)
	}
}

// EvictResidencies is ExpireCaches for the sessions in the store. It takes the oldest of the tenant with the largest logs.
func (m *Manager) EvictResidencies(handle func(wire.UID, Eviction)) {
	excessBytes := m.ledger.GetLogBytes() - int64(maxResidentShare*float64(m.ledger.GetMemoryLimit()))
	if excessBytes <= 0 {
		return
	}
	if largest := m.selectShare(func(s *share) *lruList { return &s.stored }); largest != nil {
		expireOldest(&largest.stored, excessBytes, EvictionResidency, handle)
	}
}

func expireOldest(list *lruList, excessBytes int64, eviction Eviction, handle func(wire.UID, Eviction)) {
	expiredCount := 0
	list.entries.Ascend(func(entry lruEntry) bool {
		handle(entry.context.uid, eviction)
		excessBytes -= entry.context.usage.LogBytes
		expiredCount++
		return expiredCount < maxExpiredCaches && excessBytes > 0
	})
}
