package memory

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sliceInterval separates the starts of two slices, and so leaves about half of the time to tokens.
const sliceInterval = 2 * time.Millisecond

// backlog is the work on the block index that did not fit into a slice. Listing a block hashes its
// tokens and freeing one releases it, so a slice has only Config.SliceBlocks of either.
type backlog struct {
	// listing holds the contexts with isListing, and some that no longer have it.
	listing []*Context
	// discarded holds the lists that no context has any more.
	discarded []blockindex.List
	// usedCount blocks were listed or freed in the slice that lasts until sliceEnd.
	usedCount int
	sliceEnd  clock.Monotonic
}

// takeFromSlice returns how many of blockCount blocks fit into the current slice.
func (m *Manager) takeFromSlice(blockCount int) int {
	blockCount = min(blockCount, m.settings.SliceBlocks-m.backlog.usedCount)
	m.backlog.usedCount += blockCount
	return blockCount
}

// RunSlice continues to list and free blocks, and returns when to call it again. It passes each
// session whose list is now complete to handleListed.
func (m *Manager) RunSlice(now clock.Monotonic, handleListed func(wire.UID)) clock.Monotonic {
	b := &m.backlog
	if now >= b.sliceEnd {
		b.usedCount = 0
		b.sliceEnd = now.Add(sliceInterval)
		for _, isNeeded := range [...]bool{true, false} {
			for _, c := range b.listing {
				if c.isListing && b.usedCount < m.settings.SliceBlocks && c.isNeeded() == isNeeded {
					c.FollowLog()
				}
			}
		}
		for len(b.discarded) > 0 && b.usedCount < m.settings.SliceBlocks {
			m.freeDiscardedBlocks(m.takeFromSlice(b.discarded[0].Len()))
		}
	}
	b.listing = slices.DeleteFunc(b.listing, func(c *Context) bool {
		if !c.isListing {
			handleListed(c.uid)
		}
		return !c.isListing
	})
	if len(b.listing)+len(b.discarded) == 0 {
		return clock.Never
	}
	return b.sliceEnd
}

// freeDiscardedBlocks shortens the first discarded list by blockCount.
func (m *Manager) freeDiscardedBlocks(blockCount int) {
	list := &m.backlog.discarded[0]
	m.index.TruncateList(list, max(list.Len()-blockCount, 0))
	if list.Len() == 0 {
		m.backlog.discarded = m.backlog.discarded[1:]
	}
}

// discardList empties the list of c. Its blocks are freed now or in later slices.
func (c *Context) discardList() {
	m := c.manager
	m.index.TruncateList(&c.list, c.list.Len()-m.takeFromSlice(c.list.Len()))
	if c.list.Len() > 0 {
		m.backlog.discarded = append(m.backlog.discarded, m.index.TakeBlocks(&c.list))
	}
}

// extendList lists the rest of the context, now or in later slices. The block that a generated
// token completes never waits.
func (c *Context) extendList() {
	m := c.manager
	blockCount := c.list.Len() + max(m.takeFromSlice(c.countUnlisted()), 1)
	var root wire.BlockKey
	if c.list.Len() == 0 {
		root = c.computeRootKey()
		c.list.SetSalt(c.log.GetCacheSalt())
	}
	m.index.ExtendList(&c.list, root, c.log.GetTokens()[:m.settings.CountTokens(blockCount)])
}

// ComputeCacheScope returns the session's engine.Sequence.CacheScope.
func (c *Context) ComputeCacheScope() string {
	tenantName, _ := tenant.SplitKey(c.key)
	return blockindex.ComputeCacheScope(tenantName, c.log.GetModel(), c.manager.settings.Self.Fingerprint, c.log.GetCacheSalt())
}

// IsDefaultScope returns the session's engine.Sequence.IsDefaultScope.
func (c *Context) IsDefaultScope() bool {
	tenantName, _ := tenant.SplitKey(c.key)
	return tenantName == "" && c.log.GetCacheSalt() == 0
}

func (c *Context) computeRootKey() wire.BlockKey {
	tenantName, _ := tenant.SplitKey(c.key)
	return blockindex.ComputeRootKey(tenantName, c.log.GetModel(), c.manager.settings.Self.Fingerprint)
}

// setListing must follow each change of the list or the log.
func (c *Context) setListing(isListing bool) {
	if !isListing && !c.isListing {
		return
	}
	if !c.isListing {
		c.manager.backlog.listing = append(c.manager.backlog.listing, c)
	}
	c.isListing = isListing
	c.updateLedger(c.usage)
}

// completeNeededLists makes the ledger exact. Until a block is hashed, it is not known to be shared,
// and so might cause a refusal although it needs no memory.
func (m *Manager) completeNeededLists() {
	for _, c := range m.backlog.listing {
		for c.usage.UnlistedBytes > 0 {
			m.backlog.usedCount = 0
			c.FollowLog()
		}
	}
}
