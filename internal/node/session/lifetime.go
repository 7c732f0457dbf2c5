package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/session/claim"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// reconcileLifetime cancels an abandoned turn or deletes an expired session, and returns when to look again.
func (o *owner) reconcileLifetime() clock.Monotonic {
	s, settings, now := o.session, o.session.node.Settings, o.session.node.Now.Monotonic
	turn := s.log.GetLastTurn()
	o.updateReaderDeadline()
	if s.log.IsRunning() {
		o.isEvictionDue = false
		o.reconcileClaim()
		return clock.Never
	}
	s.idleTimeout = s.getIdleTimeout()
	if o.claim.IsBillDeferred() {
		o.reconcileDeferral()
		return s.getBatchTime()
	}
	if now < s.readerDeadline && s.log.HasVisibleTurn() {
		return s.readerDeadline
	}
	if turn.Lifetime == wire.LifetimeEphemeral && !turn.IsErased && !s.isSealed() && !o.hasCalls() {
		erasesAt := s.usedAt.Add(getReaderTimeout(settings))
		// The timeout of a lost gateway began while its turn ran, and has ended with readerDeadline.
		if now < erasesAt && s.log.ReadDone(turn).Abandonment != wire.AbandonmentGatewayLost {
			return erasesAt
		}
		o.eraseTurn(turn) // Its gateway has failed to.
	}
	timeout, action := s.idleTimeout, wire.StoreDelete
	if o.writer.IsEnabled() && s.log.HasStoredTurn() {
		isNecessary := o.needsEviction()
		o.isEvictionHeld = !s.node.Storage.MayEvict(isNecessary)
		if !o.isEvictionHeld { // Only a gateway has the key file, so it decides whether the stored session has expired.
			timeout, action = min(o.getResidentTimeout(isNecessary), timeout), wire.StoreEvict
		}
	}
	if expiresAt := s.usedAt.Add(timeout); now < expiresAt {
		return expiresAt
	}
	if s.change == nil && !o.isBusy() && !s.log.IsClosed() {
		if !s.requestWork(sessiontable.WorkOptional) {
			return clock.Never
		}
		o.endResidency(action)
	}
	return s.getRetryTime()
}

// noteWaitingTurn restarts the idle timeout for a turn that was refused with a retryable error.
func (o *owner) noteWaitingTurn() {
	if s := o.session; s.log.HasStoredTurn() {
		s.usedAt = s.node.Now.Monotonic
	}
}

// needsEviction reports whether the node lacks the memory for the session, or a drain of the last nodes would wait for a move in vain.
func (o *owner) needsEviction() bool {
	s := o.session
	return o.isEvictionDue || o.mover.CountMissingLogs() > 0 && !s.node.Planner.HasThirdNode(s.record.Buddies[0], s.log.GetRequirement())
}

// getResidentTimeout returns how long the session may stay on the nodes without a turn, if it is in the store.
func (o *owner) getResidentTimeout(needsEviction bool) time.Duration {
	s := o.session
	timeout := s.node.Settings.ResidentTimeout
	if needsEviction {
		timeout = 0
	}
	if len(s.log.ListBoundaries()) == 1 {
		return max(timeout, storage.WaitTimeout) // The turn for which it was restored is on its way.
	}
	return timeout
}

// endResidency removes an idle session from the nodes. A closed log serves no request, so that waits while it could not finish.
func (o *owner) endResidency(action wire.StoreAction) {
	switch s, n := o.session, o.session.node; {
	case !o.writer.IsEnabled():
		s.proposeEnd(wire.CodeSessionDeleted)
	case !o.writer.IsPending() && !n.Storage.IsUnavailable() && n.Directory.IsConnected(n.Now.Running):
		o.closeLog(action)
	}
}

// getReaderTimeout returns how long a finished turn waits for its reader.
func getReaderTimeout(settings *nodeconfig.Settings) time.Duration {
	return min(settings.AbandonTimeout, settings.IdleTimeout)
}

// updateReaderDeadline keeps the turns for the gateways that must repeat their reads. No reader
// can return while the owner is blocked, so that time does not count.
func (o *owner) updateReaderDeadline() {
	s, interruptedAt := o.session, o.publisher.GetInterruptionTime()
	if interruptedAt == 0 {
		return
	}
	if o.blockedSince != 0 && len(o.publisher.ListAttached()) > 0 {
		interruptedAt = s.node.Now.Monotonic
	}
	timeout := max(getReaderTimeout(s.node.Settings), claim.MinReaderWait)
	if o.writer.IsEnabled() {
		timeout = wire.MinReaderWait // A later reader resumes from the store.
	}
	s.readerDeadline = max(s.readerDeadline, interruptedAt.Add(timeout))
}

