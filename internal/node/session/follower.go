package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// incompleteTakeoverDelay holds back a buddy that would have to rebuild.
	incompleteTakeoverDelay = 1300 * time.Millisecond
	// secondTakeoverDelay lets the first of two buddies take over uncontested.
	secondTakeoverDelay = 100 * time.Millisecond
	// orphanTimeout is how long a standby waits for the successor of a failed owner.
	orphanTimeout = 10 * time.Second
)

// follower is the role of a buddy, learner or standby in one epoch.
type follower struct {
	replica.Follower
	session *session
	// priority is that with which a learner was admitted.
	priority wire.AdmissionPriority
	// isUrgent reports that a turn was running when the owner assigned the role.
	isUrgent bool
	// isDismissed ends the role once the node has no proposal that builds on it.
	isDismissed bool
	// ownerBlocks is the number of leading blocks that the owner can send.
	ownerBlocks int
	// Tokens do not wait for the first baseBlocks, which repair copies. That number was
	// set when the log had turnCount turns.
	baseBlocks, turnCount int
	// acknowledged is the progress in the last Ack.
	acknowledged wire.BlockProgress
	// checkAt is when a follower that has had no Append reads the record.
	checkAt clock.Running
	// reservedBytes are kept until reservedUntil, for a turn that is not in the log yet.
	reservedBytes int64
	reservedUntil clock.Running
}

func startFollower(s *session, role wire.Role, start wire.Checkpoint) {
	s.follower = &follower{
		Follower: replica.NewFollower(&s.log, start), session: s, checkAt: s.node.now.Running.Add(reconfig.MaxCheckInterval),
	}
	s.follower.setRole(role, wire.AdmissionRepair)
}

func (f *follower) setRole(role wire.Role, priority wire.AdmissionPriority) {
	f.session.role = role
	f.priority = priority
	f.isDismissed = false
	f.session.blocks.isEvicted = false
	f.session.blocks.followLog()
	f.resetBase()
}

// stop ends the role of a follower on which the session does not depend.
func (f *follower) stop() {
	s := f.session
	s.role = wire.RoleNone
	s.follower = nil
	s.usedAt = s.node.now.Monotonic
}

// resign is stop, for a follower whose owner may not expect it.
func (f *follower) resign() {
	s := f.session
	if !f.isDismissed {
		s.node.peers.Send(s.record.Owner, &wire.Reject{UID: s.uid, Epoch: s.record.Epoch})
		s.blocks.truncate(0) // repeated offers would retain them indefinitely
	}
	f.stop()
}

func handleFollow(n *node, from wire.MemberID, follow *wire.Follow) error {
	record := &follow.Record
	isRoleValid := follow.Role > wire.RoleNone && follow.Role < wire.RoleOwner && (follow.Role == wire.RoleBuddy) == record.HasMember(n.self)
	if !record.Exists() || !record.IsValid() || record.Owner != from || !isRoleValid || len(follow.Key) > wire.MaxKeySize {
		return fmt.Errorf("role %d in record %+v: %w", follow.Role, record, wire.ErrMalformed)
	}
	s := ensureSession(n, follow.Key, record.UID)
	s.recency.applyFollow(n.now.Monotonic, follow)
	s.observeRecord(*record)
	if s.record.Epoch > record.Epoch {
		n.peers.Send(from, &wire.Notice{Record: s.record})
	} else if !s.acceptRole(follow) {
		n.peers.Send(from, &wire.Reject{UID: s.uid, Epoch: record.Epoch})
	}
	return nil
}

func (s *session) acceptRole(follow *wire.Follow) bool {
	if follow.Role == wire.RoleBuddy || s.isMember() {
		s.standby = follow.Standby
		return s.role == follow.Role
	}
	if s.role == follow.Role && !s.follower.isDismissed {
		return true
	}
	if s.follower == nil {
		startFollower(s, follow.Role, wire.Checkpoint{})
	}
	s.follower.setRole(follow.Role, follow.Priority)
	s.follower.isUrgent = follow.IsUrgent
	if s.node.health.evacuation != "" && !s.isDependent() {
		s.follower.stop()
		return false
	}
	return true
}

func (f *follower) handleAppend(message *wire.Append) error {
	s := f.session
	err := f.HandleAppend(message)
	f.ownerBlocks = message.HeldBlocks
	s.committedLength = max(s.committedLength, message.CommittedLength)
	if !s.isSteady || !s.log.IsRunning() || f.turnCount != s.log.CountTurns() || f.GetOwnerLength() > s.log.GetLength() {
		s.node.sessions.queueReview(s)
	}
	f.followLog()
	s.requestMissingData()
	f.sendAck()
	return err
}

