package storerouter

import (
	"context"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

func isLoss(code wire.Code) bool {
	return code == wire.CodeSessionLost || code == wire.CodeProtectionLost
}

// FinishStream returns the end of a stored stream that has started with start, and that its cell has ended with failure
// after the event cursor. The result has a Session if the store has the rest of the turn. An eviction or a crash can
// precede a slow reader's last event.
//
// A loss is final, so it is reported only once the chain has the lost marker, which a former owner cannot continue.
func FinishStream(ctx context.Context, environment Environment, start *wire.Reply, cursor uint64, failure *wire.Reply) Result {
	p := &procedure{environment: environment, request: wire.Request{Operation: wire.OperationRead, Key: start.Key, BoundUID: start.StoredUID, After: cursor}}
	return p.repeatRounds(ctx, func(ctx context.Context) Result {
		session, err := p.loadSession(ctx, true)
		if err != nil && isLoss(failure.Code) {
			return DescribeStoreError(err)
		}
		if err != nil {
			return Result{Reply: failure}
		}
		if session.Exists() {
			if result, isAnswered := ReadFinishedTurn(&p.request, session); isAnswered {
				return result
			}
		}
		switch {
		case failure.Code == wire.CodeSessionUnavailable && isTurnDeleted(start, session): // The cell cannot tell a deletion from an eviction.
			return newRefusal(wire.CodeSessionDeleted, "the session was deleted")
		case isLoss(failure.Code) && session.Head.IsRunning && p.request.AcceptsSession(session.Head.UID) && session.Log.GetLastTurn().After == start.Turn.After:
			// No other residency can have this turn, so failure replaces the check of rule S5.
			err := environment.CallStore(ctx, func(ctx context.Context, store sessionstore.Store) error {
				return store.MarkLost(ctx, session, environment.GetTime())
			})
			if err != nil {
				return DescribeStoreError(err)
			}
		}
		return Result{Reply: failure}
	})
}

// isTurnDeleted reports whether session, the chain of the key of stream, proves that the turn of that accepted call was
// deleted, alone or with its session. It must have been loaded after the reply.
func isTurnDeleted(stream *wire.Reply, session *sessionstore.Session) bool {
	if !session.Exists() {
		return session.Head.IsDeleted
	}
	turn := session.Log.FindTurn(stream.Turn.After)
	return !stream.StoredUID.IsSameSession(session.Head.UID) || turn.After == stream.Turn.After && turn.IsErased
}
