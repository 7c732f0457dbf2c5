package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// sessionOverhead estimates the memory of a session's structures.
	sessionOverhead = 1536
	// logBytesPerToken estimates what a generated token adds to a log and its indexes.
	logBytesPerToken = 24
	// growthHorizon is the number of a turn's next tokens for which memory is reserved.
	growthHorizon = 8192
)

// accounts is what one session has contributed to the node's totals. update derives all of
// it from the session's state, so no other code has to remember a total.
type accounts struct {
	usage           admission.Usage
	counts          sessionCounts
	tenantUsage     tenant.Usage
	watches         []watch
	eviction, cache lruEntry
	// reviewedSerial is peerTable.serial as of the session's last review.
	reviewedSerial uint64
}

func (a *accounts) update(s *session) {
	n := s.node
	n.blocks.SetPinned(&s.blocks.List, s.blocks.isNeeded())
	usage := s.computeUsage()
	n.ledger.UpdateUsage(&a.usage, &usage)
	a.eviction.moveTo(s, n.evictor.selectList(s))

	counts, tenantUsage := s.computeCounts()
	n.census.replaceCounts(&a.counts, counts)
	n.census.replaceTenantUsage(s.key, &a.tenantUsage, tenantUsage)
	if counts.cached > 0 {
		a.cache.moveTo(s, &n.evictor.caches)
	} else {
		a.cache.moveTo(s, nil)
	}

	var buffer [8]watch
	if watches := s.appendWatches(buffer[:0]); !slices.Equal(watches, a.watches) {
		n.peers.addWatches(watches, 1)
		n.peers.addWatches(a.watches, -1)
		a.watches = append(a.watches[:0], watches...)
	}
}

// claimCapacity updates the accounts after a change of s, and returns the resource, if any,
// that the change exhausts. The caller then reverts it.
func (a *accounts) claimCapacity(s *session, priority wire.AdmissionPriority) admission.Resource {
	claim := admission.Claim{Priority: priority, Before: a.usage, ReservedBefore: s.node.ledger.GetReservedBytes()}
	s.blocks.followLog()
	a.update(s)
	claim.After = a.usage
	return s.node.ledger.FindShortage(&claim)
}

func (a *accounts) hasChangedPeer(peers *peerTable) bool {
	return slices.ContainsFunc(a.watches, func(w watch) bool { return peers.GetPeer(w.peer).State.changeSerial > a.reviewedSerial })
}

// listLossyPeers returns the watched peers with which frames were lost since the last review.
func (a *accounts) listLossyPeers(peers *peerTable) (ids []wire.MemberID) {
	if a.reviewedSerial == peers.serial {
		return nil
	}
	for _, w := range a.watches {
		if peers.GetPeer(w.peer).State.lossSerial > a.reviewedSerial && !slices.Contains(ids, w.peer) {
			ids = append(ids, w.peer)
		}
	}
	return ids
}

// getGrowthBytes returns the memory to reserve for a turn that may generate tokenCount more tokens.
func (n *node) getGrowthBytes(tokenCount int) int64 {
	tokenCount = min(tokenCount, growthHorizon)
	return n.getBlockBytes(n.countBlocks(tokenCount+n.config.Engine.TokensPerBlock-1)) + int64(tokenCount)*logBytesPerToken
}

// hasTurn reports whether a turn is running or is being admitted.
func (s *session) hasTurn() bool {
	return s.log.IsRunning() || (s.owner != nil && s.owner.admission != nil) || (s.follower != nil && s.follower.reservedUntil != 0)
}

// getSize returns the Blocks and Streams of the session's admission.Usage as a member.
func (s *session) getSize() (blockCount, streamCount int) {
	if s.hasTurn() {
		streamCount = 1
	}
	return max(s.node.countBlocks(len(s.log.GetTokens())), 1), streamCount
}

