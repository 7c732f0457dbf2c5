package session

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/session/follower"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ObserveRecord is the only transition between epochs. record must have been the
// directory's record of the session at some time.
func (s *Session) ObserveRecord(record wire.Record) {
	if record.Epoch <= s.record.Epoch || !record.IsValid() {
		return
	}
	n := s.node
	previous, formerOwner, formerChange := s.record, s.owner, s.change
	isKeptInStore := formerOwner != nil && formerOwner.isKeptInStore()
	hasWon := formerChange != nil && record.Proposer == n.Settings.Self.ID && formerChange.IsCurrentAttempt(record.Attempt)
	winner := s.proposals.ResolveRecord(&record, n.Peers)
	start := s.findStartCheckpoint(&record, hasWon, winner)

	s.record = record
	if record.Owner != previous.Owner {
		n.Copier.CancelIfStalled(previous.Owner)
	}
	notified := previous.ListMembers()
	if formerChange != nil && !hasWon {
		formerChange.ReleaseCandidates()
	}
	if formerOwner != nil {
		notified = append(notified, formerOwner.stop(hasWon && record.Owner == n.Settings.Self.ID)...)
	}
	// A swap of the node may have started an epoch that record has already replaced.
	if formerOwner != nil || formerChange != nil || record.Owner == n.Settings.Self.ID {
		s.announceRecord(append(notified, s.lastSpare))
	}
	s.startEpoch(start, formerOwner, append([]wire.MemberID{s.lastSpare}, notified...))
	if hasWon {
		s.completeChange(formerChange)
	} else if winner != nil && s.owner != nil {
		event := s.reporter.NewEvent(telemetry.EventReconfigured, telemetry.Cause(winner.Cause))
		event.Peer = n.Peers.GetName(previous.Owner)
		s.reporter.Report(event)
	}
	if record.IsLostByReset() && formerOwner != nil && !isKeptInStore {
		s.reporter.ReportEvent(telemetry.EventFailed, telemetry.Cause(record.Failure))
	}
	if formerChange != nil {
		formerChange.answerCalls(wire.Reply{Code: wire.CodeRetry, Record: record})
	}
	if record.Failure != "" {
		s.remove()
	}
}

// findStartCheckpoint returns the checkpoint from which the node starts the epoch of
// record, or nil if it is not a member. That checkpoint covers every committed entry.
func (s *Session) findStartCheckpoint(record *wire.Record, hasWon bool, winner *reconfig.Proposal) *wire.Checkpoint {
	var start wire.Checkpoint
	switch {
	case !record.HasMember(s.node.Settings.Self.ID):
		return nil
	case hasWon && s.owner != nil && record.Owner == s.node.Settings.Self.ID:
		start = s.owner.getCheckpoint()
	case hasWon && s.owner != nil:
		start = s.owner.followers.GetCommitted().Checkpoint // rule 19
	case hasWon:
		start = s.change.GetCheckpoint()
		s.committedLength = s.change.GetPreparedLength()
	case winner != nil && winner.IsJoint && s.follower != nil:
		applied, _ := s.follower.GetApplied()
		start = *applied
	case winner != nil && !winner.IsJoint:
		start = winner.Checkpoint
		s.committedLength = start.Length
	default:
		return nil
	}
	return &start
}

// startEpoch takes the node's role in s.record. holders had the session in the previous epoch.
func (s *Session) startEpoch(start *wire.Checkpoint, formerOwner *owner, holders []wire.MemberID) {
	formerRole := s.role
	hadTurn, tier := s.hasTurn(), s.getTier()
	s.role = wire.RoleNone
	s.owner = nil
	s.follower = nil
	s.change = nil
	s.isRequested = false
	s.isSwept = false
	s.lastSpare = 0
	if start == nil {
		s.log.Truncate(s.committedLength) // rule 20
	} else {
		s.log.Truncate(start.Length)
	}
	s.committedLength = min(s.committedLength, s.log.GetReceivedLength())
	if start == nil || s.log.GetLength() != start.Length || s.log.CountTurns() == 0 {
		if formerRole != wire.RoleNone {
			s.usedAt = s.node.Now.Monotonic
		}
		s.blocks.FollowLog()
		return
	}
	s.firstUnbilledTurn = cmp.Or(s.firstUnbilledTurn, start.Turn.FirstUnbilledTurn, uint32(s.log.CountTurns()))
	if s.record.Owner == s.node.Settings.Self.ID {
		s.startOwner(start, formerOwner, holders)
		return
	}
	role := wire.RoleBuddy
	if s.isStandbyOf(&s.record) {
		role = wire.RoleStandby
	}
	s.assignRole(follower.Assignment{Role: role, Priority: wire.AdmissionRepair}, *start, formerRole)
	if formerRole == wire.RoleNone {
		s.usedAt = s.node.Now.Monotonic // It may have missed a turn. The first Append has the exact time.
	}
	if hadTurn && role == wire.RoleBuddy && !s.log.IsRunning() { // the new owner may have that turn
		s.keepCapacity(s.blocks.GetUsage().GrowthBytes, tier)
	}
}

// announceRecord sends s.record to its members and to others.
func (s *Session) announceRecord(others []wire.MemberID) {
	ids := append(s.record.ListMembers(), others...)
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if id != 0 && id != s.node.Settings.Self.ID {
			s.node.Peers.Send(id, &wire.Notice{Record: s.record})
		}
	}
}

// rejectEpoch answers a message of an epoch in which the node has no such role.
func (s *Session) rejectEpoch(to wire.MemberID, epoch uint64) {
	if epoch < s.record.Epoch {
		s.node.Peers.Send(to, &wire.Notice{Record: s.record})
	} else {
		s.node.Peers.Send(to, &wire.Reject{UID: s.uid, Epoch: epoch})
	}
}
