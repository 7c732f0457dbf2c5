package session

import (
	"fmt"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ensureSession returns the session that key and uid name, which it adds if necessary, and
// queues its review.
func ensureSession(n *node, key string, uid wire.UID) *session {
	if s := n.sessions.touchSession(uid); s != nil {
		return s
	}
	return addSession(n, key, uid)
}

func handlePrepare(n *node, from wire.MemberID, prepare *wire.Prepare) error {
	if !reconfig.IsValidPrepare(prepare, from, n.self) {
		return fmt.Errorf("prepare of record %+v on %+v: %w", prepare.Next, prepare.Base, wire.ErrMalformed)
	}
	s := ensureSession(n, prepare.Key, prepare.Next.UID)
	// Base was the directory's record, so it resolves earlier proposals.
	s.observeRecord(prepare.Base) // rule 7
	isOutdated := s.record.Epoch > prepare.Base.Epoch
	if isOutdated {
		// A proposer that has lost the swap, and cannot hear the winner, would try forever.
		n.peers.Send(from, &wire.Notice{Record: s.record})
	}
	addsWork := !s.isMember() || prepare.Next.Owner == n.self
	s.accounts.update(s) // a new session has an overhead
	missingBytes := int64(prepare.Checkpoint.Length - s.getAnnouncedLength())
	if s.accounts.usage.IsSpare {
		missingBytes += s.accounts.usage.LogBytes // from now on it cannot be evicted
	}
	lacksMemory := missingBytes > 0 && !n.evictor.fitsAsAdmitted(s, missingBytes) && !s.isMember()
	if isOutdated || lacksMemory || (addsWork && n.health.evacuation != "") || (prepare.IsJoint && s.follower == nil) {
		n.peers.Send(from, &wire.PrepareReply{UID: s.uid, Attempt: prepare.Next.Attempt})
		return nil
	}
	if s.owner == nil {
		if err := s.log.WriteAt(prepare.Checkpoint.Length-len(prepare.Entries), prepare.Entries); err != nil {
			return err
		}
	}
	prepare.TransferPriority = min(prepare.TransferPriority, wire.TransferRepair)
	s.proposals.AddPrepare(n.now.Running, prepare, n.peers)
	s.accounts.update(s)
	return nil
}

// reviewProposals answers the proposals whose log has arrived, and returns when to look again.
func (s *session) reviewProposals() clock.Monotonic {
	n := s.node
	for _, proposal := range s.proposals {
		hasLog := s.log.GetLength() >= proposal.Checkpoint.Length // rule 3
		if hasLog && !proposal.IsAccepted {
			proposal.IsAccepted = true // so that it counts in the claim
			hasCapacity := s.accounts.claimCapacity(s, proposal.Priority) == ""
			isFailover := proposal.Priority == wire.AdmissionRepair && !proposal.IsJoint
			s.proposals.Answer(proposal, hasCapacity || (isFailover && n.evictor.fitsAsAdmitted(s, 0)), n.peers)
		}
	}
	if len(s.proposals) == 0 {
		return clock.Never
	}
	if s.proposals.QueryProposers(n.now.Running, n.peers, n.peers.isSuspected) { // rule 12
		s.needsRead = true
	}
	return s.getRetryTime()
}

// answerQuery answers for the node's attempts. A proposer is a member of the epoch that it
// proposes, so it keeps the session until that epoch has ended.
func answerQuery(n *node, from wire.MemberID, query *wire.Query) {
	s := n.sessions.byUID[query.UID]
	if s != nil && s.proposer != nil && s.proposer.IsCurrentAttempt(query.Attempt) {
		return
	}
	if s != nil && s.record.Proposer == n.self && s.record.Attempt == query.Attempt {
		n.peers.Send(from, &wire.Notice{Record: s.record})
		return
	}
	n.peers.Send(from, (*wire.Abort)(query))
}
