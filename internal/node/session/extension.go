package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// extensionDelay is how long a member waits for the result of its swap before it extends the proposal.
	extensionDelay = 500 * time.Millisecond
	// extensionTimeout is how long it then stays unsealed while the candidate has not confirmed an extension.
	extensionTimeout = time.Second
)

// reconcileExtension lets the epoch continue while the swap of a failover is unresolved, if the
// suspected member has returned. The swap may still be applied, so the node lets an Append commit
// only once its candidate would start the next epoch with it (rule 26).
func (s *Session) reconcileExtension() {
	c, now := s.change, s.node.Now
	isPossible := c.CanExtend() && now.Monotonic.Sub(c.swapAt) >= extensionDelay && s.IsMember() && s.findFailedMember() == 0
	if isPossible && !c.IsExtended() {
		c.BeginExtension(s.getCommittableIndex())
		s.setIndexLimit(c.GetConfirmedIndex())
	}
	wasSealed := s.isSealed()
	c.isUnsealed = isPossible && c.GetExtensionDelay(now.Running) < extensionTimeout
	if wasSealed != s.isSealed() {
		s.updateSeal()
		if s.follower != nil {
			s.follower.SendAck()
		}
	}
	if c.isUnsealed {
		checkpoint, index := s.getLatestCheckpoint()
		c.ExtendProposal(now.Running, &s.log, checkpoint, index, s.node.Settings.Budget.PushBytes)
	}
}

// getCommittableIndex returns the index of the last Append that a sealed member may have let commit.
func (s *Session) getCommittableIndex() uint64 {
	if s.owner != nil {
		return s.owner.followers.GetCommitted().Index
	}
	_, index := s.follower.GetApplied()
	return index
}

// getLatestCheckpoint returns the checkpoint and index of the last Append that a member has sent or applied.
func (s *Session) getLatestCheckpoint() (*wire.Checkpoint, uint64) {
	if s.owner != nil {
		position := s.owner.followers.GetLatest()
		return &position.Checkpoint, position.Index
	}
	return s.follower.GetApplied()
}

// setIndexLimit keeps a member from committing or acknowledging an Append beyond index.
func (s *Session) setIndexLimit(index uint64) {
	if s.owner != nil {
		s.owner.followers.SetIndexLimit(index)
	} else if s.follower != nil {
		s.follower.SetIndexLimit(index)
	}
}

// handleExtensionReply takes a candidate's answer that may confirm an extension.
func (s *Session) handleExtensionReply(from wire.MemberID, reply *wire.PrepareReply) {
	if s.change == nil || !s.change.ConfirmExtension(from, reply) {
		return
	}
	s.change.FailedAt = s.node.Now.Monotonic // The stream has not paused since the suspicion.
	s.setIndexLimit(s.change.GetConfirmedIndex())
	if s.follower != nil {
		s.follower.SendAck()
	}
}

// findExtendedProposal returns the accepted proposal that prepare extends, or nil.
func (s *Session) findExtendedProposal(prepare *wire.Prepare) *reconfig.Proposal {
	for _, proposal := range s.proposals {
		if prepare.Index != 0 && proposal.IsAccepted && proposal.Next.Proposer == prepare.Next.Proposer && proposal.Next.Attempt == prepare.Next.Attempt {
			return proposal
		}
	}
	return nil
}