// findClaimingRecord returns the record for whose epoch the node keeps capacity, or nil. An
// owner keeps its claim until its handover has succeeded.
func (s *session) findClaimingRecord() *wire.Record {
	if s.proposer != nil && s.proposer.GetNext().Owner == s.node.self && s.proposer.Kind != reconfig.KindMove {
		return s.proposer.GetNext()
	}
	for _, proposal := range s.proposals {
		if proposal.IsAccepted && s.owner == nil {
			return &proposal.Next
		}
	}
	if s.role >= wire.RoleLearner {
		return &s.record
	}
	return nil
}

// getAnnouncedLength returns the length that the log will have once the node has fetched it.
func (s *session) getAnnouncedLength() int {
	length := s.log.GetReceivedLength()
	for _, proposal := range s.proposals {
		length = max(length, proposal.Checkpoint.Length)
	}
	if s.follower != nil {
		length = max(length, s.follower.GetOwnerLength())
	}
	return length
}

func (s *session) computeUsage() (usage admission.Usage) {
	n := s.node
	if s.isRemoved {
		return usage
	}
	usage.LogBytes = sessionOverhead + s.log.GetMemorySize() + int64(s.getAnnouncedLength()-s.log.GetReceivedLength())
	record := s.findClaimingRecord()
	if record == nil {
		usage.IsSpare = !s.isDependent()
		return usage
	}
	usage.Blocks, usage.Streams = s.getSize()
	switch {
	case s.owner != nil && s.owner.admission != nil:
		usage.GrowthBytes = s.owner.admission.reserve.GrowthBytes
	case s.follower != nil && s.follower.reservedUntil != 0:
		usage.GrowthBytes = s.follower.reservedBytes
	case !s.blocks.isSuspended:
		usage.GrowthBytes = n.getGrowthBytes(s.log.CountRemainingTokens())
	}
	setPeer := func(index int, id wire.MemberID) {
		usage.Peers[index] = admission.Peer{ID: id, Domain: n.peers.getDomain(n.peers.GetPeer(id))}
	}
	if record.Owner != n.self {
		usage.Role = wire.RoleBuddy
		setPeer(0, record.Owner)
		return usage
	}
	usage.Role = wire.RoleOwner
	usage.Standby = s.standby
	for index, buddy := range record.Buddies {
		setPeer(index, buddy)
	}
	if s.owner != nil && s.owner.mover.getLearner() != 0 {
		setPeer(len(record.Buddies), s.owner.mover.getLearner())
	}
	return usage
}

// appendWatches appends the peers on which the session depends. A buddy watches the standby
// too, so that their connection exists before a failover needs it.
func (s *session) appendWatches(watches []watch) []watch {
	level := watchIdle
	if s.isUrgent() || (s.owner != nil && s.owner.leader.HasUncommitted()) {
		level = watchUrgent
	}
	isProtected := s.accounts.counts.repairing == 0
	switch {
	case s.owner != nil:
		for _, progress := range s.owner.leader.ListFollowers() {
			if progress.Role != wire.RoleStandby {
				watches = append(watches, watch{progress.ID, level, isProtected && progress.Role == wire.RoleBuddy})
			}
		}
		for _, gateway := range s.owner.outlet.ListAttached() {
			watches = append(watches, watch{peer: gateway, level: watchGateway})
		}
	case s.role == wire.RoleBuddy:
		watches = append(watches, watch{s.record.Owner, level, isProtected && s.record.Buddies[0] == s.node.self})
	case s.follower != nil:
		watches = append(watches, watch{peer: s.record.Owner, level: watchIdle})
	}
	if s.isMember() && s.standby != 0 && s.standby != s.node.self {
		watches = append(watches, watch{peer: s.standby, level: watchIdle})
	}
	if s.proposer != nil {
		for _, candidate := range s.proposer.ListUnprepared() {
			watches = append(watches, watch{peer: candidate, level: watchUrgent})
		}
	}
	for _, proposal := range s.proposals {
		watches = append(watches, watch{peer: proposal.Next.Proposer, level: watchUrgent})
	}
	return watches
}
