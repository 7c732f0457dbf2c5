package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/session/mover"
	"github.com/caldera-inference/tandem/internal/node/session/runner"
	"github.com/caldera-inference/tandem/internal/node/session/tracker"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/delivery"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// blockedReaderTimeout is how long an owner that cannot continue keeps its readers. After
// that their gateways look for another owner, and eventually tell the clients.
const blockedReaderTimeout = time.Second

// owner is the role of a session's owner in one epoch. Tokens pass from its runner through its
// followers to its outlet.
type owner struct {
	session   *Session
	runner    runner.Runner
	followers tracker.Tracker
	outlet    delivery.Outlet
	usage     telemetry.UsageCursor

	// needsAppend reports that the next flush sends an Append, and isUnflushed that the
	// owner is queued for one.
	needsAppend, isUnflushed bool
	// hasServedOnlyCreation reports that the session's create has been its only call.
	hasServedOnlyCreation bool
	// pausedAt is the start of a pause that still needs its telemetry.EventResumed, or 0.
	pausedAt clock.Monotonic
	// startLength is that of the log at the start of the epoch.
	startLength int
	// blockedSince is the time since which the session has been sealed or without an engine, or 0.
	blockedSince clock.Running
	pending      *pendingTurn
	mover        *mover.Mover
}

// startOwner begins the epoch of s.record at start. former is the node's role in the
// previous epoch, if it was the owner.
func (s *Session) startOwner(start *wire.Checkpoint, former *owner) {
	n := s.node
	o := &owner{
		session:     s,
		runner:      runner.New(n.Runners, s.uid, &s.log, &s.blocks, &s.reporter, slices.Clone(start.State)),
		followers:   tracker.New(n.Trackers, s.record, &s.log, &s.blocks, s.committedLength),
		outlet:      delivery.NewOutlet(n.Now.Monotonic, s.key, s.record, &s.log, start.Gateways, n.Peers),
		startLength: start.Length,
		// The last turn may have ended in an Append that its owner never saw committed.
		usage: telemetry.UsageCursor{TurnIndex: s.log.CountTurns() - 1},
	}
	o.mover = mover.New(n.Movers, s.key, s.record, s.lastStandby, &s.log, &s.blocks, &o.followers)
	if former != nil {
		o.runner = former.runner
		o.usage.TurnIndex = former.usage.TurnIndex
		o.followers.ContinueRepair(&former.followers)
		o.mover.ContinueFrom(former.mover)
	} else if !s.log.IsRunning() && len(start.Gateways) == 0 && n.Now.Monotonic.Sub(s.usedAt) > retentionDuration {
		o.usage.TurnIndex++
	}
	s.role = wire.RoleOwner
	s.owner = o
	s.blocks.FollowLog()
	if s.record.Epoch > 1 {
		// The delay keeps new connections out of a failover.
		n.Hints.QueueSession(s.uid, n.Now.Running.Add(sessiontable.SweepDelay))
	}
	o.requestAppend()
}

// stop ends the role after the record has moved, and returns the followers.
func (o *owner) stop(staysOwner bool) (followers []wire.MemberID) {
	s := o.session
	o.redirectCalls()
	// The gateway reports a lost session's turn, because only it knows what was delivered.
	// Only an owner deletes a session, so another node's deletion shows that it had taken over.
	failure := s.record.Failure
	wasReplaced := failure == wire.CodeSessionDeleted && (s.change == nil || s.change.GetNext().Failure != failure)
	if failure != "" && failure != wire.CodeSessionLost && !wasReplaced {
		// The former owner may have committed and reported all that the epoch started with.
		s.reporter.ReportUnfinishedTurn(&o.usage, max(s.committedLength, o.startLength), failure)
	}
	if s.record.Failure != "" {
		s.node.Hints.WithdrawHint(s.DescribeHint())
	}
	if !staysOwner {
		o.runner.CloseSequence()
	}
	s.lastStandby = o.mover.GetStandby()
	for _, progress := range o.followers.ListFollowers() {
		followers = append(followers, progress.ID)
	}
	return followers
}

// resumeEpoch follows a change that was abandoned.
func (o *owner) resumeEpoch() {
	o.followers.EndJoint()
	o.mover.CancelMove()
	o.redirectPendingTurn() // it may wait for a node that is no voter any more
	o.requestAppend()
}

// noteFailover follows the start of an epoch that has replaced failed, last heard at failedAt.
func (o *owner) noteFailover(failed wire.MemberID, failedAt clock.Monotonic) {
	o.mover.NoteFailover(failed)
	o.followers.StartRepair()
	if o.session.log.IsStreaming() {
		o.pausedAt = failedAt
	}
}