// followLog must follow each extension of the log.
func (f *follower) followLog() {
	s := f.session
	f.ApplyPending()
	s.blocks.followLog()
	if f.turnCount != s.log.CountTurns() {
		s.usedAt = s.node.now.Monotonic
		f.reservedUntil = 0
		f.resetBase()
	}
}

// resetBase leaves the absent blocks of earlier output to repair, unless they are within the lag.
func (f *follower) resetBase() {
	s := f.session
	f.turnCount = s.log.CountTurns()
	f.baseBlocks = 0
	if s.blocks.needsRebuild() {
		f.baseBlocks = s.log.CountSettledBlocks()
	}
}

func (f *follower) getBlockProgress() wire.BlockProgress {
	s := f.session
	base := min(f.baseBlocks, s.log.CountSettledBlocks())
	if f.ownerBlocks+s.node.countBlocks(maxLagTokens) >= base {
		base = min(base, f.ownerBlocks) // an idle successor does not recompute its own lag
	}
	return wire.BlockProgress{
		Missing:   max(base-s.blocks.countHeld(), 0),
		Frontier:  s.node.blocks.FindFrontier(&s.blocks.List, base),
		IsEvicted: s.blocks.isEvicted,
	}
}

// sendAck stays silent while the node is sealed, which the owner takes as a failure.
func (f *follower) sendAck() {
	s := f.session
	if s.isSealed() {
		return // rule 1
	}
	_, index := f.GetApplied()
	f.acknowledged = f.getBlockProgress()
	s.node.scratch.ack = wire.Ack{UID: s.uid, Epoch: s.record.Epoch, Index: index, Length: s.log.GetLength(), Blocks: f.acknowledged}
	s.node.peers.Send(s.record.Owner, &s.node.scratch.ack)
}

// reportBlocks acknowledges new blocks, unless the last Ack was so close to complete that
// the owner cannot be waiting for this one.
func (f *follower) reportBlocks() {
	progress, last := f.getBlockProgress(), f.acknowledged
	wasCurrent := last.Missing == 0 && last.Frontier+f.session.node.countBlocks(maxLagTokens/2) >= f.ownerBlocks
	hasRegressed := progress.Frontier < last.Frontier || progress.IsEvicted != last.IsEvicted
	if hasRegressed || (progress != last && !wasCurrent) {
		f.sendAck()
	}
}

// review returns when to look again.
func (f *follower) review() clock.Monotonic {
	s, n := f.session, f.session.node
	owner := n.peers.GetPeer(s.record.Owner)
	f.followLog()
	if !s.isDependent() && !f.canStay(owner) {
		f.resign()
		return clock.Never
	}
	f.reportBlocks()
	if n.now.Running >= f.reservedUntil && f.GetOwnerLength() <= s.log.GetLength() {
		f.reservedUntil = 0
	}
	// An owner that never learned of its epoch does not announce the end of it.
	hasAppend := f.GetOwnerLength() > 0
	if !hasAppend && n.now.Running >= f.checkAt {
		f.checkAt = n.now.Running.Add(reconfig.MaxCheckInterval)
		s.needsRead = true
		f.sendAck()
	}
	if s.proposer == nil && owner.GetSilence() < activePingInterval {
		s.isRequested = false
	}
	if !hasAppend || f.reservedUntil != 0 || s.isRequested {
		return s.getRetryTime()
	}
	if owner.IsSuspected() {
		return n.now.Monotonic.Add(orphanTimeout)
	}
	return clock.Never
}

// canStay reports whether a standby or learner still has an owner and the capacity. Neither
// was asked before the log grew.
func (f *follower) canStay(owner *peer) bool {
	if f.isDismissed || (owner.IsSuspected() && owner.GetSuspicionAge() >= orphanTimeout) {
		return false
	}
	s, n := f.session, f.session.node
	if s.accounts.claimCapacity(s, f.priority) != "" {
		return false
	}
	return s.role != wire.RoleStandby || n.getBlockBytes(n.blocks.GetTotals().Pinned)+n.ledger.GetLogBytes() <= n.config.MemoryBytes
}

// getTakeoverDelay lets a better successor, or a silent owner that returns, go first.
func (f *follower) getTakeoverDelay(owner *peer) time.Duration {
	s := f.session
	if s.log.IsRunning() && s.blocks.needsRebuild() && (!owner.IsRefused() || len(s.record.Buddies) > 1) {
		return incompleteTakeoverDelay
	}
	isBuddyProposal := func(proposal *reconfig.Proposal) bool { return proposal.Next.Proposer != owner.ID }
	first := s.record.Buddies[0]
	if (first != s.node.self && !s.node.peers.isSuspected(first)) || slices.ContainsFunc(s.proposals, isBuddyProposal) {
		return secondTakeoverDelay
	}
	return 0
}
