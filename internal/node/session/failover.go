package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/node/session/proposer"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// incompleteTakeoverDelay holds back a follower that would have to rebuild, or that knows of the other's proposal.
	incompleteTakeoverDelay = restorelimit.RebuildDelay
	// maxRebuildDelay leaves a failover time before the gateway ends the stream.
	maxRebuildDelay = 4 * time.Second
	// secondTakeoverDelay lets the better of two followers take over uncontested.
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
	if remaining := s.getTakeoverDelay(failed) - s.getTakeoverAge(failed); failed.IsSuspected() && (remaining > 0 || failed.AwaitsConfirmation()) {
		if s.isUrgent() {
			return s.getRetryTime()
		}
		return max(s.getRetryTime(), s.node.Now.Monotonic.Add(remaining))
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
	if s.node.Health.GetStatus().IsDraining {
		return s.requestWork(sessiontable.WorkFirstLog)
	}
	if s.owner != nil && !slices.ContainsFunc(s.owner.followers.ListBuddies(), s.owner.followers.HasFailed) {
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
	switch {
	case s.owner != nil:
		return s.owner.followers.FindFailedMember()
	case !s.IsMember(): // rule 23
		return 0
	case s.hasTurnOfOtherEngine() && n.Peers.HasOtherEngine(s.record.Owner) && !n.Peers.GetPeer(s.record.Owner).HasEnded():
		return 0 // only the silent owner can continue the turn
	case n.Peers.IsSuspected(s.record.Owner) || n.Now.Running < s.follower.takeoverUntil:
		return s.record.Owner
	}
	return 0
}

// reconcileDegradedOwner lets a buddy take over from an owner that answers, because a handover
// would need several round trips on that owner's link. The buddy tries once, for
// takeoverDuration, so the stream continues if no candidate or directory is available.
func (s *Session) reconcileDegradedOwner() {
	if s.role == wire.RoleBuddy && s.follower.takeoverUntil == 0 && s.isUrgent() && !s.needsRebuild() && !s.node.Health.IsEvacuating() {
		s.follower.takeoverUntil = s.node.Now.Running.Add(takeoverDuration)
	}
}

func (s *Session) hasTurnOfOtherEngine() bool {
	return s.log.IsRunning() && s.log.HasOtherFingerprint(s.node.Settings.Fingerprint)
}

// needsRebuild reports whether the running turn would have to wait for blocks on this node.
func (s *Session) needsRebuild() bool { return s.log.IsRunning() && s.blocks.NeedsRebuild() }

// getOtherVoter returns the other of a member's two followers, or 0.
func (s *Session) getOtherVoter() wire.MemberID {
	for _, id := range s.record.Buddies {
		if id != s.node.Settings.Self.ID {
			return id
		}
	}
	return 0
}

// getTakeoverDelay lets a silent owner that returns, or a better successor, go first. That is the
// follower with the blocks, and otherwise the first.
func (s *Session) getTakeoverDelay(owner *peers.Peer) (delay time.Duration) {
	if s.owner != nil {
		return 0
	}
	other := s.getOtherVoter()
	// An idle session's standby would rebuild in the next turn, which the buddy may not have to.
	mayYield := s.role < wire.RoleBuddy && other != 0 && !s.node.Peers.IsSuspected(other)
	if (s.needsRebuild() || (mayYield && s.blocks.NeedsRebuild())) && !owner.IsRefused() {
		delay = s.getRebuildDelay(owner)
	}
	isSecond, isOthers := other == s.record.Buddies[0], func(proposal *reconfig.Proposal) bool { return proposal.Next.Proposer == other }
	switch {
	case other == 0 || s.node.Peers.IsSuspected(other):
		return delay
	case isSecond && !s.isUrgent(): // The first waits for its background queue.
		return orphanTimeout
	case slices.ContainsFunc(s.proposals, isOthers):
		return delay + incompleteTakeoverDelay
	}
	return delay + time.Duration(2*countIf(s.blocks.NeedsRebuild())+countIf(isSecond))*secondTakeoverDelay
}

// getRebuildDelay returns for how long a follower that lacks blocks waits for the suspected owner. One that still sends
// is probably only late. A rebuild that would exceed the pause limit anyway waits longer for it.
func (s *Session) getRebuildDelay(owner *peers.Peer) time.Duration {
	tokenCount := len(s.log.GetTokens())
	duration := s.node.Scheduler.GetRates(tokenCount).GetPrefillDuration(tokenCount - s.node.Settings.CountTokens(s.blocks.CountHeld()))
	if duration > wire.MaxPause && owner.IsSending(incompleteTakeoverDelay) {
		return min(duration, maxRebuildDelay)
	}
	return incompleteTakeoverDelay
}

// getTakeoverAge returns the time for which a better successor could have replaced failed. For
// an idle session, that begins only with a client's request.
func (s *Session) getTakeoverAge(failed *peers.Peer) time.Duration {
	if s.follower == nil || s.role == wire.RoleBuddy || s.log.IsRunning() || !s.isUrgent() {
		return failed.GetSuspicionAge()
	}
	s.follower.requestedAt = cmp.Or(s.follower.requestedAt, s.node.Now.Running)
	return min(failed.GetSuspicionAge(), s.node.Now.Running.Sub(s.follower.requestedAt))
}

// yieldsTakeover reports whether the node is the second follower, and should abandon its failover for that of the first.
func (s *Session) yieldsTakeover() bool {
	if s.owner != nil || s.record.Buddies[0] == s.node.Settings.Self.ID {
		return false
	}
	owner := s.node.Peers.GetPeer(s.record.Owner)
	return owner.IsSuspected() && s.getTakeoverAge(owner) < s.getTakeoverDelay(owner)
}

// proposeFailover makes the node the owner, without failed.
func (s *Session) proposeFailover(failed *peers.Peer) {
	failover := proposer.Failover{Failed: failed, Spare: s.getSpare(), CommittedLength: s.committedLength, IsUrgent: s.isUrgent()}
	if s.owner != nil {
		checkpoint := s.owner.getCheckpoint()
		failover.Checkpoint = &checkpoint
	} else {
		failover.Checkpoint, _ = s.follower.GetApplied()
	}
	s.startChange(proposer.NewFailover(s.node.Proposers, s.getBase(), failover))
}
