package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/session/follower"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// orphanTimeout is how long a follower waits for another to take over from a failed owner.
const orphanTimeout = 10 * time.Second

// followerRole is the role of a buddy, learner or standby in one epoch.
type followerRole struct {
	follower.Follower
	// isDismissed ends the role once the node has no proposal that builds on it.
	isDismissed bool
	// checkAt is when a follower that has had no Append reads the record.
	checkAt clock.Running
	// takeoverUntil is 0, or the time before which a buddy treats a degraded owner as failed.
	takeoverUntil clock.Running
	// requestedAt is 0, or when a client first waited for the idle session while its owner had failed.
	requestedAt clock.Running
	// reservedBytes are kept until reservedUntil, for a turn that is not in the log yet.
	reservedBytes int64
	reservedUntil clock.Running
	reservedTier  wire.Tier
}

// assignRole makes the node a follower. start is ignored if it is one already.
func (s *Session) assignRole(assignment follower.Assignment, start wire.Checkpoint, formerRole wire.Role) {
	if n := s.node; s.follower == nil {
		s.follower = &followerRole{Follower: follower.New(n.Followers, &s.record, &s.log, &s.blocks, start), checkAt: n.Now.Running.Add(reconfig.MaxCheckInterval)}
	}
	s.role = assignment.Role
	s.follower.isDismissed = false
	if assignment.IsLogOnly {
		s.blocks.TruncateBlocks(0)
	}
	s.follower.SetAssignment(assignment)
	if s.role == wire.RoleBuddy && formerRole < wire.RoleLearner {
		s.follower.ExtendBase()
	}
}

// endRole ends the role of a follower on which the session does not depend.
func (s *Session) endRole() {
	s.role = wire.RoleNone
	s.follower = nil
	s.usedAt = s.node.Now.Monotonic
}

// resignRole is endRole, for a follower whose owner may not expect it. The node then retains nothing of the
// session, because repeated offers would keep it indefinitely, in memory that other spares need.
func (s *Session) resignRole() {
	isDismissed := s.follower.isDismissed
	s.endRole()
	if !isDismissed {
		s.node.Peers.Send(s.record.Owner, &wire.Reject{UID: s.uid, Epoch: s.record.Epoch})
		s.blocks.TruncateBlocks(0)
		s.usedAt = s.usedAt.Add(-retentionDuration)
	}
}

// HandleFollow takes a valid assignment of a role from the owner in follow.Record.
func (s *Session) HandleFollow(follow *wire.Follow) {
	n, record := s.node, &follow.Record
	s.blocks.ApplyRecency(memory.Recency{LogLength: follow.LogLength, ChangedAt: n.Now.Monotonic.Add(-max(follow.LogAge, 0))})
	s.ObserveRecord(*record)
	isAccepted := s.record.Epoch == record.Epoch && s.acceptRole(follow)
	if !isAccepted {
		s.rejectEpoch(record.Owner, record.Epoch)
	}
}

func (s *Session) acceptRole(follow *wire.Follow) bool {
	isNamed := follow.Role == wire.RoleBuddy || s.record.HasMember(s.node.Settings.Self.ID)
	if s.owner != nil || (isNamed && !s.IsMember()) {
		return false // only a prepared log makes a voter
	}
	s.lastSpare = follow.Spare
	if s.role == follow.Role && !s.follower.isDismissed && s.follower.GetAssignment().IsLogOnly == follow.IsLogOnly {
		s.follower.RaiseUrgency(follow.IsUrgent, follow.IsRequired)
		return true
	}
	assignment := follower.Assignment{Role: follow.Role, Priority: follow.Priority, IsUrgent: follow.IsUrgent, IsRequired: follow.IsRequired, IsLogOnly: follow.IsLogOnly}
	s.assignRole(assignment, wire.Checkpoint{}, s.role)
	if s.node.Health.IsEvacuating() && !s.isDependent() {
		s.endRole()
		return false
	}
	return true
}

