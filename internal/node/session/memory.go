package session

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxLagTokens bounds the end of the context whose blocks a buddy may lack. A successor
	// recomputes it, and generation waits at this bound.
	maxLagTokens = 256
	// Logs cannot be evicted. Once they take maxLogShare of the memory that admission may use,
	// the sessions that only cache a context are deleted, oldest first.
	maxLogShare = 0.25
)

// blockSet is the blocks that the node keeps of one session.
type blockSet struct {
	blockindex.List
	session *session
	disk    diskcache.Context
	// isEvicted reports that the list ends before the context does, for lack of memory.
	isEvicted bool
	// isSuspended reports that a running turn has given up its memory until others end.
	isSuspended bool
}

func (b *blockSet) countHeld() int { return b.session.node.blocks.CountHeld(&b.List) }

// findLoadEnd returns the index up to which the disk is supplying the absent blocks, or 0.
func (b *blockSet) findLoadEnd() int { return b.session.node.disk.FindLoadEnd(&b.disk) }

func (b *blockSet) isLoading() bool { return b.findLoadEnd() > 0 }

// truncate keeps at most count blocks, in memory and on the disk.
func (b *blockSet) truncate(count int) {
	n := b.session.node
	n.blocks.TruncateList(&b.List, count)
	n.disk.TruncateContext(&b.disk, count)
}

// needsRebuild reports whether more than the permitted lag is absent of the blocks on which
// output depends.
func (b *blockSet) needsRebuild() bool {
	s := b.session
	return b.countHeld()+s.node.countBlocks(maxLagTokens) < s.log.CountSettledBlocks()
}

// isNeeded reports whether a running or announced turn depends on the node's blocks, which
// are then never evicted.
func (b *blockSet) isNeeded() bool {
	s := b.session
	return s.hasTurn() && !b.isSuspended && s.findClaimingRecord() != nil
}

// getUnadmittedBytes returns by how much the running turn's reservation has grown.
func (b *blockSet) getUnadmittedBytes() int64 {
	s := b.session
	if !s.log.IsRunning() || !b.isNeeded() {
		return 0
	}
	tokenCount := min(s.log.CountOutputTokens(), max(s.log.GetLastTurn().MaxTokens-growthHorizon, 0))
	return s.node.getBlockBytes(s.node.countBlocks(tokenCount)) + int64(tokenCount)*logBytesPerToken
}

// followLog adjusts the list to the context. The blocks of a standby are listed only as far
// as they fit without an eviction.
func (b *blockSet) followLog() {
	s, n := b.session, b.session.node
	b.truncate(n.countBlocks(s.log.TakeUnchangedTokens())) // rule 21
	if s.log.HasOtherFingerprint(n.fingerprint) {
		n.blocks.TruncateList(&b.List, 0)
		b.isEvicted = true
		return
	}
	tokens, listedCount := s.log.GetTokens(), b.Len()
	if listedCount == n.countBlocks(len(tokens)) {
		b.isEvicted = false
		return
	}
	isNeeded := b.isNeeded()
	isLogOnly := s.role == wire.RoleNone || (s.role == wire.RoleStandby && n.config.LogOnlyStandbys)
	lacksMemory := s.role == wire.RoleStandby && n.getBlockBytes(n.countBlocks(len(tokens))-listedCount) > n.evictor.getFreeBytes()
	if !isNeeded && (b.isEvicted || isLogOnly || lacksMemory) {
		b.isEvicted = true
		return
	}
	var root wire.BlockKey
	if listedCount == 0 {
		tenantName, _ := tenant.SplitKey(s.key)
		root = blockindex.ComputeRootKey(tenantName, s.log.GetModel(), n.config.Self.Fingerprint)
	}
	n.blocks.ExtendList(&b.List, root, tokens)
	b.isEvicted = false
}

// review gives a running turn its memory back once that is available, and informs the disk cache.
func (b *blockSet) review() {
	s, n := b.session, b.session.node
	missingBytes := n.getBlockBytes(n.countBlocks(len(s.log.GetTokens())) - b.Len())
	if b.isSuspended {
		fullBytes := n.getBlockBytes(b.Len()) + missingBytes + n.getGrowthBytes(s.log.CountRemainingTokens())
		b.isSuspended = s.log.IsRunning() && n.evictor.getPrecedingBytes(s)+fullBytes > n.config.MemoryBytes
	} else if b.isEvicted && s.log.IsRunning() && missingBytes < n.evictor.getFreeBytes() {
		b.isEvicted = false
	}
	b.followLog()
	isComputing := s.owner != nil && s.owner.runner.isOpen()
	isCopying := s.follower != nil && s.role >= wire.RoleLearner && b.countHeld() < s.follower.ownerBlocks
	n.disk.UpdateContext(&b.disk, diskcache.Use{
		UID: s.uid, Blocks: &b.List, UsedAt: s.recency.changedAt,
		ShouldWrite: s.role >= wire.RoleLearner, ShouldLoad: isCopying || (b.isNeeded() && !isComputing), IsGrowing: s.log.IsRunning(),
	})
}

