package memory

import (
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// share is one tenant's part of the node's memory. Evictions take from the largest share, so a
// tenant below an equal part loses no idle context to another's.
type share struct {
	// blockCount counts distinct listed blocks.
	blockCount int
	logBytes   int64
	// duplicateCount sums the results of blockindex.Charge.SetBlocks.
	duplicateCount int
	// idle lists the sessions with blocks and without a turn, and caches the owned ones that only
	// cache a context.
	idle, caches lruList
	// stored lists the owned sessions that count against the quota while idle.
	stored lruList
	// replayable lists the owned sessions that are kept for a retry, and replayableBytes sums their logs.
	replayable      lruList
	replayableBytes int64
}

func (m *Manager) ensureShare(tenantName string) *share {
	if m.sharesByTenant[tenantName] == nil {
		m.sharesByTenant[tenantName] = &share{idle: newLRUList(), caches: newLRUList(), stored: newLRUList(), replayable: newLRUList()}
		m.shares = append(m.shares, m.sharesByTenant[tenantName])
	}
	return m.sharesByTenant[tenantName]
}

// selectIdleContext returns the oldest idle context of the tenant with the most blocks, or nil.
func (m *Manager) selectIdleContext() (selected *Context) {
	for _, s := range m.shares {
		if s.idle.entries.Len() > 0 && (selected == nil || s.blockCount > selected.share.blockCount) {
			selected = s.idle.getOldest()
		}
	}
	return selected
}

// selectShare returns the share with the largest logs among those whose list is not empty, or nil.
func (m *Manager) selectShare(getList func(*share) *lruList) (selected *share) {
	for _, s := range m.shares {
		if getList(s).entries.Len() > 0 && (selected == nil || s.logBytes > selected.logBytes) {
			selected = s
		}
	}
	return selected
}

// updateCharge follows the rule of call.ComputeCharge for which sessions count against a quota.
func (c *Context) updateCharge() {
	charged := &blockindex.List{}
	if c.session.GetRole() == wire.RoleOwner && (c.log.HasStoredTurn() || c.log.IsRunning()) {
		charged = &c.list
	}
	c.share.duplicateCount += c.charge.SetBlocks(charged)
}

// GetDuplicateBytes returns by how much the charges of a tenant's owned sessions exceed their
// memory, because they share blocks.
func (m *Manager) GetDuplicateBytes(tenantName string) int64 {
	return m.settings.GetBlockBytes(m.ensureShare(tenantName).duplicateCount)
}

// FindNextExpiry returns the earliest time at which one of a tenant's stored, owned sessions can expire.
func (m *Manager) FindNextExpiry(tenantName string) (expiry clock.Monotonic, exists bool) {
	oldest := m.ensureShare(tenantName).stored.getOldest()
	if oldest == nil {
		return 0, false
	}
	return oldest.recency.ChangedAt.Add(m.settings.GetResidentTimeout()), true
}
