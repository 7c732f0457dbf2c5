package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/session/claim"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// reconcileLifetime cancels an abandoned turn or deletes an expired session, and returns when to look again.
func (o *owner) reconcileLifetime() clock.Monotonic {
	s, settings, now := o.session, o.session.node.Settings, o.session.node.Now.Monotonic
	turn := s.log.GetLastTurn()
	if s.log.IsRunning() {
		o.reconcileClaim()
		return clock.Never
	}
	if turn.Lifetime == wire.LifetimeEphemeral && !turn.IsErased && !s.isSealed() {
		erasesAt := s.usedAt.Add(min(settings.AbandonTimeout, settings.IdleTimeout))
		if now < erasesAt {
			return erasesAt
		}
		o.eraseTurn(turn) // Its gateway has failed to.
	}
	if expiresAt := s.usedAt.Add(getIdleTimeout(settings, &s.log)); now < expiresAt {
		return expiresAt
	}
	if s.change == nil && !o.isBusy() {
		if !s.requestWork(sessiontable.WorkOptional) {
			return clock.Never
		}
		s.proposeEnd(wire.CodeSessionDeleted)
	}
	return s.getRetryTime()
}

// reconcileClaim cancels the running turn once no client waits for it.
func (o *owner) reconcileClaim() {
	s := o.session
	cause, isAbandoned := o.claim.Reconcile(s.node.Now.Running, o.observeReaders())
	if !isAbandoned || s.isSealed() {
		return
	}
	o.cancelTurn(cause)
	// Only in the session API can a client name such a turn.
	if turn := s.log.GetLastTurn(); cause != wire.AbandonmentNone && (turn.HasSource || !turn.Lifetime.IsStored()) {
		o.eraseTurn(turn)
	}
}

func (o *owner) observeReaders() claim.Presence {
	peers, gateways := o.session.node.Peers, o.publisher.ListAttached()
	isReading := func(id wire.MemberID) bool {
		return o.publisher.AwaitsReader(id) || (o.publisher.HasReader(id) && peers.GetPeer(id).GetSilence() < claim.SilenceLimit)
	}
	switch {
	case o.blockedSince != 0 || slices.ContainsFunc(gateways, isReading):
		return claim.PresenceReading
	case len(gateways) == 0 || slices.ContainsFunc(gateways, func(id wire.MemberID) bool { return !peers.GetPeer(id).IsRefused() }):
		return claim.PresenceAbsent
	default:
		return claim.PresenceGatewayEnded
	}
}

func getIdleTimeout(settings *nodeconfig.Settings, log *sessionlog.Log) time.Duration {
	if log.HasStoredTurn() {
		return settings.IdleTimeout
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
