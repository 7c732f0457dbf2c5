// Package session is the state machine of one session on one node: its epochs, and the role
// that the node has in each. It decides when each of its parts acts. The parts are the
// subpackages, which know neither the Session nor its role.
//
// Inputs only record facts and queue a reconcile. Session.Reconcile then derives from the state what
// to do next, what the session claims of the node and when to look again. A token takes a
// shorter path: HandleOutput, FlushOwners, each follower's HandleAppend, HandleAck and FlushOwners.
//
// "Rule N" in a comment refers to the list in internal/README.md.
package session

import (
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/internal/node/copier"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/sessionstats"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// retentionDuration is how long a node keeps a session after it has lost its role, in
// case the owner selects it as a follower again.
const retentionDuration = 10 * time.Second

// Session is everything that a node holds of one session.
//
// Its log is always a prefix of the log of the owner of record. Only ObserveRecord changes
// record, and it shortens the log to what the new epoch is known to keep.
type Session struct {
	node *Services
	key  string
	uid  wire.UID
	// record is the newest that the node knows. It may not name the node.
	record wire.Record
	log    sessionlog.Log
	// committedLength is a length of the log that every later epoch keeps.
	committedLength int
	// firstUnbilledTurn is the node's own wire.TurnState.FirstUnbilledTurn.
	firstUnbilledTurn uint32
	blocks            memory.Context
	copy              copier.Copy
	reporter          telemetry.Reporter

	// owner is set with wire.RoleOwner, and follower with any other role but wire.RoleNone.
	role     wire.Role
	owner    *owner
	follower *followerRole
	// lastSpare is the last wire.Follow.Spare that the node knew of, as a follower or in an earlier epoch.
	lastSpare wire.MemberID
	// change is the node's own effort to start the next epoch, and proposals are others'.
	change    *change
	proposals reconfig.Proposals

	// directoryCall is the ID of the awaited directory request, or 0.
	directoryCall uint64
	// needsRead reports that the node may have missed a change of the record.
	needsRead bool
	// isRequested marks an idle session for which a client is waiting.
	isRequested bool
	// isSwept marks an idle session that a gateway's sweep has found without a registered member.
	isSwept bool
	// isSteady reports that an Append or an Ack needs no reconcile.
	isSteady bool
	// verifiedIn is the node's registration at the last time that record was known to be current.
	verifiedIn wire.Registration
	addedAt    clock.Monotonic
	// usedAt is the last time at which a turn was running, a request renewed the session, or the node lost its role.
	usedAt clock.Monotonic
	// restoredIdleFor is the wire.Request.IdleFor of the restore that has added the session to this node.
	restoredIdleFor time.Duration
	// idleTimeout is the last one that the node has applied as the owner.
	idleTimeout time.Duration
	// readerDeadline is the time until which the turns are kept for a reader that was interrupted.
	readerDeadline clock.Monotonic

	// updateAccounts derives these from the other fields.
	counts   sessionstats.Entry
	watches  peers.Watchlist
	position sessiontable.Position
}

// Add adds a session without a record or a role to n.Sessions.
func Add(n *Services, key string, uid wire.UID) *Session {
	s := &Session{
		node: n, key: key, uid: uid, log: sessionlog.New(n.Settings.GetTokensPerBlock()),
		verifiedIn: n.Directory.GetRegistration(), addedAt: n.Now.Monotonic, usedAt: n.Now.Monotonic,
	}
	s.blocks = n.Memory.NewContext(s, key, uid, &s.log)
	s.copy = copier.NewCopy(s, uid, &s.log, &s.blocks)
	s.reporter = telemetry.NewReporter(n.Recorder, key, &s.record, &s.log)
	n.Sessions.AddSession(key, uid, s)
	return s
}

// remove frees a session that has no role and no change.
func (s *Session) remove() {
	s.proposals = nil
	s.node.Copier.StopPrefixCopy(&s.copy)
	s.blocks.TruncateBlocks(0)
	s.node.Sessions.RemoveSession(s.key, s.uid, s)
	s.updateAccounts()
}

// GetUID returns the session's UID.
func (s *Session) GetUID() wire.UID { return s.uid }

// GetRole implements memory.Session.
func (s *Session) GetRole() wire.Role { return s.role }

// GetBlocks returns the blocks that the node keeps of the session.
func (s *Session) GetBlocks() *memory.Context { return &s.blocks }

// GetPosition implements sessiontable.Session.
func (s *Session) GetPosition() *sessiontable.Position { return &s.position }

// GetBlockPolicy implements memory.Session.
func (s *Session) GetBlockPolicy() wire.BlockPolicy {
	switch {
	case s.omitsBlocks():
		return wire.BlocksNone
	case s.role >= wire.RoleLearner:
		return wire.BlocksWithinLag
	case s.role == wire.RoleNone || s.node.Settings.LogOnlyStandbys || s.follower.GetAssignment().IsLogOnly:
		return wire.BlocksNone
	}
	return wire.BlocksBestEffort
}

// IsMember reports whether the node is one of the session's voters, any of which can continue it (rule 23).
func (s *Session) IsMember() bool {
	return s.role != wire.RoleNone && s.record.HasMember(s.node.Settings.Self.ID)
}

// isDependent reports whether the session needs the node, now or in a proposed epoch.
func (s *Session) isDependent() bool { return s.IsMember() || s.isChanging() }

func (s *Session) isChanging() bool { return s.change != nil || len(s.proposals) > 0 }

// isUrgent reports whether the session's work bypasses the background queue.
func (s *Session) isUrgent() bool { return s.hasClient() || s.isSwept }

// hasClient reports whether a client is waiting for the session.
func (s *Session) hasClient() bool {
	return s.isRequested || s.log.IsRunning() || (s.owner != nil && s.owner.hasCalls())
}

// isSealed reports whether the node has stopped acknowledging and releasing (rules 1 and 2).
func (s *Session) isSealed() bool {
	return s.change != nil && s.change.IsSealing() && !s.change.isUnsealed
}

// getSpare returns the spare that a member knows of, or 0.
func (s *Session) getSpare() wire.MemberID {
	if s.owner != nil {
		return s.owner.mover.GetSpare()
	}
	return s.lastSpare
}

// countBuddies returns how many of record.Buddies precede the standby.
func (s *Session) countBuddies(record *wire.Record) int {
	return record.CountBuddies(s.node.Settings.BuddyCount)
}

// isStandbyOf reports whether record names the node as its standby.
func (s *Session) isStandbyOf(record *wire.Record) bool {
	return len(record.Buddies) > 1 && record.Buddies[1] == s.node.Settings.Self.ID && s.countBuddies(record) == 1
}

// QueueReconcile makes the node's next flush call Reconcile.
func (s *Session) QueueReconcile() { s.node.Sessions.QueueReconcile(s) }

// requestWork reports whether the session may start work. If not, it is reconciled again once it may.
func (s *Session) requestWork(work sessiontable.Work) bool {
	return s.isUrgent() || s.node.Sessions.RequestWork(s, work)
}

// Reconcile does whatever the session's state calls for. The steps depend on their order: blocks
// follow the log, roles act on both, a role may need a change of the record, and any of
// these may alter what the session lacks and claims.
func (s *Session) Reconcile() {
	n := s.node
	for _, id := range n.Peers.ListLossyPeers(&s.watches) {
		s.repeatMessages(id)
	}
	if s.followsTurn() {
		s.usedAt = n.Now.Monotonic
	}
	s.reconcileBlocks()
	next := min(s.reconcileProposals(), s.reconcileRole(), s.reconcileMembers(), s.reconcileDirectory())
	if s.role == wire.RoleNone && !s.isDependent() {
		// A node loses all its roles at once, and freeing them at once would stall it.
		expiresAt := s.usedAt.Add(retentionDuration - s.uid.GetJitter(retentionDuration/2))
		if !s.record.Exists() || s.log.GetLength() == 0 || n.Now.Monotonic >= expiresAt {
			s.remove()
			return
		}
		next = min(next, expiresAt)
	}
	isMissingData := n.Copier.RequestMissingData(&s.copy)
	if isMissingData {
		next = min(next, s.getRetryTime())
	}
	if s.followsTurn() {
		next = min(next, s.getBatchTime())
	}
	s.isSteady = s.log.IsRunning() && !s.isChanging() && (s.owner == nil || s.owner.isSteady())
	s.updateAccounts()
	s.checkInvariants()
	n.Peers.MarkReconciled(&s.watches)
	n.Sessions.ScheduleReconcile(s, s.isChanging() || s.isUrgent(), next)
}

func (s *Session) followsTurn() bool { return s.log.IsRunning() && s.role != wire.RoleNone }

func (s *Session) reconcileRole() clock.Monotonic {
	switch s.role {
	case wire.RoleNone:
		return clock.Never
	case wire.RoleOwner:
		return s.owner.reconcile()
	default:
		return s.reconcileFollower()
	}
}

func (s *Session) checkInvariants() {
	isOwner, isFollower := s.role == wire.RoleOwner, s.role != wire.RoleOwner && s.role != wire.RoleNone
	if isOwner != (s.owner != nil) || isFollower != (s.follower != nil) || (s.role >= wire.RoleBuddy && !s.IsMember()) {
		panic(fmt.Sprintf("role %d with owner %p and follower %p in record %+v", s.role, s.owner, s.follower, s.record))
	}
	if isFollower && s.follower.IsSealed() != s.isSealed() {
		panic(fmt.Sprintf("follower has isSealed %v, but its session has %v", s.follower.IsSealed(), s.isSealed()))
	}
}

func (s *Session) getBatchTime() clock.Monotonic {
	return s.node.Now.Monotonic.GetNextMultiple(nodeconfig.BatchInterval)
}

// getRetryTime returns when to look again at something for which the session waits. On a node
// that lacks CPU, a pass over all waiting sessions can outlast a tick, and would leave no time for inputs.
func (s *Session) getRetryTime() clock.Monotonic {
	if s.isUrgent() && (s.role != wire.RoleStandby || s.isDependent()) && !s.node.Peers.IsContended() {
		return s.node.Now.Monotonic.GetNextMultiple(link.TickInterval)
	}
	return s.getBatchTime()
}

// IsOutdated reports whether something has changed since the last reconcile that the session
// must react to.
func (s *Session) IsOutdated() bool {
	n := s.node
	if s.owner != nil && (n.Health.IsEvacuating() || s.owner.mover.IsWaitingForNode() || s.counts.SameRack > 0 || s.owner.awaitsStoreChange() || s.hasOutdatedTimeout()) {
		return true
	}
	return s.verifiedIn != n.Directory.GetRegistration() || n.Peers.HasChangedPeer(&s.watches)
}

// repeatMessages repeats whatever may have been in the frames lost to or from peer.
func (s *Session) repeatMessages(peer wire.MemberID) {
	if s.change != nil {
		s.change.RepeatPrepare(peer)
	}
	if len(s.proposals) > 0 {
		s.needsRead = true
	}
	if s.owner != nil {
		s.owner.repeatMessages(peer)
	} else if s.follower != nil && peer == s.record.Owner {
		s.follower.SendAck() // an owner that has dismissed the node says so again
	}
}

// HandleReject takes a peer's statement that it has no such role in an epoch.
func (s *Session) HandleReject(from wire.MemberID, reject *wire.Reject) {
	if reject.Epoch != s.record.Epoch {
		return
	}
	switch {
	case s.owner != nil && reject.IsStillStandby:
		if s.change == nil {
			s.owner.mover.CancelLearner(from)
		}
	case s.owner != nil:
		if progress := s.owner.followers.FindFollower(from); progress != nil {
			progress.HasRejected = true
		}
	case s.IsMember() && from == s.record.Owner:
		s.needsRead = true
	case s.follower != nil && from == s.record.Owner:
		s.follower.isDismissed = true
	}
}
