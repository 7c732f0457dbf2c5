package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/delivery"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ackTimeoutFactor extends Config.SuspectTimeout for a follower that answers pings but not
// appends. It allows one TCP retransmission timeout.
const ackTimeoutFactor = 3

// blockedReaderTimeout is how long an owner that cannot continue keeps its readers. After
// that their gateways look for another owner, and eventually tell the clients.
const blockedReaderTimeout = time.Second

// owner is the role of a session's owner in one epoch.
type owner struct {
	session *session
	leader  replica.Leader
	outlet  delivery.Outlet
	runner  runner
	mover   mover
	// admission is the turn that waits for the buddies' capacity, if any.
	admission *turnAdmission

	// needsAppend reports that the next flush sends an Append, and isUnflushed that the
	// owner is queued for one.
	needsAppend, isUnflushed bool
	// announcedBlocks is the HeldBlocks of the last Append.
	announcedBlocks int
	// hasServedOnlyCreation reports that the session's create has been its only call.
	hasServedOnlyCreation bool
	// isUnclaimed reports that no client has received the first turn, so that it is not billed.
	isUnclaimed bool
	// startLength is that of the log at the start of the epoch.
	startLength int
	// reportedTurns is the number of turns that need no EventTurnFinished any more.
	reportedTurns int
	// pausedAt and repairingSince time EventResumed and EventRepaired.
	pausedAt, repairingSince clock.Monotonic
	// blockedSince is the time since which the session has been sealed or without an engine, or 0.
	blockedSince clock.Running
}

// startOwner begins the epoch of s.record at start. former is the node's role in the
// previous epoch, if it was the owner.
func startOwner(s *session, start *wire.Checkpoint, former *owner) {
	n := s.node
	o := &owner{
		session:     s,
		leader:      replica.NewLeader(replica.LeaderConfig{Record: s.record, Log: &s.log, Sender: n.peers, CommittedLength: s.committedLength, MaxPushSize: n.budget.PushBytes}),
		outlet:      delivery.NewOutlet(n.now.Monotonic, s.key, s.record, &s.log, start.Gateways, n.peers),
		runner:      runner{session: s, state: slices.Clone(start.State)},
		mover:       mover{session: s, holders: []wire.MemberID{s.standby}},
		startLength: start.Length,
		// The last turn may have ended in an Append that its owner never saw committed.
		reportedTurns: s.log.CountTurns() - 1,
	}
	if former != nil {
		o.runner = former.runner
		o.repairingSince = former.repairingSince
		o.reportedTurns = former.reportedTurns
		o.mover.former = former.mover.former
		o.mover.holders = append(o.mover.holders, former.mover.move.Replaced)
	} else if !s.log.IsRunning() && len(start.Gateways) == 0 && n.now.Monotonic.Sub(s.usedAt) > retentionDuration {
		o.reportedTurns++
	}
	if s.record.HasMember(s.standby) {
		o.mover.postponeStandby()
	}
	s.role = wire.RoleOwner
	s.owner = o
	s.standby = 0
	s.blocks.followLog()
	n.hints.queueSession(s)
	o.mover.needsFollows = true
	o.requestAppend()
}

// stop ends the role after the record has moved, and returns the followers.
func (o *owner) stop(staysOwner bool) (followers []wire.MemberID) {
	o.redirectCalls()
	// The gateway reports a lost session's turn, because only it knows what was delivered.
	if failure := o.session.record.Failure; failure != "" && failure != wire.CodeSessionLost && o.hasUnreportedTurn() {
		o.reportUnfinishedTurn(failure)
	}
	if o.session.record.Failure != "" {
		o.session.node.hints.withdrawHint(o.session)
	}
	if !staysOwner {
		o.runner.closeSequence()
	}
	for _, progress := range o.leader.ListFollowers() {
		followers = append(followers, progress.ID)
	}
	return followers
}

func (o *owner) hasUnreportedTurn() bool {
	return o.reportedTurns < o.session.log.CountTurns() && !o.isUnclaimed
}

// reportUnfinishedTurn reports the committed part of the turn during which the session has ended.
func (o *owner) reportUnfinishedTurn(failure wire.Code) {
	s := o.session
	turn := s.log.GetTurn(o.reportedTurns)
	// The former owner may have committed and reported all that the epoch started with.
	outputCount := int(max(s.log.CountEventsBefore(max(s.committedLength, o.startLength)), turn.After) - turn.After)
	event := s.newTurnEvent(EventTurnFinished, turn)
	if turn.DoneID == 0 || turn.DoneID > turn.After+uint64(outputCount) {
		event.Cause = Cause(failure)
		event.Turn.Done = wire.Done{InputTokens: turn.InputTokens, CachedTokens: turn.CachedTokens, OutputTokens: outputCount, ContextTokens: turn.OutputStart + outputCount}
	}
	s.node.environment.Report(event)
}