// evictor keeps blocks and logs within Config.MemoryBytes.
type evictor struct {
	node *node
	// spare lists the sessions with blocks of which the node is no member, idle those without
	// a turn, and caches the owned ones that only cache a context.
	spare, idle, caches lruList
	// spareLogs lists the sessions without blocks that do not depend on the node.
	spareLogs lruList
}

// getFreeBytes counts each listed block as used, so that the blocks in transit have their memory.
func (e *evictor) getFreeBytes() int64 {
	n := e.node
	return n.config.MemoryBytes - n.getBlockBytes(n.blocks.GetTotals().Listed) - n.ledger.GetLogBytes()
}

// isMemoryScarce reports whether evictions are likely enough to write blocks to the disk.
func (e *evictor) isMemoryScarce() bool { return e.getFreeBytes() < e.node.config.MemoryBytes/2 }

// selectList returns the list from which s may be evicted, or nil.
func (e *evictor) selectList(s *session) *lruList {
	switch {
	case s.blocks.Len() == 0 && s.accounts.usage.IsSpare:
		return &e.spareLogs
	case s.blocks.Len() == 0 || s.blocks.isNeeded():
		return nil
	case s.role < wire.RoleLearner:
		return &e.spare
	}
	return &e.idle
}

// enforceLimit evicts blocks from the ends of the least recently used lists.
func (e *evictor) enforceLimit() {
	n := e.node
	for e.getFreeBytes() < 0 {
		s := cmp.Or(e.spare.getOldest(), e.idle.getOldest())
		if s == nil {
			if !e.evictSpareLog() && !e.suspendTurn() {
				return
			}
			continue
		}
		excessCount := int(-e.getFreeBytes()/n.getBlockBytes(1)) + 1
		keptCount := max(s.blocks.Len()-excessCount, 0)
		n.disk.WriteBeforeEviction(&s.blocks.disk, keptCount)
		n.blocks.TruncateList(&s.blocks.List, keptCount)
		s.blocks.isEvicted = true
		s.accounts.eviction.moveTo(s, e.selectList(s))
		n.sessions.queueReview(s)
	}
}

// evictSpareLog removes the oldest session in spareLogs, and reports whether there was one.
func (e *evictor) evictSpareLog() bool {
	s := e.spareLogs.getOldest()
	if s == nil {
		return false
	}
	if s.follower != nil {
		s.follower.resign()
	}
	s.remove()
	return true
}

// suspendTurn makes a running turn's blocks evictable, and reports whether there was one.
// Turns reserve memory only for their next tokens, so together they can outgrow the node.
// All nodes select by UID, which lets the turn with the lowest always continue.
func (e *evictor) suspendTurn() bool {
	var selected *session
	for _, s := range e.node.sessions.active {
		if s.log.IsRunning() && s.blocks.isNeeded() && (selected == nil || s.uid > selected.uid) {
			selected = s
		}
	}
	if selected == nil {
		return false
	}
	selected.blocks.isSuspended = true
	selected.accounts.update(selected)
	e.node.sessions.queueReview(selected)
	return true
}

// getPrecedingBytes returns the memory that a suspended turn must leave to others. The turn with
// the lowest UID displaces the rest, or two nodes could each hold the turn that the other suspends.
func (e *evictor) getPrecedingBytes(s *session) int64 {
	precedes := func(other *session) bool {
		return other.uid < s.uid && other.log.IsRunning() && other.blocks.isNeeded()
	}
	if slices.ContainsFunc(e.node.sessions.active, precedes) {
		return e.node.ledger.GetReservedBytes()
	}
	return e.node.ledger.GetLogBytes() - e.node.ledger.GetSpareLogBytes()
}

// fitsAsAdmitted reports whether the node's reservations, with that of s and addedBytes, would
// fit if no turn's had grown since its admission. That growth suspends turns, and never fails one.
func (e *evictor) fitsAsAdmitted(s *session, addedBytes int64) bool {
	n := e.node
	excessBytes := n.ledger.GetReservedBytes() + addedBytes - s.blocks.getUnadmittedBytes() - n.config.MemoryBytes
	for _, other := range n.sessions.active {
		if excessBytes <= 0 {
			break
		}
		if other != s {
			excessBytes -= other.blocks.getUnadmittedBytes()
		}
	}
	return excessBytes <= 0
}

// expireCaches runs at each tick.
func (e *evictor) expireCaches() {
	n := e.node
	excessBytes := n.ledger.GetLogBytes() - int64(maxLogShare*float64(n.ledger.GetMemoryLimit()))
	if excessBytes <= 0 {
		return
	}
	expiredCount := 0
	e.caches.entries.Ascend(func(entry lruEntry) bool {
		s := entry.session
		s.usedAt = min(s.usedAt, n.now.Monotonic.Add(-n.config.CacheTimeout))
		n.sessions.queueReview(s)
		excessBytes -= s.accounts.usage.LogBytes
		expiredCount++
		return expiredCount < maxSliceReviews && excessBytes > 0
	})
}
