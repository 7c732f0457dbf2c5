package api

import (
	"context"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	detachedPollInterval = 500 * time.Millisecond
	// pollSpacing spreads the polls, which share the router with the tokens.
	pollSpacing = 100 * time.Microsecond
)

// observedTurn is a turn that was running when a call of this gateway reached it. If the call ends
// first, the gateway follows the turn, to repeat its claim and to free its quota at its end.
type observedTurn struct {
	turnID
	key  string
	cell wire.CellID
	// lastEventID is the highest that the gateway has seen, and at least after.
	lastEventID uint64
	hasQuota    bool
	// lifetime keeps the polls of an unstored turn from the store.
	lifetime wire.Lifetime
	// isUnanswered reports that the client got an error and nothing else.
	isUnanswered bool
}

func newObservedTurn(reply *wire.Reply, hasQuota bool) *observedTurn {
	return &observedTurn{
		turnID: turnID{reply.Record.UID, reply.Turn.After}, key: reply.Key, cell: reply.Cell,
		lastEventID: max(reply.Turn.After, reply.Status.LastEventID), hasQuota: hasQuota,
	}
}

func (t *observedTurn) observeToken(eventID uint64) { t.lastEventID = max(t.lastEventID, eventID) }

// newStatusRequest returns a request that also repeats the turn's confirmation, which a failover can lose.
func (t *observedTurn) newStatusRequest() wire.Request {
	return wire.Request{Operation: wire.OperationStatus, Key: t.key, BoundUID: t.uid, After: t.after, HasAfter: true, Lifetime: t.lifetime, ClaimsTurn: !t.isUnanswered}
}

// finishTurn handles the done event doneID of turn.
func (s *Service) finishTurn(turn *observedTurn, doneID uint64) {
	if turn.hasQuota {
		s.config.Ledger.FinishTurn(turn.key, turn.after, doneID-1)
	}
}

// failTurn handles the end of the session during turn.
func (s *Service) failTurn(turn *observedTurn) {
	if turn.hasQuota {
		s.config.Ledger.RemoveSession(turn.key, turn.after, turn.lastEventID)
	}
}

// releaseUnreachableTurn frees the quota of a turn that no node answers for, so that it counts only
// while a node reports it.
func (s *Service) releaseUnreachableTurn(turn *observedTurn) { s.finishTurn(turn, turn.lastEventID+1) }

// turnQueue holds the running turns whose calls have ended, each one once.
type turnQueue struct {
	mutex sync.Mutex
	turns map[turnID]*observedTurn
}

type turnID struct {
	uid   wire.UID
	after uint64
}

func (q *turnQueue) addTurn(turn *observedTurn) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.turns == nil {
		q.turns = map[turnID]*observedTurn{}
	}
	if queued := q.turns[turn.turnID]; queued == nil || queued.lastEventID < turn.lastEventID {
		q.turns[turn.turnID] = turn
	}
}

func (q *turnQueue) takeTurns() map[turnID]*observedTurn {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	turns := q.turns
	q.turns = nil
	return turns
}

// FollowTurns polls the turns that continue after their client has left, until ctx
// ends. A reader would keep them from being abandoned.
func (s *Service) FollowTurns(ctx context.Context) {
	var polls sync.WaitGroup
	ticker := time.NewTicker(detachedPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			polls.Wait()
			return
		case <-ticker.C:
			for _, turn := range s.detached.takeTurns() {
				polls.Go(func() { s.pollTurn(ctx, turn) })
				time.Sleep(pollSpacing)
			}
		}
	}
}

func (s *Service) pollTurn(ctx context.Context, turn *observedTurn) {
	reply, err := s.callRouter(ctx, turn.newStatusRequest())
	switch {
	case !s.config.Cells.GetTable().HasCell(turn.cell) || (err != nil && !err.Retryable):
		s.failTurn(turn)
	case err != nil:
		s.releaseUnreachableTurn(turn)
		s.detached.addTurn(turn)
	case reply.Turn.DoneID != 0:
		s.finishTurn(turn, reply.Turn.DoneID)
	case turn.hasQuota:
		turn.observeToken(reply.Status.LastEventID)
		s.detached.addTurn(turn)
	}
}

// HasJustStalled is httpstream.Server.HasJustStalled.
func (s *Service) HasJustStalled(arrivalTime time.Time) bool {
	return s.config.Streams.HasJustStalled(arrivalTime)
}

// CallUntilAnswered repeats Call after each retryable error, until AbortOpenCalls.
func (s *Service) CallUntilAnswered(owner tenant.Tenant, operation wire.Request) {
	repeatWhileRetryable(s.serving, func() *Error {
		_, err := s.Call(s.serving, owner, operation)
		return err
	})
}

func repeatWhileRetryable(ctx context.Context, runAttempt func() *Error) {
	for err := runAttempt(); err != nil && err.Retryable; err = runAttempt() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(detachedPollInterval):
		}
	}
}