// HandleAppend is a follower's part of the token path. An error means that message was malformed.
func (s *Session) HandleAppend(from wire.MemberID, message *wire.Append) error {
	f := s.follower
	if f == nil || s.record.Owner != from || message.Epoch != s.record.Epoch {
		s.rejectAppend(from, message.Epoch)
		return nil
	}
	if _, appliedIndex := f.GetApplied(); message.Index >= appliedIndex {
		s.restoreTimers(&message.Checkpoint.Turn)
	}
	err := f.ApplyAppend(message)
	s.committedLength = max(s.committedLength, message.CommittedLength)
	s.reportReplicatedUsage(&message.Checkpoint.Turn)
	if !s.isSteady || !s.log.IsRunning() || f.HasNewTurn() || !f.IsLogComplete() {
		s.QueueReconcile()
	}
	s.followLog()
	if !s.isSteady {
		s.permitLag()
	}
	s.node.Copier.RequestMissingData(&s.copy)
	f.AnswerAppend()
	return err
}

func (s *Session) rejectAppend(from wire.MemberID, epoch uint64) {
	if epoch > s.record.Epoch && s.isChanging() {
		s.needsRead = true // the owner's Follow was lost
		s.QueueReconcile()
		return
	}
	if epoch < s.record.Epoch {
		s.node.Recorder.StaleRejected++
	}
	s.rejectEpoch(from, epoch)
}

// followLog must follow each extension of a follower's log.
func (s *Session) followLog() {
	if s.follower.HasNewTurn() {
		s.follower.reservedUntil = 0
	}
	target := s.blocks.GetSnapshotTarget()
	s.follower.FollowLog()
	if s.blocks.GetSnapshotTarget() != target {
		s.QueueReconcile() // for its accounts and the disk
	}
}

// reconcileFollower returns when to look again.
func (s *Session) reconcileFollower() clock.Monotonic {
	f, now := s.follower, s.node.Now
	owner := s.node.Peers.GetPeer(s.record.Owner)
	s.followLog()
	if !s.isDependent() && !s.renewRole(owner) { // rule 24
		s.resignRole()
		return clock.Never
	}
	if s.role == wire.RoleLearner && s.IsMember() && !s.isChanging() && !s.renewRole(owner) {
		s.assignRole(follower.Assignment{Role: wire.RoleStandby}, wire.Checkpoint{}, s.role)
		s.node.Peers.Send(s.record.Owner, &wire.Reject{UID: s.uid, Epoch: s.record.Epoch, IsStillStandby: true})
	}
	s.permitLag()
	f.ReportBlocks()
	if now.Running >= f.reservedUntil && f.IsLogComplete() {
		f.reservedUntil = 0
	}
	// An owner that never learned of its epoch does not announce the end of it.
	hasAppend := f.GetOwnerLength() > 0
	if !hasAppend && now.Running >= f.checkAt {
		f.checkAt = now.Running.Add(reconfig.MaxCheckInterval)
		s.needsRead = true
		f.SendAck()
	}
	if owner.IsDegraded() {
		s.reconcileDegradedOwner()
	} else if s.change == nil && owner.GetSilence() < peers.UrgentPingInterval {
		s.isRequested, f.requestedAt = false, 0
	}
	if !hasAppend || f.reservedUntil != 0 || s.isRequested {
		return s.getRetryTime()
	}
	if owner.IsSuspected() {
		return now.Monotonic.Add(orphanTimeout)
	}
	return clock.Never
}

// renewRole reports whether a follower that is no buddy still has an owner and can claim the
// capacity. Unlike a buddy, it has not reserved the memory for a new turn.
func (s *Session) renewRole(owner *peers.Peer) bool {
	if s.follower.isDismissed || (owner.IsSuspected() && owner.GetSuspicionAge() >= orphanTimeout) {
		return false
	}
	assignment := s.follower.GetAssignment()
	if assignment.IsRequired {
		s.updateAccounts()
		return s.node.Ledger.FindLogShortage(0, wire.AdmissionRepair) == ""
	}
	return s.claimCapacity(assignment.Priority) == "" && !s.blocks.IsSuspended() && (!assignment.IsLogOnly || s.node.Memory.FitsAllLogs())
}
