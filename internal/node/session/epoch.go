package session

import (
	"math"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/arbiter"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// requestRead makes the next review read the record.
func (s *session) requestRead() {
	s.needsRead = true
	s.node.sessions.queueReview(s)
}

// reviewDirectory issues the directory request that is due, if any, and returns when to look again.
func (s *session) reviewDirectory() clock.Monotonic {
	n := s.node
	if s.proposer != nil {
		s.proposer.review()
		return s.getRetryTime()
	}
	registration := n.arbiter.GetRegistration()
	if !s.isDependent() {
		s.needsRead = false
		s.verifiedIn = registration
	}
	isUnverified := registration != 0 && s.verifiedIn != registration // rule 10
	if !s.needsRead && !isUnverified {
		return clock.Never
	}
	if s.directoryCall == 0 {
		if !s.requestChange() {
			return clock.Never
		}
		request := wire.DirectoryRequest{Action: wire.DirectoryRead}
		if !s.record.Exists() {
			request.Registration = s.proposals[0].Registration
		}
		s.needsRead = false
		s.callDirectory(request)
	}
	return s.getRetryTime()
}

func (s *session) callDirectory(request wire.DirectoryRequest) {
	n := s.node
	var relay wire.MemberID
	if !n.arbiter.IsConnected(n.now.Running) {
		relay = n.peers.selectDirectoryRelay(n.random.IntN(math.MaxInt32))
	}
	request.Key = s.key
	s.directoryCall = n.arbiter.StartCall(n.now.Running, request, arbiter.Call{UID: s.uid, KnownEpoch: s.record.Epoch}, relay)
}

// completeDirectoryCall passes result to the session that asked for it.
func completeDirectoryCall(n *node, result *wire.DirectoryResult) {
	call, exists := n.arbiter.TakeCall(result.ID)
	s := n.sessions.byUID[call.UID]
	if !exists || s == nil {
		return
	}
	// Only the latest request belongs to the current proposer.
	var requester *proposer
	if s.directoryCall == result.ID {
		s.directoryCall = 0
		requester = s.proposer
	}
	if result.Err != nil && requester == nil {
		s.needsRead = true
		n.sessions.scheduleReview(s, true, s.getRetryTime())
		return
	}
	n.sessions.queueReview(s)
	if previous := s.record; result.Err == nil {
		s.applyDirectoryRecord(result, &call)
		// The proposer of the new record may be unable to reach the directory.
		if requester == nil && s.record.Epoch > previous.Epoch {
			s.announceRecord(previous.ListMembers())
		}
	}
	if requester != nil && s.proposer == requester {
		requester.handleResult(result)
	}
}

// applyDirectoryRecord interprets a result. The record was absent or older than
// call.KnownEpoch only before the call started.
func (s *session) applyDirectoryRecord(result *wire.DirectoryResult, call *arbiter.Call) {
	record := result.Record
	s.verifiedIn = call.Registration
	switch {
	case record.UID == s.uid && record.Epoch >= call.KnownEpoch: // rule 10
		s.observeRecord(record)
	case record.UID == s.uid:
		// The directory was restored from a backup. Continuing could roll back.
		s.observeEnd(wire.CodeSessionLost)
	case call.KnownEpoch > 0 || (result.RegistrationEnded && s.proposer == nil): // rule 11
		s.observeEnd(result.GetAbsenceCause(s.node.now.Monotonic.Sub(s.addedAt)))
	}
}

func (s *session) observeEnd(code wire.Code) {
	record := wire.Record{UID: s.uid, Epoch: s.record.Epoch + 1, Failure: code}
	if s.proposer != nil && s.proposer.GetNext().Failure == code {
		record = *s.proposer.GetNext()
	}
	s.observeRecord(record)
}

// observeRecord is the only transition between epochs. record must have been the
// directory's record of the session at some time.
func (s *session) observeRecord(record wire.Record) {
	if record.Epoch <= s.record.Epoch || !record.IsValid() {
		return
	}
	n := s.node
	previous, formerOwner, formerProposer := s.record, s.owner, s.proposer
	hasWon := formerProposer != nil && record.Proposer == n.self && formerProposer.IsCurrentAttempt(record.Attempt)
	winner := s.proposals.ResolveRecord(&record, n.peers)
	start := s.findStartCheckpoint(&record, hasWon, winner)

	s.record = record
	if record.Owner != previous.Owner && n.fetcher.IsStalled(previous.Owner) {
		// A block with a pending request is not requested from the new owner.
		n.fetcher.CancelSource(previous.Owner, wire.ObjectBlocks)
	}
	notified := previous.ListMembers()
	if formerProposer != nil && !hasWon {
		formerProposer.ReleaseCandidates()
	}
	if formerOwner != nil {
		notified = append(notified, formerOwner.stop(hasWon && record.Owner == n.self)...)
	}
	// A swap of the node may have started an epoch that record has already replaced.
	if formerOwner != nil || formerProposer != nil || record.Owner == n.self {
		s.announceRecord(append(notified, s.standby))
	}
	s.startEpoch(start, formerOwner)
	if hasWon {
		formerProposer.complete()
	} else if winner != nil && s.owner != nil {
		event := s.newEvent(EventReconfigured, Cause(winner.Cause))
		event.Peer = n.peers.getName(previous.Owner)
		n.environment.Report(event)
	}
	if formerProposer != nil {
		formerProposer.answerCalls(wire.Reply{Code: wire.CodeRetry, Record: record})
	}
	if record.Failure != "" {
		s.remove()
	}
}

// findStartCheckpoint returns the checkpoint from which the node starts the epoch of
// record, or nil if it is not a member. That checkpoint covers every committed entry.
func (s *session) findStartCheckpoint(record *wire.Record, hasWon bool, winner *reconfig.Proposal) *wire.Checkpoint {
	var start wire.Checkpoint
	switch {
	case !record.HasMember(s.node.self):
		return nil
	case hasWon && s.owner != nil && record.Owner == s.node.self:
		start = s.owner.getCheckpoint()
	case hasWon && s.owner != nil:
		start = s.owner.leader.GetCommitted().Checkpoint // rule 19
	case hasWon:
		start = s.proposer.GetCheckpoint()
		s.committedLength = start.Length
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

// startEpoch takes the node's role in s.record.
func (s *session) startEpoch(start *wire.Checkpoint, formerOwner *owner) {
	hadRole := s.role != wire.RoleNone
	hadTurn := s.hasTurn()
	s.role = wire.RoleNone
	s.owner = nil
	s.follower = nil
	s.proposer = nil
	s.isRequested = false
	if start == nil {
		s.log.Truncate(s.committedLength) // rule 20
	} else {
		s.log.Truncate(start.Length)
	}
	s.committedLength = min(s.committedLength, s.log.GetReceivedLength())
	if start == nil || s.log.GetLength() != start.Length || s.log.CountTurns() == 0 {
		if hadRole {
			s.usedAt = s.node.now.Monotonic
		}
		s.blocks.followLog()
		return
	}
	if s.record.Owner == s.node.self {
		startOwner(s, start, formerOwner)
		return
	}
	startFollower(s, wire.RoleBuddy, *start)
	if hadTurn && !s.log.IsRunning() { // the new owner may have that turn
		s.follower.reserveTurn(s.accounts.usage.GrowthBytes)
	}
}

// announceRecord sends s.record to its members and to others.
func (s *session) announceRecord(others []wire.MemberID) {
	ids := append(s.record.ListMembers(), others...)
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if id != 0 && id != s.node.self {
			s.node.peers.Send(id, &wire.Notice{Record: s.record})
		}
	}
}
