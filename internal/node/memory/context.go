package memory

import (
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Session is what a Context needs to know of its session.
type Session interface {
	// GetRole returns the node's role in the session.
	GetRole() wire.Role
	// GetBlockPolicy returns the policy of that role.
	GetBlockPolicy() wire.BlockPolicy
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
	share   *share
	log     *sessionlog.Log
	list    blockindex.List
	charge  blockindex.Charge
	// isEvicted reports that the list ends before the context does, for lack of memory.
	isEvicted bool
	// isListing reports that it does so only until Manager.RunSlice has listed the rest.
	isListing bool
	// isSuspended reports that a running turn has given up its memory until others end.
	isSuspended bool
	// permittedLag is the number of last tokens whose blocks a buddy lets itself lack (rule 22), or 0.
	// It excuses none of those that a repair copies.
	permittedLag int
	isRepairing  bool
	disk         diskcache.Context
	snapshots    snapshotSet

	session          Session
	key              string
	uid              wire.UID
	usage            admission.Usage
	recency          Recency
	eviction, expiry lruEntry
	// replayableBytes is the context's part of share.replayableBytes.
	replayableBytes int64
}

// NewContext returns the Context of session, whose log it retains. The result must not be
// copied once a method has been called.
func (m *Manager) NewContext(session Session, key string, uid wire.UID, log *sessionlog.Log) Context {
	tenantName, _ := tenant.SplitKey(key)
	share := m.ensureShare(tenantName)
	return Context{manager: m, share: share, list: blockindex.NewList(&share.blockCount), session: session, key: key, uid: uid, log: log}
}

// CountListed returns the number of leading blocks for which there is memory.
func (c *Context) CountListed() int {
	if c.isListing {
		return c.list.Len() + c.countUnlisted()
	}
	return c.list.Len()
}

// CountHeld returns the index of the first absent block.
func (c *Context) CountHeld() int { return c.manager.index.CountHeld(&c.list) }

// FindFrontier returns the index of the first absent block from start on.
func (c *Context) FindFrontier(start int) int { return c.manager.index.FindFrontier(&c.list, start) }

// GetList returns the blocks, for the methods of the Manager's blockindex.Index that keep its length.
func (c *Context) GetList() *blockindex.List { return &c.list }

// FindLoadEnd returns the index up to which the disk is supplying the absent blocks, or 0.
func (c *Context) FindLoadEnd() int { return c.manager.disk.FindLoadEnd(&c.disk) }

// IsLoading reports whether the disk or another context may yet supply absent blocks.
func (c *Context) IsLoading() bool {
	return c.isListing || c.FindLoadEnd() > 0 || c.FindSnapshotLoadEnd() > 0
}

// IsEvicted reports whether some blocks are not listed.
func (c *Context) IsEvicted() bool { return c.isEvicted }

// IsSuspended reports whether the running turn has given up its memory until others end.
func (c *Context) IsSuspended() bool { return c.isSuspended }

// GetPermittedLag returns the argument of the last SetPermittedLag.
func (c *Context) GetPermittedLag() int { return c.permittedLag }

// SetPermittedLag records the lag that a buddy permits its owner, or 0 for another follower. A buddy keeps it when it takes over.
func (c *Context) SetPermittedLag(tokenCount int) { c.permittedLag = tokenCount }

// SetRepairing records whether a follower lacks older blocks, which are no part of its lag.
func (c *Context) SetRepairing(isRepairing bool) { c.isRepairing = isRepairing }

// NeedsRebuild reports whether more of the blocks on which output depends are absent than are
// in transit or within the permitted lag. Those after the node's last snapshot are absent, if the owner has had later ones.
func (c *Context) NeedsRebuild() bool {
	settings, blockCount := c.manager.settings, c.CountHeld()
	if c.GetLatestSnapshot() < c.GetMinRecentSnapshot() {
		blockCount = c.GetLatestSnapshot()
	}
	tolerance := settings.CountTransitBlocks()
	if !c.isRepairing {
		tolerance = max(tolerance, settings.CountBlocks(c.permittedLag))
	}
	return blockCount+tolerance < c.log.CountSettledBlocks()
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
	c.truncateLists(count)
	c.setListing(false)
}

func (c *Context) truncateLists(count int) {
	c.truncateSnapshots(count)
	if count == 0 {
		c.discardList()
	}
	c.manager.index.TruncateList(&c.list, count)
	c.manager.disk.TruncateContext(&c.disk, count)
}

// isNeeded reports whether the blocks may not be evicted.
func (c *Context) isNeeded() bool { return !c.isSuspended && c.session.HasDependentTurn() }

// countUnlisted returns the number of the context's blocks after the list.
func (c *Context) countUnlisted() int {
	return c.manager.settings.CountBlocks(len(c.log.GetTokens())) - c.list.Len()
}

// GetGrowthBytes returns the memory to reserve for the further tokens of the running turn, and
// for the snapshots that the context lacks of its nodeconfig.ReservedSnapshots.
func (c *Context) GetGrowthBytes() int64 {
	settings := c.manager.settings
	return max(c.getReserveBytes()-settings.GetBlockBytes(c.countRequiredSnapshotBlocks()), 0)
}

func (c *Context) getReserveBytes() int64 {
	return c.manager.settings.GetGrowthBytes(c.log.CountRemainingTokens(), c.log.IsRunning() && c.log.GetLastTurn().IsReserved, c.log.GetFeatures())
}

// getTurnBytes returns the memory of the running turn besides its log, as if it shared no block.
func (c *Context) getTurnBytes() int64 {
	return c.manager.settings.GetBlockBytes(c.list.Len()+c.countUnlisted()) + c.getReserveBytes()
}

// CountTurnBlocks returns the memory that another node would reserve for the running turn.
func (c *Context) CountTurnBlocks() int {
	return c.manager.settings.CountFittingBlocks(c.getTurnBytes() + c.usage.LogBytes)
}

// FollowLog must follow each change of the log. The blocks of a standby are listed only if
// they fit without an eviction.
func (c *Context) FollowLog() {
	settings := c.manager.settings
	c.truncateLists(settings.CountBlocks(c.log.TakeUnchangedTokens())) // rule 21
	switch {
	case c.log.HasOtherFingerprint(settings.Fingerprint):
		c.truncateSnapshots(0)
		c.discardList()
		c.isEvicted = true
	case c.countUnlisted() == 0:
		c.isEvicted = false
	case c.isNeeded() || (!c.isEvicted && c.mayListSpareBlocks(c.countUnlisted())):
		c.isEvicted = false
		c.extendList()
	default:
		c.isEvicted = true
	}
	c.setListing(!c.isEvicted && c.countUnlisted() > 0)
}

// mayListSpareBlocks reports whether the node's role lets it list blockCount blocks that no turn needs.
func (c *Context) mayListSpareBlocks(blockCount int) bool {
	m, policy := c.manager, c.session.GetBlockPolicy()
	return policy == wire.BlocksWithinLag || (policy == wire.BlocksBestEffort && m.settings.GetBlockBytes(blockCount) <= m.getFreeBytes())
}

// RestoreBlocks is FollowLog for a node with a new role, which may list evicted blocks again.
func (c *Context) RestoreBlocks() {
	c.isEvicted = false
	c.FollowLog()
}

// Reconcile gives a running turn its memory back once that is available, and informs the disk
// cache. isComputing reports that the engine has the blocks. A member or learner is about
// to copy the first copiedCount from its owner, unless the disk has them.
func (c *Context) Reconcile(now clock.Monotonic, isComputing bool, copiedCount int) {
	m, settings := c.manager, c.manager.settings
	if c.log.GetLength() > c.recency.LogLength {
		c.recency = Recency{c.log.GetLength(), now}
	}
	switch {
	case c.isSuspended:
		c.isSuspended = c.log.IsRunning() && c.session.HasDependentTurn() && !m.canResume(c)
	case c.isEvicted && c.log.IsRunning() && settings.GetBlockBytes(c.countUnlisted()) < m.getFreeBytes():
		c.isEvicted = false
	}
	c.FollowLog()
	c.PruneSnapshots()
	c.updateSnapshotsOnDisk()
	isWorthKeeping := c.isWorthKeeping()
	isCopying := isWorthKeeping && c.CountHeld() < copiedCount
	m.disk.UpdateContext(&c.disk, diskcache.Use{
		UID: c.uid, Blocks: &c.list, UsedAt: c.recency.ChangedAt,
		ShouldWrite: isWorthKeeping, ShouldLoad: isCopying || (c.isNeeded() && !isComputing), IsGrowing: c.log.IsRunning(),
	})
}

// isWorthKeeping reports whether the disk should keep what memory cannot.
func (c *Context) isWorthKeeping() bool { return c.session.GetRole() >= wire.RoleLearner }

// GetUsage returns the argument of the last SetUsage. The caller must not change it.
func (c *Context) GetUsage() *admission.Usage { return &c.usage }

// SetUsage must follow each change of the session's role or turn. It updates the ledger and
// the order of eviction.
func (c *Context) SetUsage(usage *admission.Usage) {
	m := c.manager
	m.index.SetPinned(&c.list, c.isNeeded())
	c.pinSnapshots()
	c.updateLedger(*usage)
	if len(m.backlog.listing) > 0 && m.ledger.IsMemoryExhausted() {
		m.completeNeededLists()
	}
	c.updateCharge()
	c.eviction.moveTo(c, m.selectList(c))
	c.share.replayableBytes -= c.replayableBytes
	c.replayableBytes = 0
	switch isOwner := c.session.GetRole() == wire.RoleOwner; {
	case isOwner && !c.log.HasVisibleTurn():
		c.expiry.moveTo(c, &c.share.caches)
	case isOwner && c.isKeptForReplay():
		c.expiry.moveTo(c, &c.share.replayable)
		c.replayableBytes = c.usage.LogBytes
		c.share.replayableBytes += c.replayableBytes
	case isOwner && c.log.HasStoredTurn() && !c.log.IsRunning():
		c.expiry.moveTo(c, &c.share.stored)
	default:
		c.expiry.moveTo(c, nil)
	}
}

// isKeptForReplay reports whether the only visible turn is a finished wire.LifetimeReplayable.
func (c *Context) isKeptForReplay() bool {
	first := c.log.GetTurn(0)
	return first.Lifetime == wire.LifetimeReplayable && !first.IsErased && c.log.CountVisibleTurns() == 1 && !c.log.IsRunning()
}

// updateLedger adds the needed blocks that are not pinned to usage.
func (c *Context) updateLedger(usage admission.Usage) {
	usage.UnlistedBytes, usage.WaitingBytes = 0, 0
	if c.isSuspended {
		usage.WaitingBytes = c.getTurnBytes()
	}
	if c.isListing && c.isNeeded() {
		usage.UnlistedBytes = c.manager.settings.GetBlockBytes(c.countUnlisted())
	}
	c.share.logBytes += usage.LogBytes - c.usage.LogBytes
	c.manager.ledger.UpdateUsage(&c.usage, &usage)
}
