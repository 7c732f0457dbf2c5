package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A failed move or search for a standby is repeated after a delay that doubles within these bounds.
	minMoveRetryDelay = 250 * time.Millisecond
	maxMoveRetryDelay = 30 * time.Second
	// A drain with complete standbys is over before that delay has reached drainRetryDelay.
	drainRetryDelay = time.Second
	// maxLearners limits the copies for planned moves, so that some finish early instead of all late.
	maxLearners = 256
	// maxHandovers limits the running turns that a working node hands over at once. Each pauses
	// for as long as its successor is busy with the others.
	maxHandovers = 8
)

// mover keeps an owned session's followers as the planner wants them: it selects and feeds
// the standby, and carries out planned moves.
type mover struct {
	session *session
	move    planner.Move
	// holders are likely to have much of the session, so the next standby is preferably one of them.
	holders []wire.MemberID
	// former lost its role to a suspicion, and has most of the session if it returns.
	former wire.MemberID
	// returned is such a node, once it is to replace the standby.
	returned wire.MemberID
	// fullMember has just refused a turn for lack of capacity or of the owner's engine.
	fullMember wire.MemberID
	// refusers have refused to be the standby.
	refusers []wire.MemberID
	// needsFollows reports that the followers do not know their current roles.
	needsFollows bool
	nextBatchAt  clock.Monotonic

	moveRetry, standbyRetry backoff
}

// backoff delays an attempt after consecutive failures. A change of a peer ends the delay
// early, because that peer may be the one that was missing.
type backoff struct {
	failedAt   clock.Monotonic
	delay      time.Duration
	peerSerial uint64
}

func (b *backoff) recordFailure(n *node) {
	*b = backoff{n.now.Monotonic, min(max(2*b.delay, minMoveRetryDelay), maxMoveRetryDelay), n.peers.serial}
}

// getRetryTime returns the earliest time of the next attempt. Urgent attempts do not back off.
func (b *backoff) getRetryTime(n *node, isUrgent bool) clock.Monotonic {
	if isUrgent || b.peerSerial != n.peers.serial {
		return b.failedAt.Add(min(b.delay, minMoveRetryDelay))
	}
	return b.failedAt.Add(b.delay)
}

func (m *mover) isMoving() bool { return m.move.Target != 0 }

// isWaitingForNode reports whether the last search for a standby or a target failed.
func (m *mover) isWaitingForNode() bool { return m.moveRetry.delay+m.standbyRetry.delay > 0 }

// getLearner returns the node that is about to become a buddy, or 0.
func (m *mover) getLearner() wire.MemberID {
	if m.move.IsHandover {
		return 0
	}
	return m.move.Target
}

// review returns when to look again.
func (m *mover) review() clock.Monotonic {
	s := m.session
	next := clock.Monotonic(clock.Never)
	if s.proposer == nil {
		next = m.reviewStandby()
	}
	next = min(next, m.reviewMove())
	if m.needsFollows {
		m.needsFollows = false
		for _, progress := range s.owner.leader.ListFollowers() {
			m.sendFollow(progress)
		}
		s.owner.requestAppend()
	}
	return min(next, m.sendBatch())
}

func (m *mover) sendFollow(progress *replica.Progress) {
	s := m.session
	follow := wire.Follow{Key: s.key, Record: s.record, Role: progress.Role, Priority: wire.AdmissionRepair, Standby: s.standby, IsUrgent: s.log.IsRunning()}
	follow.LogLength = s.recency.logLength
	follow.LogAge = s.node.now.Monotonic.Sub(s.recency.changedAt)
	if progress.Role == wire.RoleLearner {
		follow.Priority = m.move.Priority
	}
	s.node.peers.Send(progress.ID, &follow)
}

func (m *mover) setRole(id wire.MemberID, role wire.Role) {
	m.session.owner.leader.SetRole(id, role)
	m.needsFollows = true
}

// reviewStandby replaces a standby that has failed, and returns when to look again. A second
// buddy takes the place of the standby.
func (m *mover) reviewStandby() clock.Monotonic {
	s, n := m.session, m.session.node
	if standby := s.owner.leader.FindFollower(s.standby); standby != nil && !m.shouldKeepStandby(standby) {
		if m.getLearner() == standby.ID {
			m.cancelMove()
		}
		if !standby.HasRejected && m.returned == 0 {
			m.postponeStandby()
		}
		m.setRole(standby.ID, wire.RoleNone)
		s.standby = 0
	}
	if s.standby != 0 || len(s.record.Buddies) > 1 {
		return clock.Never
	}
	if n.now.Monotonic >= m.standbyRetry.getRetryTime(n, false) {
		m.selectStandby()
	}
	if s.standby != 0 {
		return clock.Never
	}
	return m.standbyRetry.getRetryTime(n, false)
}

// postponeStandby follows the loss of a node. Copies for new standbys would compete with
// the failovers of the other sessions.
func (m *mover) postponeStandby() { m.standbyRetry.recordFailure(m.session.node) }

