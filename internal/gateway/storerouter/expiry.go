package storerouter

import (
	"context"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// A read renews a session only after one part in renewalDivisor of its idle timeout, so that most need no write.
const renewalDivisor = 1000

// CheckExpiry reports whether session, a session or a document that exists, has been unused for the idle timeout that is
// configured now. If that cannot be determined, it returns a refusal, which may have wire.CodeRetry.
func CheckExpiry(ctx context.Context, environment Environment, session *sessionstore.Session) (isExpired bool, refusal *Result) {
	timeout, isKnown := environment.GetIdleTimeout(&session.Head)
	if !session.HasTimedOut(environment.GetTime(), timeout) {
		return false, nil
	}
	if !isKnown {
		return false, new(newRetry())
	}
	for _, key := range environment.ListPendingSessions(&session.Head) {
		switch status := Route(ctx, environment, wire.Request{Operation: wire.OperationStatus, Key: key, IsSweep: true}); status.Code {
		case wire.CodeOK, wire.CodeSessionLost, wire.CodeProtectionLost, wire.CodeRestoreFailed, wire.CodeStoreCorrupt:
			return false, nil
		case wire.CodeNotFound, wire.CodeSessionDeleted:
		default:
			return false, &status
		}
	}
	return true, nil
}

// mayBeExpired is false only if session is known not to have expired.
func (p *procedure) mayBeExpired(ctx context.Context, session *sessionstore.Session) bool {
	isExpired, refusal := CheckExpiry(ctx, p.environment, session)
	return isExpired || refusal != nil
}

// deleteIfExpired returns the result of the round if session has expired, or if that cannot be determined.
func (p *procedure) deleteIfExpired(ctx context.Context, session *sessionstore.Session) *Result {
	if !session.Exists() {
		return nil
	}
	isExpired, refusal := CheckExpiry(ctx, p.environment, session)
	if isExpired {
		return new(p.continueAfter(p.deleteStoredSession(ctx, session)))
	}
	return refusal
}

// needsRenewal reports whether the request is a use of session that the store must record.
func (p *procedure) needsRenewal(session *sessionstore.Session) bool {
	timeout, _ := p.environment.GetIdleTimeout(&session.Head)
	return p.request.RenewsSession && p.environment.GetTime().Sub(session.UsedAt) > timeout/renewalDivisor
}

// renewForWaitingTurn keeps session from expiring while its turn waits for capacity, which refusal reports. It spares an
// overloaded cluster that write during the first half of the timeout.
func (p *procedure) renewForWaitingTurn(ctx context.Context, refusal *wire.Reply, session *sessionstore.Session) {
	timeout, _ := p.environment.GetIdleTimeout(&session.Head)
	if refusal.Code == wire.CodeNoCapacity && !refusal.IsPermanent && session.HasTimedOut(p.environment.GetTime(), timeout/2) {
		p.changeSession(ctx, session, sessionstore.Store.RestartTimeout) // After a failure, the turn's next attempt repeats it.
	}
}

// answerSweep starts the idle timeout of a session whose residency was lost, and reports whether that has cost a turn.
func (p *procedure) answerSweep(ctx context.Context, session *sessionstore.Session) Result {
	if session.Head.IsResidencyOpen() {
		write := sessionstore.Store.RestartTimeout
		if session.Head.IsRunning {
			write = sessionstore.Store.MarkLost
		}
		if refusal := p.changeSession(ctx, session, write); refusal != nil {
			return *refusal
		}
	}
	if session.Head.IsLost {
		return newRefusal(wire.CodeSessionLost, "")
	}
	return Result{Reply: &wire.Reply{StoredUID: session.Head.UID}}
}
