package session

import (
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/sessionstats"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// updateAccounts derives all that the session contributes to the node's totals from its state,
// so that no other code has to remember a total.
func (s *Session) updateAccounts() {
	var usage admission.Usage
	var counts sessionstats.Entry
	if !s.position.IsRemoved() {
		usage = s.computeUsage()
		s.addRestoreUsage(&usage)
		counts = s.computeCounts()
		counts.RepairingIdle = countIf(counts.Repairing > 0 && !s.log.IsRunning())
	}
	s.blocks.SetUsage(&usage)
	s.node.Stats.UpdateEntry(s.key, &s.counts, &counts)
	var buffer [8]peers.Watch
	s.node.Peers.SetWatches(&s.watches, s.appendWatches(buffer[:0]))
}

// claimCapacity updates the accounts after a change of s, and returns the resource, if any,
// that the change exhausts. The caller then reverts it.
func (s *Session) claimCapacity(priority wire.AdmissionPriority) wire.Resource {
	claim := admission.Claim{Priority: priority, Before: *s.blocks.GetUsage(), ReservedBefore: s.node.Ledger.GetReservedBytes()}
	s.blocks.FollowLog()
	s.updateAccounts()
	claim.After = *s.blocks.GetUsage()
	if claim.After.Role == wire.RoleNone { // a standby or a spare
		return s.node.Ledger.FindStandbyShortage(0)
	}
	return s.node.Ledger.FindShortage(&claim)
}

// HasDependentTurn implements memory.Session.
func (s *Session) HasDependentTurn() bool {
	return s.hasTurn() && s.findClaimingRecord() != nil && !s.omitsBlocks()
}

// hasTurn reports whether a turn is running or is being admitted.
func (s *Session) hasTurn() bool {
	return s.log.IsRunning() || (s.owner != nil && s.owner.pending != nil) || (s.follower != nil && s.follower.reservedUntil != 0)
}

// getSize returns the session's admission.Usage as a member. Its Blocks are what a new buddy would copy.
func (s *Session) getSize() admission.Share {
	if s.log.IsLogOnly() {
		return admission.Share{Streams: countIf(s.hasTurn()), Blocks: 1}
	}
	return admission.Share{Streams: countIf(s.hasTurn()), Blocks: s.countContextBlocks()}
}

func (s *Session) countContextBlocks() int {
	settings := s.node.Settings
	return max(settings.CountFittingBlocks(settings.GetContextBytes(len(s.log.GetTokens()))), 1)
}

// findClaimingRecord returns the record for whose epoch the node keeps the capacity for blocks, or
// nil. An owner keeps its claim until its handover has succeeded.
func (s *Session) findClaimingRecord() *wire.Record {
	if s.change != nil && s.change.GetNext().Owner == s.node.Settings.Self.ID && s.change.Kind != reconfig.KindMove {
		return s.change.GetNext()
	}
	for _, proposal := range s.proposals {
		if proposal.IsAccepted && s.owner == nil && !s.isStandbyOf(&proposal.Next) {
			return &proposal.Next
		}
	}
	if s.role >= wire.RoleLearner {
		return &s.record
	}
	return nil
}

func (s *Session) computeUsage() (usage admission.Usage) {
	n := s.node
	usage.LogBytes = n.Settings.GetSessionBytes() + s.log.GetMemorySize() + int64(s.getAnnouncedLength()-s.log.GetReceivedLength())
	record := s.findClaimingRecord()
	if record == nil {
		f := s.follower
		usage.IsSpare = !s.isDependent() && (f == nil || f.GetAssignment().IsLogOnly) // rule 24
		if f != nil && f.reservedUntil != 0 && f.IsLogComplete() {
			usage.LogBytes += f.reservedBytes
		}
		return usage
	}
	size := s.getSize()
	usage.Blocks = size.Blocks
	usage.Streams = size.Streams
	usage.IsFlex = size.Streams > 0 && s.getTier() == wire.TierFlex
	switch {
	case s.owner != nil && s.owner.pending != nil:
		usage.GrowthBytes = s.owner.pending.reserve.GrowthBytes
	case s.follower != nil && s.follower.reservedUntil != 0:
		usage.GrowthBytes = s.follower.reservedBytes
	case !s.blocks.IsSuspended():
		usage.GrowthBytes = s.blocks.GetGrowthBytes()
	}
	usage.TurnBlocks = size.Streams * (s.countContextBlocks() + n.Settings.CountFittingBlocks(usage.GrowthBytes))
	if s.owner != nil && !s.blocks.IsSuspended() {
		usage.DuplicateBytes = n.Settings.GetBlockBytes(s.owner.runner.CountDuplicateBlocks())
		if s.owner.runner.IsOpen() { // The engine's next snapshot is in no list yet.
			usage.DuplicateBytes += n.Settings.GetSnapshotBytes()
			usage.GrowthBytes = max(usage.GrowthBytes-n.Settings.GetSnapshotBytes(), 0)
		}
	}
	usage.IsLogOnly = s.log.IsLogOnly()
	if s.omitsBlocks() {
		usage.GrowthBytes = n.Settings.GetLogGrowthBytes(usage.GrowthBytes, s.log.GetFeatures())
	}
	setPeer := func(index int, id wire.MemberID) {
		usage.Peers[index] = admission.Peer{ID: id, Domain: n.Peers.GetDomain(n.Peers.GetPeer(id))}
	}
	if record.Owner != n.Settings.Self.ID {
		usage.Role = wire.RoleBuddy
		setPeer(0, record.Owner)
		return usage
	}
	usage.Role = wire.RoleOwner
	buddies := record.Buddies[:s.countBuddies(record)]
	for index, buddy := range buddies {
		setPeer(index, buddy)
	}
	if s.owner != nil && s.owner.mover.GetLearner() != 0 {
		setPeer(len(buddies), s.owner.mover.GetLearner())
	}
	if usage.Standby = s.getSpare(); len(buddies) < len(record.Buddies) {
		usage.Standby = record.Buddies[len(buddies)]
	}
	return usage
}

// appendWatches appends the peers on which the session depends. A member watches the other
// followers too, so that their connection exists before a failover needs it.
func (s *Session) appendWatches(watches []peers.Watch) []peers.Watch {
	level := peers.LevelIdle
	if s.isUrgent() {
		level = peers.LevelUrgent
	}
	isProtected := s.counts.Repairing == 0
	switch {
	case s.owner != nil:
		for _, progress := range s.owner.followers.ListFollowers() {
			watch := peers.Watch{Peer: progress.ID, Level: level, IsProtecting: isProtected && s.record.HasMember(progress.ID)}
			if !progress.IsVoter && progress.Role == wire.RoleStandby {
				watch.Level = peers.LevelIdle
			}
			watches = append(watches, watch)
		}
		for _, gateway := range s.owner.publisher.ListAttached() {
			watches = append(watches, peers.Watch{Peer: gateway, Level: peers.LevelGateway})
		}
	case s.IsMember():
		watches = append(watches, peers.Watch{Peer: s.record.Owner, Level: level, IsProtecting: isProtected && s.record.Buddies[0] == s.node.Settings.Self.ID})
		for _, id := range [...]wire.MemberID{s.getOtherVoter(), s.lastSpare} {
			if id != 0 && id != s.node.Settings.Self.ID {
				watches = append(watches, peers.Watch{Peer: id, Level: peers.LevelIdle})
			}
		}
	case s.follower != nil:
		watches = append(watches, peers.Watch{Peer: s.record.Owner, Level: peers.LevelIdle})
	}
	if s.change != nil {
		for _, candidate := range s.change.ListUnprepared() {
			watches = append(watches, peers.Watch{Peer: candidate, Level: level})
		}
	}
	for _, proposal := range s.proposals {
		watches = append(watches, peers.Watch{Peer: proposal.Next.Proposer, Level: level})
	}
	return watches
}