// saveTimers sets the fields of state that restoreTimers reads.
func (o *owner) saveTimers(state *wire.TurnState) {
	if s, now := o.session, o.session.node.Now.Monotonic; !s.log.IsRunning() {
		state.IdleFor = now.Sub(s.usedAt)
		state.ReaderWait = max(s.readerDeadline.Sub(now), 0)
	}
}

// restoreTimers takes the owner's timers from an Append that has just arrived, so that no move or
// failover restarts them. An Append without them restarts the idle timeout, which loses nothing.
func (s *Session) restoreTimers(state *wire.TurnState) {
	s.usedAt = s.node.Now.Monotonic.Add(-state.IdleFor)
	s.readerDeadline = s.node.Now.Monotonic.Add(state.ReaderWait)
}

// reconcileClaim cancels the running turn once no client waits for it.
func (o *owner) reconcileClaim() {
	s := o.session
	cause, isAbandoned := o.claim.Reconcile(s.node.Now.Running, o.observeReaders())
	if !isAbandoned || s.isSealed() {
		return
	}
	o.cancelTurn(cause)
	if cause == wire.AbandonmentGatewayLost { // The wait for a reader counts for the earlier turns too.
		s.usedAt = s.usedAt.Add(-o.claim.GetAbsence(s.node.Now.Running))
	}
	// Only in the session API can a client name such a turn. Any other stays for a gateway that returns.
	if turn := s.log.GetLastTurn(); cause == wire.AbandonmentUnclaimed && (turn.HasSource || !turn.Lifetime.IsStored()) {
		o.eraseTurn(turn)
	}
}

func (o *owner) observeReaders() claim.Presence {
	peers, gateways := o.session.node.Peers, o.publisher.ListAttached()
	isReading := func(id wire.MemberID) bool {
		return o.publisher.AwaitsReader(id) || (o.publisher.HasReader(id) && peers.GetPeer(id).GetSilence() < claim.SilenceLimit)
	}
	switch {
	case slices.ContainsFunc(gateways, isReading):
		return claim.PresenceReading
	case o.blockedSince != 0 || len(o.held) > 0: // No reader can start before its reply.
		return claim.PresenceUnknown
	case len(gateways) == 0 || slices.ContainsFunc(gateways, func(id wire.MemberID) bool { return !peers.GetPeer(id).IsRefused() }):
		return claim.PresenceAbsent
	default:
		return claim.PresenceRefused
	}
}

// hasOutdatedTimeout reports whether the idle timeout has changed since reconcileLifetime has applied it.
func (s *Session) hasOutdatedTimeout() bool {
	return s.log.HasStoredTurn() && !s.log.IsRunning() && s.idleTimeout != s.getIdleTimeout()
}

// getIdleTimeout returns the one that is configured now.
func (s *Session) getIdleTimeout() time.Duration {
	settings, log := s.node.Settings, &s.log
	if log.HasStoredTurn() {
		tenantName, _ := tenant.SplitKey(s.key)
		return s.node.Retention.GetIdleTimeout(tenantName, log.GetIdleTimeout())
	}
	var timeout time.Duration
	if log.HasVisibleTurn() {
		timeout = settings.AbandonTimeout // its gateway has not erased it yet
	}
	lifetime := log.GetLastTurn().Lifetime
	if (lifetime == wire.LifetimeEphemeral && len(log.GetChecksums()) > 0) || (lifetime == wire.LifetimeReplayable && log.HasVisibleTurn()) {
		timeout = max(timeout, settings.CacheTimeout)
	}
	return min(timeout, settings.IdleTimeout)
}

func (o *owner) cancelTurn(cause wire.Abandonment) {
	o.runner.CancelTurn(cause)
	o.requestAppend()
	o.noteTurnEnd()
}

func (o *owner) eraseTurn(turn *sessionlog.Turn) {
	o.session.log.AppendEntry(&wire.Entry{Kind: wire.EntryErase, TurnIndex: turn.Index})
	o.session.blocks.FollowLog()
	o.requestAppend()
}
