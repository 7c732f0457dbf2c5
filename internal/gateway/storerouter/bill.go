package storerouter

import (
	"context"
	"errors"

	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// billLastTurn precedes each write that follows a lost residency. If its last object ends a turn, its nodes may not have
// learned of that write, for which the bill waits (rule S1). A second record of the turn has no effect.
func (p *procedure) billLastTurn(ctx context.Context, session *sessionstore.Session) (refusal *Result) {
	if !session.EndsWithDone || p.request.FollowsFault { // That erase waives the bill (rule B1).
		return nil
	}
	if session.Log.CountTurns() == 0 {
		var err error
		if session, err = p.loadSession(ctx, true); errors.Is(err, sessionstore.ErrCorrupt) {
			return nil // No client can read the turn.
		} else if err != nil {
			return new(DescribeStoreError(err))
		}
	}
	if session.EndsWithDone {
		p.environment.RecordUsage(session)
	}
	return nil
}
