package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/session/proposer"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// incompleteTakeoverDelay holds back a buddy that would have to rebuild.
	incompleteTakeoverDelay = 1300 * time.Millisecond
	// secondTakeoverDelay lets the first of two buddies take over uncontested.
	secondTakeoverDelay = 100 * time.Millisecond
	// takeoverDuration is the time that a buddy gets to take over from an owner with a bad network.
	takeoverDuration = 500 * time.Millisecond
)

// reconcileMembers starts a failover if a member has failed, and returns when to look again.
func (s *Session) reconcileMembers() clock.Monotonic {
	id := s.findFailedMember()
	if id == 0 {
		return clock.Never
	}
	if s.canAbandonMove() {
		s.abandonChange(wire.Reply{})
	}
	failed := s.node.Peers.GetPeer(id)
	if s.change != nil {
		return s.getRetryTime()
	}
	if !s.isUrgent() && !peers.IsDown(failed) && !s.wasRejectedBy(id) {
		return clock.Never
	}
	if failed.IsSuspected() && (failed.GetSuspicionAge() < s.getTakeoverDelay(failed) || failed.AwaitsConfirmation()) {
		return s.getRetryTime()
	}
	if !s.requestFailover() {
		return clock.Never
	}
	s.proposeFailover(failed)
	return s.getRetryTime()
}

// requestFailover is requestWork for the replacement of the failed member. A session that has lost
// only its standby waits for those that have lost their owner or buddy.
func (s *Session) requestFailover() bool {
	if s.owner != nil && s.owner.followers.FindFailedBuddy() == 0 {
		return s.requestWork(sessiontable.WorkStandby)
	}
	return s.requestWork(sessiontable.WorkRepair)
}

func (s *Session) wasRejectedBy(follower wire.MemberID) bool {
	return s.owner != nil && s.owner.followers.FindFollower(follower).HasRejected
}

// findFailedMember returns the peer that the node has to replace, or 0.
func (s *Session) findFailedMember() wire.MemberID {
	n := s.node
	isWorking := func(id wire.MemberID) bool {
		member := n.Peers.GetPeer(id)
		return !peers.IsDown(member) && (!member.IsSuspected() || !s.isUrgent())
	}
	switch {
	case s.owner != nil:
		return s.owner.followers.FindFailedVoter()
	case s.role == wire.RoleBuddy && s.hasTurnOfOtherEngine() && n.Peers.HasOtherEngine(s.record.Owner) && !n.Peers.GetPeer(s.record.Owner).HasEnded():
		return 0 // only the silent owner can continue the turn
	case s.role == wire.RoleBuddy && (n.Peers.IsSuspected(s.record.Owner) || n.Now.Running < s.follower.takeoverUntil),
		s.hasVote() && !slices.ContainsFunc(s.record.ListMembers(), isWorking):
		return s.record.Owner
	}
	return 0
}

// reconcileDegradedOwner lets a buddy take over from an owner that answers, because a handover
// would need several round trips on that owner's link. The buddy tries once, for
// takeoverDuration, so the stream continues if no candidate or directory is available.
func (s *Session) reconcileDegradedOwner() {
	if s.follower.takeoverUntil == 0 && s.isUrgent() && !s.needsRebuild() && !s.node.Health.IsEvacuating() {
		s.follower.takeoverUntil = s.node.Now.Running.Add(takeoverDuration)
	}
}

func (s *Session) hasTurnOfOtherEngine() bool {
	return s.log.IsRunning() && s.log.HasOtherFingerprint(s.node.Settings.Fingerprint)
}

// needsRebuild reports whether the running turn would have to wait for blocks on this node.
func (s *Session) needsRebuild() bool { return s.log.IsRunning() && s.blocks.NeedsRebuild() }

// getTakeoverDelay lets a better successor, or a silent owner that returns, go first.
func (s *Session) getTakeoverDelay(owner *peers.Peer) time.Duration {
	if s.role != wire.RoleBuddy {
		return 0
	}
	if s.needsRebuild() && (!owner.IsRefused() || len(s.record.Buddies) > 1) {
		return incompleteTakeoverDelay
	}
	isBuddyProposal := func(proposal *reconfig.Proposal) bool { return proposal.Next.Proposer != owner.ID }
	first := s.record.Buddies[0]
	if (first != s.node.Settings.Self.ID && !s.node.Peers.IsSuspected(first)) || slices.ContainsFunc(s.proposals, isBuddyProposal) {
		return secondTakeoverDelay
	}
	return 0
}

// proposeFailover makes the node the owner, with a replacement for failed.
func (s *Session) proposeFailover(failed *peers.Peer) {
	failover := proposer.Failover{Failed: failed, Standby: s.getStandby(), IsUrgent: s.isUrgent(), HasResigned: s.wasRejectedBy(failed.ID)}
	if s.owner != nil {
		s.owner.releaseEvents() // A done event that has waited for a failed standby must not wait for the directory.
		checkpoint := s.owner.getCheckpoint()
		failover.Checkpoint = &checkpoint
	} else {
		failover.Checkpoint, _ = s.follower.GetApplied()
	}
	s.startChange(proposer.NewFailover(s.node.Proposers, s.getBase(), failover))
}
