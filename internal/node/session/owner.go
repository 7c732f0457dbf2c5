package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/session/claim"
	"github.com/caldera-inference/tandem/internal/node/session/mover"
	"github.com/caldera-inference/tandem/internal/node/session/runner"
	"github.com/caldera-inference/tandem/internal/node/session/tracker"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/delivery"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// blockedReaderTimeout is how long an owner that cannot continue keeps its readers. After
// that their gateways look for another owner, and eventually tell the clients.
const blockedReaderTimeout = time.Second

// owner is the role of a session's owner in one epoch. Tokens pass from its runner through its
// followers to its publisher.
type owner struct {
	session   *Session
	runner    runner.Runner
	followers tracker.Tracker
	publisher delivery.Publisher
	claim     claim.Tracker
	writer    storage.Writer
	held      []heldReply

	// needsAppend reports that the next flush sends an Append, and isUnflushed that the
	// owner is queued for one.
	needsAppend, isUnflushed bool
	// hasNewOutput is needsAppend, unless the window of the followers is full.
	hasNewOutput bool
	// hasServedOnlyCreation reports that the session's create has been its only call.
	hasServedOnlyCreation bool
	step                  stepState
	// pausedAt is the start of a pause that still needs its telemetry.EventResumed, or 0.
	pausedAt clock.Monotonic
	// hasHadCall reports a call since the end of a turn with wire.AbandonmentEngineRemoved.
	hasHadCall bool
	// isEvictionDue reports that the node needs the memory of the log, unless another turn starts first.
	isEvictionDue bool
	// isEvictionHeld reports that storage.Client.MayEvict was false at the last reconcile.
	isEvictionHeld bool
	// hasDeferredStoreCall reports that a call waits for the handover to a node that reaches the store.
	hasDeferredStoreCall bool
	// hintPublishedAt is when the session's hint was last published to all of its index nodes.
	hintPublishedAt clock.Monotonic
	// usageAppendIndex is that of the Append that tells the followers of the last committed done entry, or 0.
	usageAppendIndex uint64
	// blockedSince is the time since which the session has been sealed, or without an engine or memory, or 0.
	blockedSince clock.Running
	// readersWaitingSince is the time since which a committed done event has waited for the store, or 0.
	readersWaitingSince clock.Running
	pending             *pendingTurn
	ending              *ending
	mover               *mover.Mover
}

// startOwner begins the epoch of s.record at start. former is the node's role in the
// previous epoch, if it was the owner, and holders had the session then.
func (s *Session) startOwner(start *wire.Checkpoint, former *owner, holders []wire.MemberID) {
	n := s.node
	o := &owner{
		session:   s,
		runner:    runner.New(n.Runners, s.uid, &s.log, &s.blocks, &s.reporter, slices.Clone(start.State)),
		followers: tracker.New(n.Trackers, s.record, &s.log, &s.blocks, s.committedLength),
		publisher: delivery.NewPublisher(n.Now.Monotonic, s.key, s.record, &s.log, start.Gateways, n.Peers),
		claim:     claim.NewTracker(n.Now.Running, &s.log, n.Settings.AbandonTimeout, start.Turn),
		writer:    storage.NewWriter(n.Storage, s.key, s.uid, &s.log, start.Turn),
	}
	o.mover = mover.New(n.Movers, s.key, s.record, holders, &s.log, &s.blocks, &o.followers)
	if former != nil {
		o.runner = former.runner
		o.claim = former.claim
		o.writer = former.writer
		o.publisher.ContinueFence(&former.publisher)
		o.followers.ContinueRepair(&former.followers)
		o.mover.ContinueFrom(former.mover)
	}
	s.role = wire.RoleOwner
	s.owner = o
	s.blocks.FollowLog()
	o.hintPublishedAt = n.Now.Monotonic
	if s.record.Epoch > 1 {
		n.Hints.QueueSession(s.uid)
	}
	o.requestAppend()
}

// renewHint keeps the hint of a session in use from expiring before the session does.
func (o *owner) renewHint() {
	s, usedAt := o.session, o.session.usedAt
	if s.log.IsRunning() {
		usedAt = s.node.Now.Monotonic
	}
	if usedAt.Sub(o.hintPublishedAt) >= prefix.RenewalInterval {
		o.hintPublishedAt = usedAt
		s.node.Hints.QueueSession(s.uid)
	}
}

