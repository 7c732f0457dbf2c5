package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// retentionDuration is how long a node keeps a session after it has lost its role, in
	// case the owner selects it as a follower again.
	retentionDuration = 10 * time.Second
	// batchInterval separates two reviews of a running turn, and so two batches for its standby.
	batchInterval = 250 * time.Millisecond
)

// session is everything that a node holds of one session.
//
// Its log is always a prefix of the log of the owner of record. Only observeRecord changes
// record, and it shortens the log to what the new epoch is known to keep.
type session struct {
	node *node
	key  string
	uid  wire.UID
	// record is the newest that the node knows. It may not name the node.
	record wire.Record
	log    sessionlog.Log
	// committedLength is a length of the log that every later epoch keeps.
	committedLength int
	logRequest      logRequest
	blocks          blockSet
	donation        donation

	// owner is set with wire.RoleOwner, and follower with any other role but wire.RoleNone.
	role     wire.Role
	owner    *owner
	follower *follower
	// standby is the last that a member knew of. It outlasts an epoch.
	standby wire.MemberID
	// proposer is the node's own effort to start the next epoch, and proposals are others'.
	proposer  *proposer
	proposals reconfig.Proposals

	// directoryCall is the ID of the awaited directory request, or 0.
	directoryCall uint64
	// needsRead reports that the node may have missed a change of the record.
	needsRead bool
	// verifiedIn is the node's registration at the last time that record was known to be current.
	verifiedIn wire.Registration
	// isRequested marks an idle session for which a client is waiting.
	isRequested bool
	addedAt     clock.Monotonic
	// usedAt is the last time at which a turn was running, or the node lost its role.
	usedAt  clock.Monotonic
	recency recency
	// isSteady reports that an Append or an Ack needs no review.
	isSteady  bool
	isRemoved bool

	accounts accounts
	schedule schedule
}

func addSession(n *node, key string, uid wire.UID) *session {
	s := &session{
		node: n, key: key, uid: uid, log: sessionlog.New(n.config.Engine.TokensPerBlock),
		verifiedIn: n.arbiter.GetRegistration(), addedAt: n.now.Monotonic, usedAt: n.now.Monotonic,
	}
	s.blocks.session = s
	n.sessions.addSession(s)
	return s
}

// remove frees a session that has no role and no proposer.
func (s *session) remove() {
	s.isRemoved = true
	s.proposals = nil
	s.donation.stop(s)
	s.blocks.truncate(0)
	s.accounts.update(s)
	s.node.sessions.removeSession(s)
}

func (s *session) isMember() bool { return s.role >= wire.RoleBuddy }

// isDependent reports whether the session needs the node, now or in a proposed epoch.
func (s *session) isDependent() bool {
	return s.isMember() || s.proposer != nil || len(s.proposals) > 0
}

// isUrgent reports whether a client is waiting for the session.
func (s *session) isUrgent() bool {
	return s.isRequested || s.log.IsRunning() || (s.owner != nil && s.owner.hasCalls())
}

// requestChange reports whether the session may start a read or a reconfiguration. If not, it
// is reviewed again once it may.
func (s *session) requestChange() bool {
	if s.isUrgent() || s.node.admitsBackgroundChange() {
		return true
	}
	s.node.sessions.deferReview(s)
	return false
}

// isSealed reports whether the node has stopped acknowledging and releasing (rules 1 and 2).
func (s *session) isSealed() bool { return s.proposer != nil && s.proposer.isSealing() }

func (s *session) newEvent(kind EventKind, cause Cause) Event {
	return Event{Kind: kind, Cause: cause, Key: s.key, Epoch: s.record.Epoch}
}

func (s *session) reportEvent(kind EventKind, cause Cause) {
	s.node.environment.Report(s.newEvent(kind, cause))
}

func (s *session) newTurnEvent(kind EventKind, turn *sessionlog.Turn) Event {
	event := s.newEvent(kind, "")
	event.Turn = &TurnReport{UID: s.uid, After: turn.After, Model: s.log.GetModel(), Trace: s.log.ReadRequest(turn).Trace, Done: s.log.ReadDone(turn)}
	return event
}

func (s *session) reportTurn(kind EventKind, turn *sessionlog.Turn, duration time.Duration) {
	event := s.newTurnEvent(kind, turn)
	event.Duration = duration
	s.node.environment.Report(event)
}