func (m *mover) shouldKeepStandby(standby *replica.Progress) bool {
	s, n := m.session, m.session.node
	if standby.HasRejected {
		// Each attempt can cost a whole log, so the delay doubles with each refusal.
		m.refusers = append(m.refusers, standby.ID)
		m.standbyRetry = backoff{}
		for range m.refusers {
			m.standbyRetry.recordFailure(n)
		}
		return false
	}
	if !n.peers.describeNode(standby.ID).IsUsable {
		m.former = cmp.Or(m.former, standby.ID)
		// If the buddy has failed too, the node may be the one that is cut off.
		return s.owner.findFailedBuddy() != nil
	}
	if m.former == 0 {
		return true
	}
	former := n.peers.GetPeer(m.former)
	if former.IsRefused() || s.owner.leader.FindFollower(m.former) != nil || s.owner.hasAllAvailable(standby) {
		m.former = 0
		return true
	}
	if standby.Ack.Epoch == 0 || !former.IsReachable() || former.IsFlapping() || !n.peers.getStatus(former).isUsable {
		return true
	}
	m.returned = m.former
	m.former = 0
	return false
}

func (m *mover) selectStandby() {
	s, n := m.session, m.session.node
	delaysFailovers := !s.isUrgent() && n.peers.countExposedSessions() > maxBackgroundChanges
	delaysDrain := n.peers.drainingPartnerCount > 0 && m.standbyRetry.delay > 0 && m.standbyRetry.delay < drainRetryDelay
	if delaysFailovers || delaysDrain {
		m.postponeStandby()
		return
	}
	search := planner.Search{Buddies: s.record.Buddies, Excluded: append(slices.Clip(m.refusers), m.getLearner()), Holders: m.holders}
	search.Blocks, search.Streams = s.getSize()
	s.standby = m.returned
	if s.standby == 0 || s.standby == m.getLearner() {
		s.standby = n.planner.SelectStandby(&search)
	}
	m.holders = nil
	m.returned = 0
	if s.standby == 0 {
		m.refusers = nil
		m.standbyRetry.recordFailure(n)
		return
	}
	m.setRole(s.standby, wire.RoleStandby)
}

// sendBatch sends the standby at most one batch in each batchInterval, and returns when to look again.
func (m *mover) sendBatch() clock.Monotonic {
	s, n, leader := m.session, m.session.node, &m.session.owner.leader
	standby, heldCount := leader.FindFollower(s.standby), s.blocks.countHeld()
	if standby == nil || standby.Role != wire.RoleStandby {
		return clock.Never
	}
	if s.owner.hasLog(standby) {
		m.standbyRetry = backoff{}
	}
	if !leader.IsBatchDue(standby, heldCount) {
		return clock.Never
	}
	if n.now.Monotonic < m.nextBatchAt {
		return m.nextBatchAt
	}
	m.nextBatchAt = getNextMultiple(n.now.Monotonic, batchInterval)
	leader.SendBatch(n.now.Running, standby, heldCount, &n.scratch.append)
	return clock.Never
}

func (m *mover) describeSession() planner.Session {
	s, o, health := m.session, m.session.owner, &m.session.node.health
	view := planner.Session{UID: s.uid, FullMember: m.fullMember, Evacuation: health.evacuation}
	view.IsRebuilding = s.log.IsRunning() && s.blocks.needsRebuild() && !s.blocks.isLoading()
	view.Blocks, view.Streams = s.getSize()
	if o.runner.failedAt != 0 {
		view.Evacuation = planner.ReasonEngine
	}
	sendsNoBlocks := s.node.peers.stalledCount > 1 && slices.ContainsFunc(s.record.Buddies, s.node.peers.isStalled)
	view.IsUrgent = health.isLeaving || (s.log.IsRunning() && (view.Evacuation == planner.ReasonEngine || sendsNoBlocks))
	for _, progress := range o.leader.ListFollowers() {
		described := planner.Copy{ID: progress.ID, IsComplete: o.hasAllAvailable(progress), IsRepairing: progress.Ack.Epoch != 0 && o.awaitsRepair(progress)}
		if progress.Role == wire.RoleBuddy {
			view.Buddies = append(view.Buddies, described)
		} else if progress.ID == s.standby {
			described.IsComplete = o.isComplete(progress)
			view.Standby = described
		}
	}
	return view
}

// reviewMove starts, advances or cancels a planned move, and returns when to look again.
func (m *mover) reviewMove() clock.Monotonic {
	s := m.session
	if !m.isMoving() && s.proposer == nil && s.owner.findFailedBuddy() == nil {
		if next := m.planMove(); !m.isMoving() {
			return next
		}
	}
	if !m.isMoving() {
		return clock.Never
	}
	target := s.owner.leader.FindFollower(m.move.Target)
	switch {
	case s.proposer != nil:
		if s.proposer.Kind == reconfig.KindMove && s.proposer.CanAbandon() && s.owner.hasFailed(target) {
			s.proposer.abandon(wire.Reply{})
		}
	case s.owner.hasFailed(target) || m.isMoveObsolete():
		m.cancelMove()
	case m.isTargetReady(target):
		if !s.requestChange() {
			return clock.Never
		}
		proposeMove(s, m.move)
	}
	return s.getRetryTime()
}