func (o *owner) hasCalls() bool { return o.outlet.HasCalls() || o.pending != nil }

func (o *owner) redirectCalls() {
	o.outlet.RedirectCalls(o.session.node.Now.Monotonic, o.session.record)
	o.redirectPendingTurn()
}

// getCheckpoint returns the end of the log. It aliases the owner's state.
func (o *owner) getCheckpoint() wire.Checkpoint {
	return wire.Checkpoint{Length: o.session.log.GetLength(), State: o.runner.GetState(), Gateways: o.outlet.ListAttached()}
}

// isSteady reports whether an Ack needs no review while a turn runs.
func (o *owner) isSteady() bool {
	committed := o.followers.GetCommitted()
	return o.runner.IsOpen() && !o.mover.IsMoving() && committed.Index > 0 && committed.Checkpoint.Length >= o.session.log.GetLastTurn().End
}

// review returns when to look again.
func (o *owner) review() clock.Monotonic {
	s := o.session
	o.advanceCommit()
	o.reviewGateways()
	duration, isRepaired := o.followers.ReviewRepair()
	if isRepaired {
		event := s.reporter.NewEvent(telemetry.EventRepaired, "")
		event.Duration = duration
		s.reporter.Report(event)
	}
	next := min(o.reviewLifetime(), o.reviewRunner(), o.reviewFollowers())
	o.needsAppend = o.needsAppend || o.followers.IsAppendDue()
	o.requestFlush()
	if o.outlet.IsFencing() || o.blockedSince != 0 {
		next = min(next, s.getRetryTime())
	}
	if o.isBusy() || len(o.outlet.ListAttached()) > 0 || s.isRequested {
		next = min(next, s.getBatchTime())
	}
	return next
}

// isBusy reports whether a call or an Append is in progress.
func (o *owner) isBusy() bool { return o.needsAppend || o.followers.HasUncommitted() || o.hasCalls() }

func (o *owner) reviewRunner() clock.Monotonic {
	s := o.session
	phase := o.runner.Review(s.copy.HasDonation())
	if phase == runner.PhaseIdle || phase == runner.PhaseRunning {
		return clock.Never
	}
	if phase == runner.PhaseUnrecoverable && s.change == nil {
		s.proposeEnd(wire.CodeRestoreFailed)
	}
	return s.getRetryTime()
}

func (o *owner) reviewGateways() {
	s, n := o.session, o.session.node
	for _, id := range o.outlet.ListAttached() {
		gateway := n.Peers.GetPeer(id)
		if gateway.IsSuspected() {
			o.outlet.RedirectReaders(n.Now.Monotonic, id)
		}
		if gateway.IsRefused() {
			o.outlet.MarkFenced(id)
		}
	}
	if !s.isSealed() {
		hasExpired := o.outlet.ExpireGateways(n.Now.Monotonic)
		o.needsAppend = o.needsAppend || hasExpired
	}
	if !s.isSealed() && (!s.log.IsRunning() || n.Scheduler.IsHealthy()) {
		o.blockedSince = 0
		s.isRequested = s.isRequested && o.followers.FindFailedBuddy() != 0
		return
	}
	o.blockedSince = cmp.Or(o.blockedSince, n.Now.Running)
	if o.isBlocked() {
		o.redirectCalls()
	}
}

// isBlocked reports whether the owner has been unable to continue for blockedReaderTimeout.
func (o *owner) isBlocked() bool {
	return o.blockedSince != 0 && o.session.node.Now.Running.Sub(o.blockedSince) >= blockedReaderTimeout
}

func (o *owner) repeatMessages(peer wire.MemberID) {
	s := o.session
	o.outlet.RepeatFence(peer)
	progress := o.followers.FindFollower(peer)
	if progress == nil {
		return
	}
	if s.isUrgent() || o.mover.IsMoving() || !o.followers.IsCurrent(progress) {
		o.mover.SendFollow(progress)
		o.requestAppend()
		if progress.Role == wire.RoleStandby {
			o.followers.AnnounceBatch(progress)
		}
	} else if progress.Role == wire.RoleBuddy {
		o.mover.SendFollow(progress) // a buddy that has replaced the node says so again
	}
	if o.pending != nil && slices.Contains(o.pending.unanswered, peer) {
		s.node.Peers.Send(peer, &o.pending.reserve)
	}
}
