package session

import (
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// HandlePrepare takes a valid proposal that names the node.
func (s *Session) HandlePrepare(prepare *wire.Prepare) error {
	n, from := s.node, prepare.Next.Proposer
	// Base was the directory's record, so it resolves earlier proposals.
	s.ObserveRecord(prepare.Base) // rule 7
	isOutdated := s.record.Epoch > prepare.Base.Epoch
	if isOutdated {
		// A proposer that has lost the swap, and cannot hear the winner, would try forever.
		n.Peers.Send(from, &wire.Notice{Record: s.record})
	}
	extended := s.findExtendedProposal(prepare)
	addsWork := extended == nil && (!s.IsMember() || prepare.Next.Owner == n.Settings.Self.ID)
	s.updateAccounts() // a new session has an overhead
	missingBytes := int64(prepare.Checkpoint.Length - s.getAnnouncedLength())
	if s.blocks.GetUsage().IsSpare {
		missingBytes += s.blocks.GetUsage().LogBytes // from now on it cannot be evicted
	}
	var shortage wire.Resource
	switch {
	case missingBytes <= 0 || s.IsMember():
	case s.isStandbyOf(&prepare.Next) && !prepare.IsJoint:
		shortage = n.Ledger.FindStandbyShortage(missingBytes)
	default:
		shortage = n.Ledger.FindLogShortage(missingBytes, prepare.Priority)
	}
	// A create tries several buddies in turn, so each refusal must not cost a copy of its log.
	if shortage == "" && !prepare.Base.Exists() && s.log.GetLength()+len(prepare.Entries) < prepare.Checkpoint.Length && !s.isStandbyOf(&prepare.Next) {
		shortage = n.Ledger.GetTierView(prepare.Tier).FindBuddyShortage(prepare.Priority, n.Peers.GetDomain(n.Peers.GetPeer(from)), 1)
	}
	if isOutdated || shortage != "" || (addsWork && n.Health.IsEvacuating()) || (prepare.IsJoint && s.follower == nil) {
		n.Peers.Send(from, &wire.PrepareReply{UID: s.uid, Attempt: prepare.Next.Attempt, Resource: shortage})
		return nil
	}
	if s.owner == nil {
		if err := s.log.WriteAt(prepare.Checkpoint.Length-len(prepare.Entries), prepare.Entries); err != nil {
			return err
		}
	}
	prepare.TransferPriority = min(prepare.TransferPriority, wire.TransferRepair)
	if extended != nil {
		extended.AddExtension(prepare)
	} else {
		s.proposals.AddPrepare(n.Now.Running, prepare, n.Peers)
	}
	s.updateAccounts()
	return nil
}

// reconcileProposals answers the proposals whose log has arrived, and returns when to look again.
func (s *Session) reconcileProposals() clock.Monotonic {
	n := s.node
	for _, proposal := range s.proposals {
		if proposal.ApplyExtension(s.log.GetLength()) {
			s.proposals.Answer(proposal, true, n.Peers)
		}
		hasLog := s.log.GetLength() >= proposal.Checkpoint.Length // rule 3
		if hasLog && !proposal.IsAccepted {
			proposal.IsAccepted = true // so that it counts in the claim
			// A standby and a failover need only the log. If the blocks exceed the memory, a backed turn is suspended.
			if isFailover := proposal.Priority == wire.AdmissionRepair && !proposal.IsJoint; !isFailover && !s.isStandbyOf(&proposal.Next) {
				proposal.Shortage = s.claimCapacity(proposal.Priority)
			}
			s.proposals.Answer(proposal, proposal.Shortage == "", n.Peers)
		}
	}
	if len(s.proposals) == 0 {
		return clock.Never
	}
	if s.proposals.QueryProposers(n.Now.Running, n.Peers, n.Peers.IsSuspected) { // rule 12
		s.needsRead = true
	}
	return s.getRetryTime()
}

// HandleQuery answers for the node's attempts. A proposer is a member of the epoch that it
// proposes, so it keeps the session until that epoch has ended.
func (s *Session) HandleQuery(from wire.MemberID, query *wire.Query) {
	n := s.node
	if s.change != nil && s.change.IsCurrentAttempt(query.Attempt) {
		return
	}
	if s.record.Proposer == n.Settings.Self.ID && s.record.Attempt == query.Attempt {
		n.Peers.Send(from, &wire.Notice{Record: s.record})
		return
	}
	n.Peers.Send(from, (*wire.Abort)(query))
}

// HandleAbort drops a proposal on its proposer's word (rule 5).
func (s *Session) HandleAbort(from wire.MemberID, abort *wire.Abort) {
	s.proposals.RemoveAttempt(from, abort.Attempt)
}