// planMove starts the move that the session needs, if any, and otherwise returns when to look again.
func (m *mover) planMove() clock.Monotonic {
	s, n := m.session, m.session.node
	isUrgent := s.isUrgent() || n.health.leaveAt != 0
	if retryAt := m.moveRetry.getRetryTime(n, isUrgent); n.now.Monotonic < retryAt {
		return retryAt
	}
	view := m.describeSession()
	m.fullMember = 0
	move, isNeeded := n.planner.PlanMove(&view)
	switch {
	case !isNeeded:
		m.moveRetry = backoff{}
		return clock.Never
	case move.Target == 0:
		m.moveRetry.recordFailure(n)
		return m.moveRetry.getRetryTime(n, isUrgent)
	case move.IsHandover && s.log.IsRunning() && !view.IsUrgent && n.census.handovers >= maxHandovers:
		return s.getRetryTime()
	case move.IsHandover || move.IsForced || move.Target == s.standby || n.census.copies < maxLearners:
		m.startMove(move)
	}
	return s.getRetryTime()
}

// requestEngineChange follows a turn that cannot start because voter has another engine.
func (m *mover) requestEngineChange(voter wire.MemberID) {
	m.fullMember = voter
	m.moveRetry = backoff{}
	m.session.node.sessions.queueReview(m.session)
}

func (m *mover) startMove(move planner.Move) {
	m.move = move
	if !move.IsHandover {
		m.setRole(move.Target, wire.RoleLearner)
	}
}

// isMoveObsolete reports whether the target has become unusable, or an optional move keeps a
// necessary one waiting.
func (m *mover) isMoveObsolete() bool {
	s, n := m.session, m.session.node
	isDraining := func(id wire.MemberID) bool {
		return id != m.move.Replaced && n.peers.GetPeer(id).Load.Has(wire.LoadDraining)
	}
	if isDraining(m.move.Target) || (!m.move.IsHandover && !n.peers.describeNode(m.move.Target).IsUsable) {
		return true
	}
	if s.hasTurn() && n.peers.hasOtherEngine(m.move.Target) {
		return true
	}
	isOptional := m.move.Priority != wire.AdmissionRepair || m.move.Reason == planner.ReasonAddBuddy
	return isOptional && (n.health.evacuation != "" || s.owner.runner.failedAt != 0 || slices.ContainsFunc(s.record.Buddies, isDraining))
}

func (m *mover) isTargetReady(target *replica.Progress) bool {
	s, n := m.session, m.session.node
	isForced := m.move.IsForced || n.health.isLeaving || (m.move.Replaced != 0 && n.peers.GetPeer(m.move.Replaced).Load.Has(wire.LoadLeaving))
	// Only a learner acknowledges an index, so a standby has then learned of its new role.
	knowsRole := target.Ack.Index > 0 && !m.needsFollows
	// The target must have admitted the last turn. Once it is a voter, it is asked about the next.
	knowsTurn := s.owner.admission == nil && target.Ack.Length >= s.log.GetLastTurn().End
	return knowsRole && knowsTurn && s.owner.hasLog(target) && (isForced || (s.owner.hasAllAvailable(target) && s.owner.runner.keepsLagBound(target)))
}

// cancelMove ends the move in progress, if any, and postpones the next. Its swap must not be unresolved.
func (m *mover) cancelMove() {
	if !m.isMoving() {
		return
	}
	learner := m.getLearner()
	if learner == m.session.standby && learner != 0 {
		m.setRole(learner, wire.RoleStandby)
	} else if learner != 0 {
		m.setRole(learner, wire.RoleNone)
	}
	m.move = planner.Move{}
	if learner != 0 && m.session.node.peers.isStalled(learner) && m.session.node.health.evacuation != "" {
		return // the stream has waited for two stall reports, so its handover must not be postponed
	}
	m.moveRetry.recordFailure(m.session.node)
}

// startRebalanceMoves runs every planner.RebalanceInterval.
func startRebalanceMoves(n *node) {
	listSessions := func() (sessions []planner.Session) {
		for _, s := range n.sessions.active {
			if s.owner == nil || !s.isSteady || s.proposer != nil || s.owner.mover.isMoving() || !s.log.IsRunning() {
				continue
			}
			if s.log.CountOutputTokens() > 0 && !s.owner.isRepairing() && !s.owner.mover.hasFailedRecently() {
				sessions = append(sessions, s.owner.mover.describeSession())
			}
		}
		return sessions
	}
	activity := planner.Activity{Moves: n.census.moves, Handovers: n.census.handovers, Copies: n.census.copies}
	for _, move := range n.planner.PlanRebalance(activity, listSessions) {
		n.sessions.touchSession(move.UID).owner.mover.startMove(move)
	}
}

func (m *mover) hasFailedRecently() bool { return m.moveRetry.delay > 0 }
