package session

import (
	"github.com/caldera-inference/tandem/internal/node/copier"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// GetCopy returns the session's part of the node's copier.Copier.
func (s *Session) GetCopy() *copier.Copy { return &s.copy }

// GetEpoch implements copier.Session.
func (s *Session) GetEpoch() uint64 { return s.record.Epoch }

// AppendMissingRanges implements copier.Session.
func (s *Session) AppendMissingRanges(ranges []copier.Range) []copier.Range {
	length := s.log.GetReceivedLength()
	for _, p := range s.proposals {
		if length < p.GetRequiredLength() {
			ranges = append(ranges, copier.Range{Source: p.Next.Proposer, Object: wire.ObjectLog, Priority: p.TransferPriority, From: length, To: p.GetRequiredLength()})
		}
	}
	if s.follower != nil {
		ranges = s.follower.AppendMissingRanges(ranges, s.isDependent(), s.isBuddy())
		ranges = s.appendDrainingSources(ranges)
		s.yieldToDrainedTurns(ranges)
	}
	return ranges
}

// isBuddy reports whether generation waits for a follower's blocks, now or in a proposed epoch.
func (s *Session) isBuddy() bool {
	return s.role == wire.RoleBuddy || (s.isChanging() && (s.role == wire.RoleLearner || s.findClaimingRecord() != nil))
}

// appendDrainingSources lets a draining buddy supply the blocks of its replacement too. It
// sends nothing else, whereas the owner's link also carries the streams that it handed over.
// An unhealthy buddy is no source: each request that its network loses stalls the copy.
func (s *Session) appendDrainingSources(ranges []copier.Range) []copier.Range {
	for _, missing := range ranges {
		if missing.Object != wire.ObjectBlocks || missing.Priority != wire.TransferRepair || missing.Snapshot != 0 {
			continue
		}
		for _, id := range s.record.Buddies[:s.countBuddies(&s.record)] {
			if id == s.node.Settings.Self.ID {
				continue
			}
			if load := &s.node.Peers.GetPeer(id).Load; load.IsShuttingDown() && !load.Has(wire.LoadLeaving) {
				missing.Source = id
				ranges = append(ranges, missing)
			}
		}
	}
	return ranges
}

// yieldToDrainedTurns lowers the priority of a repair's blocks while the node copies those of another turn
// from an owner that is shutting down. That owner would have handed over if any other node had them.
func (s *Session) yieldToDrainedTurns(ranges []copier.Range) {
	if s.counts.DrainedTurns > 0 || s.node.Stats.GetTotals().DrainedTurns == 0 {
		return
	}
	for index, missing := range ranges {
		if missing.Object == wire.ObjectBlocks && missing.Priority == wire.TransferRepair {
			ranges[index].Priority = wire.TransferStandby
		}
	}
}

// AcceptsLog implements copier.Session.
func (s *Session) AcceptsLog() bool {
	return s.follower != nil || (s.owner == nil && len(s.proposals) > 0)
}

// ExtendLog implements copier.Session.
func (s *Session) ExtendLog(offset int, data []byte) error {
	s.QueueReconcile()
	err := s.log.WriteAt(offset, data)
	if s.follower != nil {
		s.followLog()
		if !s.isBuddy() {
			s.follower.ResetBase()
		}
		s.follower.SendAck()
	}
	return err
}

// ReportBlocks implements copier.Session.
func (s *Session) ReportBlocks() {
	if s.follower == nil {
		return
	}
	target := s.blocks.GetSnapshotTarget()
	s.follower.ReportBlocks()
	if s.blocks.GetSnapshotTarget() != target {
		s.QueueReconcile()
	}
}

// getAnnouncedLength returns the length that the log will have once the node has fetched it.
func (s *Session) getAnnouncedLength() int {
	length := s.log.GetReceivedLength()
	for _, proposal := range s.proposals {
		length = max(length, proposal.GetRequiredLength())
	}
	if s.follower != nil {
		length = max(length, s.follower.GetOwnerLength())
	}
	return min(length, wire.MaxLogSize)
}

func (s *Session) reconcileBlocks() {
	n := s.node
	if s.follower != nil {
		s.blocks.Reconcile(n.Now.Monotonic, false, s.follower.CountOwnerBlocks())
		n.Copier.StopPrefixCopy(&s.copy)
		return
	}
	s.blocks.Reconcile(n.Now.Monotonic, s.owner != nil && s.owner.runner.IsOpen(), 0)
	n.Copier.ReconcilePrefixCopy(&s.copy)
}

// HandleEviction does what the node's memory.Manager requires.
func (s *Session) HandleEviction(eviction memory.Eviction) {
	switch eviction {
	case memory.EvictionLog:
		if s.follower != nil {
			s.resignRole()
		}
		s.remove()
		return
	case memory.EvictionTurn:
		s.updateAccounts()
	case memory.EvictionResidency:
		if s.owner != nil {
			s.owner.isEvictionDue = true
		}
	case memory.EvictionCache:
		if s.owner != nil && s.owner.claim.IsBillDeferred() { // No quota covers an erased turn, so it must not pin its log.
			s.owner.claim.SettleBill()
		}
		if s.log.GetLastTurn().IsErased { // The gateway of an earlier turn may still need its events.
			s.readerDeadline = max(s.readerDeadline, s.usedAt.Add(getReaderTimeout(s.node.Settings)))
		}
		s.usedAt = min(s.usedAt, s.node.Now.Monotonic.Add(-s.node.Settings.CacheTimeout))
	}
	s.QueueReconcile()
}