// review does whatever the session's state calls for, and updates what the node derives from it.
func (s *session) review() {
	n := s.node
	for _, id := range s.accounts.listLossyPeers(n.peers) {
		s.repeatMessages(id)
	}
	if s.log.IsRunning() && s.role != wire.RoleNone {
		s.usedAt = n.now.Monotonic
	}
	s.recency.followLog(s)
	s.blocks.review()
	s.donation.review(s)
	next := s.reviewProposals()
	switch {
	case s.owner != nil:
		next = min(next, s.owner.review())
	case s.follower != nil:
		next = min(next, s.follower.review())
	}
	next = min(next, s.reviewMembers(), s.reviewDirectory())
	if s.role == wire.RoleNone && !s.isDependent() {
		// A node loses all its roles at once, and freeing them at once would stall it.
		expiresAt := s.usedAt.Add(retentionDuration - time.Duration(uint64(s.uid)%uint64(retentionDuration/2)))
		if !s.record.Exists() || s.log.GetLength() == 0 || n.now.Monotonic >= expiresAt {
			s.remove()
			return
		}
		next = min(next, expiresAt)
	}
	if s.requestMissingData() {
		next = min(next, s.getRetryTime())
	}
	if s.log.IsRunning() && s.role != wire.RoleNone {
		next = min(next, getNextMultiple(n.now.Monotonic, batchInterval))
	}
	isChanging := s.proposer != nil || len(s.proposals) > 0
	s.isSteady = s.log.IsRunning() && !isChanging && (s.owner == nil || s.owner.isSteady())
	s.accounts.update(s)
	s.accounts.reviewedSerial = n.peers.serial
	n.sessions.scheduleReview(s, isChanging || s.isUrgent(), next)
}

func getNextMultiple(now clock.Monotonic, interval time.Duration) clock.Monotonic {
	return clock.Monotonic(time.Duration(now).Truncate(interval) + interval)
}

// getRetryTime returns when to look again at something for which the session waits.
func (s *session) getRetryTime() clock.Monotonic {
	if s.isUrgent() && s.role != wire.RoleStandby {
		return getNextMultiple(s.node.now.Monotonic, link.TickInterval)
	}
	return getNextMultiple(s.node.now.Monotonic, batchInterval)
}

// isOutdated reports whether something has changed since the last review that the session
// must react to.
func (s *session) isOutdated() bool {
	n := s.node
	if s.owner != nil && (n.health.evacuation != "" || s.owner.mover.isWaitingForNode() || s.accounts.counts.sameRack > 0) {
		return true
	}
	return s.verifiedIn != n.arbiter.GetRegistration() || s.accounts.hasChangedPeer(n.peers)
}

// repeatMessages repeats whatever may have been in the frames lost to or from peer.
func (s *session) repeatMessages(peer wire.MemberID) {
	if s.proposer != nil {
		s.proposer.RepeatPrepare(peer)
	}
	if len(s.proposals) > 0 {
		s.needsRead = true
	}
	if s.owner != nil {
		s.owner.repeatMessages(peer)
	} else if s.follower != nil && peer == s.record.Owner {
		s.follower.sendAck() // an owner that has dismissed the node says so again
	}
}

func (s *session) handleReject(from wire.MemberID) {
	switch {
	case s.owner != nil:
		if progress := s.owner.leader.FindFollower(from); progress != nil {
			progress.HasRejected = true
		}
	case s.role == wire.RoleBuddy && from == s.record.Owner:
		s.needsRead = true
	case s.follower != nil && from == s.record.Owner:
		s.follower.isDismissed = true
	}
}

// reviewMembers starts a failover if a member has failed, and returns when to look again.
func (s *session) reviewMembers() clock.Monotonic {
	failed := s.findFailedMember()
	if failed == nil {
		return clock.Never
	}
	if s.proposer != nil && s.proposer.Kind == reconfig.KindMove && s.proposer.CanAbandon() {
		s.proposer.abandon(wire.Reply{})
	}
	isDue := !failed.IsSuspected() || failed.GetSuspicionAge() >= s.getFailoverDelay(failed)
	if s.proposer == nil && isDue {
		if !s.requestChange() {
			return clock.Never
		}
		proposeFailover(s, failed)
	}
	return s.getRetryTime()
}

// findFailedMember returns the peer that a member of the session has to replace, or nil.
func (s *session) findFailedMember() *peer {
	if s.owner != nil {
		return s.owner.findFailedBuddy()
	}
	if s.role == wire.RoleBuddy && s.node.peers.isSuspected(s.record.Owner) {
		return s.node.peers.GetPeer(s.record.Owner)
	}
	return nil
}

// getFailoverDelay returns how long after the suspicion of failed the node waits.
func (s *session) getFailoverDelay(failed *peer) (delay time.Duration) {
	if !s.isUrgent() {
		delay = sweepDelay
	}
	if s.follower != nil {
		delay += s.follower.getTakeoverDelay(failed)
	}
	return delay
}