// stop ends the role after the record has moved, and returns the followers.
func (o *owner) stop(staysOwner bool) (followers []wire.MemberID) {
	s := o.session
	o.redirectCalls()
	if s.record.Failure != "" {
		s.node.Hints.WithdrawHint(s.DescribeHint())
	}
	if !staysOwner {
		o.runner.CloseSequence()
	}
	s.lastSpare = o.mover.GetSpare()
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

// noteFailover follows the start of an epoch that has dropped failed, last heard at failedAt.
func (o *owner) noteFailover(failed wire.MemberID, failedAt clock.Monotonic) {
	o.mover.NoteFailover(failed)
	o.claim.NoteOutage(o.session.node.Now.Monotonic.Sub(failedAt))
	o.followers.StartRepair()
	if o.session.log.IsStreaming() {
		o.pausedAt = failedAt
	}
}

func (o *owner) hasCalls() bool {
	return o.publisher.HasCalls() || o.pending != nil || o.ending != nil || len(o.held) > 0
}

func (o *owner) redirectCalls() {
	o.publisher.RedirectCalls(o.session.node.Now.Monotonic, o.session.record)
	o.redirectPendingTurn()
	o.redirectEnding()
	o.redirectHeldReplies()
}

// getCheckpoint returns the end of the log. It aliases the owner's state.
func (o *owner) getCheckpoint() wire.Checkpoint {
	return wire.Checkpoint{Length: o.session.log.GetLength(), State: o.runner.GetState(), Gateways: o.publisher.ListAttached(), Turn: o.getTurnState()}
}

// isSteady reports whether an Ack needs no reconcile while a turn runs.
func (o *owner) isSteady() bool {
	committed := o.followers.GetCommitted()
	return o.runner.IsOpen() && !o.mover.IsMoving() && !o.writer.IsPending() && committed.Index > 0 && committed.Checkpoint.Length >= o.session.log.GetLastTurn().End
}

// reconcile returns when to look again.
func (o *owner) reconcile() clock.Monotonic {
	s := o.session
	o.advanceCommit()
	storeTime := o.reconcileStore()
	o.reconcileEnding()
	o.reconcileGateways()
	o.renewHint()
	duration, isRepaired := o.followers.ReconcileRepair()
	if isRepaired {
		event := s.reporter.NewEvent(telemetry.EventRepaired, "")
		event.Duration = duration
		s.reporter.Report(event)
	}
	next := min(storeTime, o.reconcileLifetime(), o.reconcileRollout(), o.reconcileRunner(), o.reconcileFollowers())
	o.hasNewOutput = o.hasNewOutput || o.followers.IsAppendDue()
	o.requestFlush()
	if o.publisher.IsFencing() || o.blockedSince != 0 {
		next = min(next, s.getRetryTime())
	}
	if o.isBusy() || len(o.publisher.ListAttached()) > 0 || s.isRequested {
		next = min(next, s.getBatchTime())
	}
	return next
}

// mayRelease reports whether the owner may release committed events, given a lease.
func (o *owner) mayRelease() bool {
	n := o.session.node
	return o.followers.MayRelease() && !n.Directory.MayCountAsEnded(n.Now.Monotonic) // rule 13
}

// isBusy reports whether a call or an Append is in progress.
func (o *owner) isBusy() bool {
	return o.needsAppend || o.hasNewOutput || o.followers.HasUncommitted() || o.hasCalls()
}

func (o *owner) reconcileRunner() clock.Monotonic {
	s := o.session
	phase := o.runner.Reconcile(s.copy.HasPrefixCopy(), o.claim.MayGenerate())
	if phase == runner.PhaseIdle || phase == runner.PhaseRunning || phase == runner.PhasePaused {
		return clock.Never
	}
	if phase == runner.PhaseUnrecoverable && s.change == nil {
		o.cancelTurn(wire.AbandonmentRestoreFailed)
	}
	return s.getRetryTime()
}

func (o *owner) reconcileGateways() {
	s, n := o.session, o.session.node
	for _, id := range o.publisher.ListAttached() {
		gateway := n.Peers.GetPeer(id)
		if gateway.IsSuspected() {
			o.publisher.RedirectSilentReaders(n.Now.Monotonic, id, gateway.GetSilence())
		}
		if gateway.IsRefused() && !gateway.Registered { // a refusal alone may come from a firewall
			o.publisher.MarkEnded(id)
		}
	}
	if !s.isSealed() {
		hasExpired := o.publisher.ExpireGateways(n.Now.Monotonic)
		o.needsAppend = o.needsAppend || hasExpired
	}
	if !s.isSealed() && !n.Directory.MayCountAsEnded(n.Now.Monotonic) && (!s.log.IsRunning() || o.canRunTurn()) {
		o.blockedSince = 0
		s.isRequested = s.isRequested && o.followers.FindFailedMember() != 0
		return
	}
	o.blockedSince = cmp.Or(o.blockedSince, n.Now.Running)
	if !o.isBlocked() {
		return
	}
	o.claim.NoteOutage(n.Now.Running.Sub(o.blockedSince))
	if s.isSealed() || !o.mayRelease() {
		o.redirectCalls()
	} else {
		o.publisher.RedirectTurnCalls(n.Now.Monotonic, s.log.GetLastTurn().After)
	}
}

// canRunTurn reports whether the running turn has its engine, and memory there and on the members.
func (o *owner) canRunTurn() bool {
	hasEngine := o.session.node.Scheduler.IsHealthy() && !o.followers.HasTurnOfOtherEngine()
	return hasEngine && !o.runner.IsStarved() && !o.session.blocks.IsSuspended()
}

// isBlocked reports whether the owner has been unable to continue for blockedReaderTimeout.
func (o *owner) isBlocked() bool {
	return o.blockedSince != 0 && o.session.node.Now.Running.Sub(o.blockedSince) >= blockedReaderTimeout
}

func (o *owner) repeatMessages(peer wire.MemberID) {
	s := o.session
	o.publisher.RepeatFence(peer)
	progress := o.followers.FindFollower(peer)
	if progress == nil {
		return
	}
	if s.isUrgent() || o.mover.IsMoving() || !o.followers.IsCurrent(progress) {
		o.mover.SendFollow(progress)
		o.requestAppend()
	} else if progress.IsVoter {
		o.mover.SendFollow(progress) // a voter that has replaced the node says so again
	}
	if o.pending != nil && slices.Contains(o.pending.unanswered, peer) {
		s.node.Peers.Send(peer, &o.pending.reserve)
	}
}
