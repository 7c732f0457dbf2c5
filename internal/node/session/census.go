package session

import (
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sessionCounts counts sessions by their state. See Stats for most of its fields.
type sessionCounts struct {
	owned, cached, generating, backed, standing, transient int
	repairing, standbyIncomplete, sameRack, sealed         int
	// dependents need the node, now or in a proposed epoch.
	dependents int
	// backgroundChanges are reads and reconfigurations for which no client waits.
	backgroundChanges int
	// moves, handovers and copies are those of planner.Activity.
	moves, handovers, copies int
	// missingBlocks are what the node lacks as a follower, and unrepairedBlocks what its buddies lack.
	missingBlocks, unrepairedBlocks int
}

func (c *sessionCounts) listFields() [17]*int {
	return [...]*int{
		&c.owned, &c.cached, &c.generating, &c.backed, &c.standing, &c.transient, &c.repairing, &c.standbyIncomplete, &c.sameRack, &c.sealed,
		&c.dependents, &c.backgroundChanges, &c.moves, &c.handovers, &c.copies, &c.missingBlocks, &c.unrepairedBlocks,
	}
}

// census sums the counts of a node's sessions, so that nothing has to visit them all.
type census struct {
	sessionCounts
	tenants map[string]tenant.Usage
}

func (c *census) replaceCounts(current *sessionCounts, next sessionCounts) {
	if *current == next {
		return
	}
	removed, added := current.listFields(), next.listFields()
	for index, total := range c.listFields() {
		*total += *added[index] - *removed[index]
	}
	*current = next
}

func (c *census) replaceTenantUsage(key string, current *tenant.Usage, next tenant.Usage) {
	name, _ := tenant.SplitKey(key)
	if *current == next || name == "" {
		return
	}
	total := c.tenants[name]
	total.Streams += next.Streams - current.Streams
	total.ContextBytes += next.ContextBytes - current.ContextBytes
	c.tenants[name] = total
	if total == (tenant.Usage{}) {
		delete(c.tenants, name)
	}
	*current = next
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// getCopyBytes returns the memory of a member's copy, if it shares and evicts nothing.
func (s *session) getCopyBytes() int64 {
	usage := &s.accounts.usage
	return s.node.getBlockBytes(s.node.countBlocks(len(s.log.GetTokens()))) + usage.LogBytes + usage.GrowthBytes
}

func (s *session) computeCounts() (counts sessionCounts, usage tenant.Usage) {
	if s.isRemoved {
		return counts, usage
	}
	counts.backed = countIf(s.role == wire.RoleBuddy)
	counts.standing = countIf(s.role == wire.RoleStandby)
	counts.transient = countIf(s.role == wire.RoleNone || s.role == wire.RoleLearner)
	counts.sealed = countIf(s.isMember() && s.isSealed())
	counts.dependents = countIf(s.isDependent())
	counts.backgroundChanges = countIf(!s.isUrgent() && (s.directoryCall != 0 || (s.proposer != nil && s.proposer.GetPhase() != reconfig.PhaseSelecting)))
	if s.follower != nil {
		counts.missingBlocks = max(min(s.follower.ownerBlocks, s.blocks.Len())-s.blocks.countHeld(), 0)
		counts.repairing = countIf(s.record.Buddies[0] == s.node.self && s.findFailedMember() != nil)
	}
	o := s.owner
	if o == nil {
		return counts, usage
	}
	counts.owned = countIf(s.log.HasVisibleTurn())
	counts.cached = 1 - counts.owned
	counts.generating = countIf(s.log.IsRunning())
	counts.repairing = countIf(o.isRepairing())
	counts.standbyIncomplete = countIf(s.standby != 0 && !o.isComplete(o.leader.FindFollower(s.standby)))
	counts.sameRack = countIf(o.isOnOneRack())
	counts.moves = countIf(o.mover.isMoving())
	counts.handovers = countIf(o.mover.move.IsHandover && s.log.IsRunning())
	counts.copies = countIf(o.mover.getLearner() != 0)
	for _, buddy := range o.leader.ListBuddies() {
		counts.unrepairedBlocks += counts.repairing * buddy.Ack.Blocks.Missing
	}
	if counts.owned > 0 {
		usage = tenant.Usage{Streams: int64(counts.generating), ContextBytes: computeCharge(&s.node.config, &s.log).SessionBytes}
	}
	return counts, usage
}
