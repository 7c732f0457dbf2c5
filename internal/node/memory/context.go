package memory

import (
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Session is what a Context needs to know of its session.
type Session interface {
	// GetRole returns the node's role in the session.
	GetRole() wire.Role
	// HasDependentTurn reports whether a running or announced turn depends on the node.
	HasDependentTurn() bool
}

// Recency states when a session's log reached LogLength on its owner. A new follower takes it
// from the owner, or a move would make an abandoned session look as recent as an active one.
type Recency struct {
	LogLength int
	ChangedAt clock.Monotonic
}

// Context is the blocks that the node keeps of one session, and the session's part of the
// node's capacity.
type Context struct {
	manager *Manager
	log     *sessionlog.Log
	list    blockindex.List
	// isEvicted reports that the list ends before the context does, for lack of memory.
	isEvicted bool
	// isSuspended reports that a running turn has given up its memory until others end.
	isSuspended bool
	disk        diskcache.Context

	session         Session
	key             string
	uid             wire.UID
	usage           admission.Usage
	recency         Recency
	eviction, cache lruEntry
}

// NewContext returns the Context of session, whose log it retains. The result must not be
// copied once a method has been called.
func (m *Manager) NewContext(session Session, key string, uid wire.UID, log *sessionlog.Log) Context {
	return Context{manager: m, session: session, key: key, uid: uid, log: log}
}

// CountListed returns the number of leading blocks for which there is memory.
func (c *Context) CountListed() int { return c.list.Len() }

// CountHeld returns the index of the first absent block.
func (c *Context) CountHeld() int { return c.manager.index.CountHeld(&c.list) }

// FindFrontier returns the index of the first absent block from start on.
func (c *Context) FindFrontier(start int) int { return c.manager.index.FindFrontier(&c.list, start) }

// GetList returns the blocks, for the methods of the Manager's blockindex.Index that keep its length.
func (c *Context) GetList() *blockindex.List { return &c.list }

// FindLoadEnd returns the index up to which the disk is supplying the absent blocks, or 0.
func (c *Context) FindLoadEnd() int { return c.manager.disk.FindLoadEnd(&c.disk) }

// IsLoading reports whether the disk is supplying absent blocks.
func (c *Context) IsLoading() bool { return c.FindLoadEnd() > 0 }

// IsEvicted reports whether some blocks are not listed.
func (c *Context) IsEvicted() bool { return c.isEvicted }

// IsSuspended reports whether the running turn has given up its memory until others end.
func (c *Context) IsSuspended() bool { return c.isSuspended }

// NeedsRebuild reports whether more than the permitted lag is absent of the blocks on which
// output depends.
func (c *Context) NeedsRebuild() bool {
	return c.CountHeld()+c.manager.settings.CountLagBlocks() < c.log.CountSettledBlocks()
}

// GetRecency returns the position of the context in the order of eviction.
func (c *Context) GetRecency() Recency { return c.recency }

// ApplyRecency takes the owner's result of GetRecency, unless it is outdated.
func (c *Context) ApplyRecency(recency Recency) {
	if recency.LogLength >= c.recency.LogLength {
		c.recency = recency
	}
}

// TruncateBlocks keeps at most count blocks, in memory and on the disk.
func (c *Context) TruncateBlocks(count int) {
	c.manager.index.TruncateList(&c.list, count)
	c.manager.disk.TruncateContext(&c.disk, count)
}

// isNeeded reports whether the blocks may not be evicted.
func (c *Context) isNeeded() bool { return !c.isSuspended && c.session.HasDependentTurn() }

// countUnlisted returns the number of the context's blocks after the list.
func (c *Context) countUnlisted() int {
	return c.manager.settings.CountBlocks(len(c.log.GetTokens())) - c.list.Len()
}

// getUnadmittedBytes returns by how much the running turn's reservation has grown.
func (c *Context) getUnadmittedBytes() int64 {
	if !c.log.IsRunning() || !c.isNeeded() {
		return 0
	}
	settings := c.manager.settings
	tokenCount := min(c.log.CountOutputTokens(), max(c.log.GetLastTurn().MaxTokens-nodeconfig.GrowthHorizon, 0))
	return settings.GetBlockBytes(settings.CountBlocks(tokenCount)) + int64(tokenCount)*nodeconfig.LogBytesPerToken
}

// FollowLog must follow each change of the log. The blocks of a standby are listed only if
// they fit without an eviction.
func (c *Context) FollowLog() {
	m, settings := c.manager, c.manager.settings
	c.TruncateBlocks(settings.CountBlocks(c.log.TakeUnchangedTokens())) // rule 21
	if c.log.HasOtherFingerprint(settings.Fingerprint) {
		m.index.TruncateList(&c.list, 0)
		c.isEvicted = true
		return
	}
	unlistedCount := c.countUnlisted()
	if unlistedCount == 0 {
		c.isEvicted = false
		return
	}
	role := c.session.GetRole()
	isLogOnly := role == wire.RoleNone || (role == wire.RoleStandby && settings.LogOnlyStandbys)
	lacksMemory := role == wire.RoleStandby && settings.GetBlockBytes(unlistedCount) > m.getFreeBytes()
	c.isEvicted = !c.isNeeded() && (c.isEvicted || isLogOnly || lacksMemory)
	if c.isEvicted {
		return
	}
	var root wire.BlockKey
	if c.list.Len() == 0 {
		tenantName, _ := tenant.SplitKey(c.key)
		root = blockindex.ComputeRootKey(tenantName, c.log.GetModel(), settings.Self.Fingerprint)
	}
	m.index.ExtendList(&c.list, root, c.log.GetTokens())
}

// RestoreBlocks is FollowLog for a node with a new role, which may list evicted blocks again.
func (c *Context) RestoreBlocks() {
	c.isEvicted = false
	c.FollowLog()
}

// Review gives a running turn its memory back once that is available, and informs the disk
// cache. isComputing reports that the engine has the blocks. A member or learner is about
// to copy the first copiedCount from its owner, unless the disk has them.
func (c *Context) Review(now clock.Monotonic, isComputing bool, copiedCount int) {
	m, settings := c.manager, c.manager.settings
	if c.log.GetLength() > c.recency.LogLength {
		c.recency = Recency{c.log.GetLength(), now}
	}
	missingBytes := settings.GetBlockBytes(c.countUnlisted())
	if c.isSuspended {
		fullBytes := settings.GetBlockBytes(c.list.Len()) + missingBytes + settings.GetGrowthBytes(c.log.CountRemainingTokens())
		c.isSuspended = c.log.IsRunning() && m.getPrecedingBytes(c)+fullBytes > settings.MemoryBytes
	} else if c.isEvicted && c.log.IsRunning() && missingBytes < m.getFreeBytes() {
		c.isEvicted = false
	}
	c.FollowLog()
	isWorthKeeping := c.session.GetRole() >= wire.RoleLearner
	isCopying := isWorthKeeping && c.CountHeld() < copiedCount
	m.disk.UpdateContext(&c.disk, diskcache.Use{
		UID: c.uid, Blocks: &c.list, UsedAt: c.recency.ChangedAt,
		ShouldWrite: isWorthKeeping, ShouldLoad: isCopying || (c.isNeeded() && !isComputing), IsGrowing: c.log.IsRunning(),
	})
}

// GetUsage returns the argument of the last SetUsage. The caller must not change it.
func (c *Context) GetUsage() *admission.Usage { return &c.usage }

// SetUsage must follow each change of the session's role or turn. It updates the ledger and
// the order of eviction.
func (c *Context) SetUsage(usage *admission.Usage) {
	m := c.manager
	m.index.SetPinned(&c.list, c.isNeeded())
	m.ledger.UpdateUsage(&c.usage, usage)
	c.eviction.moveTo(c, m.selectList(c))
	if c.session.GetRole() == wire.RoleOwner && !c.log.HasVisibleTurn() {
		c.cache.moveTo(c, &m.caches)
	} else {
		c.cache.moveTo(c, nil)
	}
}