// noteFailover follows the start of an epoch that has replaced failed, last heard at failedAt.
func (o *owner) noteFailover(failed wire.MemberID, failedAt clock.Monotonic) {
	log := &o.session.log
	o.mover.former = failed
	o.repairingSince = cmp.Or(o.repairingSince, o.session.node.now.Monotonic)
	if log.IsRunning() && log.CountOutputTokens() > 0 {
		o.pausedAt = failedAt
	}
}

func (o *owner) hasCalls() bool { return o.outlet.HasCalls() || o.admission != nil }

func (o *owner) redirectCalls() {
	s := o.session
	o.outlet.RedirectCalls(s.node.now.Monotonic, s.record)
	o.redirectAdmission()
}

func (o *owner) redirectAdmission() {
	if o.admission != nil {
		o.admission.call.sendRetry(o.session)
		o.admission = nil
	}
}

// getCheckpoint returns the end of the log. It aliases the owner's state.
func (o *owner) getCheckpoint() wire.Checkpoint {
	return wire.Checkpoint{Length: o.session.log.GetLength(), State: o.runner.state, Gateways: o.outlet.ListAttached()}
}

func (o *owner) appendEntry(entry *wire.Entry) {
	o.session.log.AppendEntry(entry)
	o.requestAppend()
}

func (o *owner) eraseTurn(turnIndex int) {
	o.appendEntry(&wire.Entry{Kind: wire.EntryErase, TurnIndex: turnIndex})
	o.session.blocks.followLog()
}

// requestAppend makes the next Host.Flush send an Append, even one without entries.
func (o *owner) requestAppend() {
	o.needsAppend = true
	o.requestFlush()
}

func (o *owner) requestFlush() {
	if !o.isUnflushed {
		o.isUnflushed = true
		sessions := &o.session.node.sessions
		sessions.unflushed = append(sessions.unflushed, o)
	}
}

func (o *owner) handleAck(from wire.MemberID, ack *wire.Ack) {
	s, n := o.session, o.session.node
	o.leader.HandleAck(n.now.Running, o.leader.FindFollower(from), ack, &n.scratch.append)
	o.advanceCommit()
	o.requestFlush()
	if !s.isSteady {
		n.sessions.queueReview(s)
	}
}

// advanceCommit releases the replies that every voter has acknowledged.
func (o *owner) advanceCommit() {
	s, n := o.session, o.session.node
	committed := o.leader.GetCommitted()
	for eventCount := committed.EventCount; o.leader.AdvanceCommit(); eventCount = committed.EventCount {
		if committed.Index > 1 {
			n.counters.ProtectionDelay.addEvents(n.now.Monotonic.Sub(committed.SentAt), committed.EventCount-eventCount)
		}
	}
	s.committedLength = committed.Checkpoint.Length
	for ; o.hasUnreportedTurn(); o.reportedTurns++ {
		turn := s.log.GetTurn(o.reportedTurns)
		if turn.DoneID == 0 || turn.DoneID > committed.EventCount {
			break
		}
		s.reportTurn(EventTurnFinished, turn, 0)
	}
	o.outlet.ReleaseReplies(committed.Index, o.completeReply)
}

// completeReply adds to reply what is known only at its release.
func (o *owner) completeReply(reply *wire.Reply) {
	s, n := o.session, o.session.node
	s.isRequested = false
	reply.IsUnverified = !n.arbiter.IsRegisteredAs(n.now.Monotonic, s.verifiedIn) // rule 17
	if reply.Code != wire.CodeOK {
		return
	}
	status := &reply.Status
	status.Owner = n.config.Self.Name
	status.Buddies = n.peers.listNames(s.record.Buddies)
	status.Standby = n.peers.getName(s.standby)
	status.Repairing = o.isRepairing()
	status.SameRack = o.isOnOneRack()
	status.CompleteCopies = o.countCompleteCopies()
}

// flush is the end of the token path: it releases events, sends the Append and grants tokens.
func (o *owner) flush() {
	s, n := o.session, o.session.node
	if s.isSealed() { // rule 2
		o.isUnflushed = false
		return
	}
	committedEvents := o.leader.GetCommitted().EventCount
	if o.outlet.HasUnsentEvents(committedEvents) && o.mayRelease() {
		if o.leader.HasLease(n.now.Monotonic) {
			o.releaseEvents(committedEvents)
		} else if !o.leader.HasUncommitted() {
			o.needsAppend = true // its commit renews the lease
		}
	}
	if o.needsAppend {
		checkpoint := o.getCheckpoint()
		o.announcedBlocks = s.blocks.countHeld()
		o.leader.SendAppend(n.now, &checkpoint, o.announcedBlocks, &n.scratch.append)
	}
	o.runner.grantTokens()
	o.needsAppend = false
	o.isUnflushed = false
}

func (o *owner) releaseEvents(committedEvents uint64) {
	s, n := o.session, o.session.node
	o.outlet.ReleaseEvents(n.now.Monotonic, committedEvents, &n.scratch.events)
	if o.pausedAt != 0 {
		s.reportTurn(EventResumed, s.log.GetLastTurn(), n.now.Monotonic.Sub(o.pausedAt))
		o.pausedAt = 0
	}
}

