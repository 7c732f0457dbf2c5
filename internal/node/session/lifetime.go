package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// reviewLifetime cancels an abandoned turn or deletes an expired session, and returns when to look again.
func (o *owner) reviewLifetime() clock.Monotonic {
	s, settings, now := o.session, o.session.node.Settings, o.session.node.Now.Monotonic
	turn := s.log.GetLastTurn()
	if s.log.IsRunning() {
		isAbandoned := now.Add(-settings.AbandonTimeout) >= o.outlet.GetUnreadSince()
		if isAbandoned && turn.Lifetime != wire.LifetimeBackground && !s.isSealed() {
			o.cancelTurn()
		}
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
		if !s.requestWork(sessiontable.WorkChange) {
			return clock.Never
		}
		s.proposeEnd(wire.CodeSessionDeleted)
	}
	return s.getRetryTime()
}

func getIdleTimeout(settings *nodeconfig.Settings, log *sessionlog.Log) time.Duration {
	if log.HasStoredTurn() {
		return settings.IdleTimeout
	}
	var timeout time.Duration
	if log.HasVisibleTurn() {
		timeout = settings.AbandonTimeout // its gateway has not erased it yet
	}
	if log.GetLastTurn().Lifetime == wire.LifetimeEphemeral && len(log.GetChecksums()) > 0 {
		timeout = max(timeout, settings.CacheTimeout)
	}
	return min(timeout, settings.IdleTimeout)
}

func (o *owner) cancelTurn() {
	o.runner.FinishTurn(wire.FinishCancelled)
	o.requestAppend()
	o.noteTurnEnd()
}

func (o *owner) eraseTurn(turn *sessionlog.Turn) {
	o.session.log.AppendEntry(&wire.Entry{Kind: wire.EntryErase, TurnIndex: turn.Index})
	o.session.blocks.FollowLog()
	o.requestAppend()
}