// isSteady reports whether an Ack needs no review while a turn runs.
func (o *owner) isSteady() bool {
	return o.runner.isOpen() && !o.mover.isMoving() && o.leader.GetCommitted().Checkpoint.Length >= o.session.log.GetLastTurn().End &&
		o.leader.GetCommitted().Index > 0
}

// review returns when to look again.
func (o *owner) review() clock.Monotonic {
	s := o.session
	o.advanceCommit()
	o.reviewGateways()
	o.reviewRepair()
	next := min(o.reviewLifetime(), o.runner.review(), o.mover.review())
	if o.announcedBlocks != s.blocks.countHeld() {
		o.needsAppend = true
	}
	o.requestFlush()
	if o.outlet.IsFencing() || o.blockedSince != 0 {
		next = min(next, s.getRetryTime())
	}
	if o.needsAppend || o.leader.HasUncommitted() || o.hasCalls() || len(o.outlet.ListAttached()) > 0 || s.isRequested {
		next = min(next, getNextMultiple(s.node.now.Monotonic, batchInterval))
	}
	return next
}

func (o *owner) reviewGateways() {
	s, n := o.session, o.session.node
	for _, id := range o.outlet.ListAttached() {
		gateway := n.peers.GetPeer(id)
		if gateway.IsSuspected() {
			o.outlet.RedirectReaders(n.now.Monotonic, id)
		}
		if gateway.IsRefused() {
			o.outlet.MarkFenced(id)
		}
	}
	if !s.isSealed() && o.outlet.ExpireGateways(n.now.Monotonic) {
		o.needsAppend = true
	}
	if !s.isSealed() && (!s.log.IsRunning() || n.scheduler.IsHealthy()) {
		o.blockedSince = 0
		s.isRequested = s.isRequested && o.findFailedBuddy() != nil
		return
	}
	o.blockedSince = cmp.Or(o.blockedSince, n.now.Running)
	if o.isBlocked() {
		o.redirectCalls()
	}
}

// isBlocked reports whether the owner has been unable to continue for blockedReaderTimeout.
func (o *owner) isBlocked() bool {
	return o.blockedSince != 0 && o.session.node.now.Running.Sub(o.blockedSince) >= blockedReaderTimeout
}

// reviewLifetime cancels an abandoned turn or deletes an expired session, and returns when to look again.
func (o *owner) reviewLifetime() clock.Monotonic {
	s, n := o.session, o.session.node
	if s.log.IsRunning() {
		isAbandoned := n.now.Monotonic.Add(-n.config.AbandonTimeout) >= o.outlet.GetUnreadSince()
		if isAbandoned && s.log.GetLastTurn().Lifetime != wire.LifetimeBackground && !s.isSealed() {
			o.runner.finishTurn(wire.FinishCancelled)
		}
		return clock.Never
	}
	if turn := s.log.GetLastTurn(); turn.Lifetime == wire.LifetimeEphemeral && !turn.IsErased && !s.isSealed() {
		erasesAt := s.usedAt.Add(min(n.config.AbandonTimeout, n.config.IdleTimeout))
		if n.now.Monotonic < erasesAt {
			return erasesAt
		}
		o.eraseTurn(turn.Index) // Its gateway has failed to.
	}
	if expiresAt := s.usedAt.Add(o.getIdleTimeout()); n.now.Monotonic < expiresAt {
		return expiresAt
	}
	if s.proposer == nil && !o.hasCalls() && !o.needsAppend && !o.leader.HasUncommitted() {
		if !s.requestChange() {
			return clock.Never
		}
		proposeEnd(s, wire.CodeSessionDeleted)
	}
	return s.getRetryTime()
}

func (o *owner) getIdleTimeout() time.Duration {
	log, config := &o.session.log, &o.session.node.config
	if log.HasStoredTurn() {
		return config.IdleTimeout
	}
	var timeout time.Duration
	if log.HasVisibleTurn() {
		timeout = config.AbandonTimeout // its gateway has not erased it yet
	}
	if log.GetLastTurn().Lifetime == wire.LifetimeEphemeral && len(log.GetChecksums()) > 0 {
		timeout = max(timeout, config.CacheTimeout)
	}
	return min(timeout, config.IdleTimeout)
}

func (o *owner) repeatMessages(peer wire.MemberID) {
	s := o.session
	o.outlet.RepeatFence(peer)
	progress := o.leader.FindFollower(peer)
	if progress == nil {
		return
	}
	if s.isUrgent() || o.mover.isMoving() || !o.leader.IsCurrent(progress) {
		o.mover.sendFollow(progress)
		o.requestAppend()
		if progress.Role == wire.RoleStandby {
			o.leader.SendBatch(s.node.now.Running, progress, s.blocks.countHeld(), &s.node.scratch.append)
		}
	} else if progress.Role == wire.RoleBuddy {
		o.mover.sendFollow(progress) // a buddy that has replaced the node says so again
	}
	if o.admission != nil {
		o.admission.repeatReserve(peer)
	}
}
