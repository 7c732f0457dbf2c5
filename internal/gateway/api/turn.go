package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	detachedPollInterval = 500 * time.Millisecond
	// pollSpacing spreads the polls, which share the router with the tokens.
	pollSpacing = 100 * time.Microsecond
)

// observedTurn is a turn that was running when a call of this gateway reached it. The
// gateway follows it to its end, to free its quota and because no node can write the
// usage record of a lost session.
type observedTurn struct {
	// record has the output so far, and no outcome.
	record   usage.Record
	cell     wire.CellID
	hasQuota bool
	// hasOutageRecord reports that recordOutage has written the output so far.
	hasOutageRecord bool
	// isUndelivered reports that the client got an error and nothing else.
	isUndelivered bool
	// isInterrupted reports that the stream of the request that started the turn has ended with an
	// error, and cannot be resumed.
	isInterrupted bool
	// isErased reports that the turn is gone but its session is not, whose owner therefore writes the record.
	isErased bool
}

func newObservedTurn(reply *wire.Reply, hasQuota bool) *observedTurn {
	turn := &observedTurn{cell: reply.Cell, hasQuota: hasQuota, record: usage.Record{
		UID: reply.Record.UID, After: reply.Turn.After, Key: reply.Key, Model: reply.Status.Model,
		RequestID: reply.Turn.Trace.RequestID, InputTokens: reply.Turn.InputTokens,
	}}
	turn.observeToken(reply.Status.LastEventID)
	return turn
}

func (t *observedTurn) observeToken(eventID uint64) {
	t.record.OutputTokens = max(t.record.OutputTokens, int(eventID-t.record.After))
}

// newStatusRequest returns a request that also repeats the turn's confirmation, which a failover can lose.
func (t *observedTurn) newStatusRequest() wire.Request {
	return wire.Request{
		Operation: wire.OperationStatus, Key: t.record.Key, BoundUID: t.record.UID,
		After: t.record.After, HasAfter: true, ClaimsTurn: !t.isUndelivered,
	}
}

// finishTurn handles the done event doneID of turn.
func (s *Service) finishTurn(turn *observedTurn, doneID uint64) {
	if turn.hasQuota {
		s.config.Ledger.FinishTurn(turn.record.Key, turn.record.After, doneID-1)
	}
}

// failTurn handles the end of the session during turn, whose record gets outcome.
func (s *Service) failTurn(turn *observedTurn, err *Error, outcome string) {
	record := turn.record
	if turn.hasQuota {
		s.config.Ledger.RemoveSession(record.Key, record.After, record.After+uint64(record.OutputTokens))
	}
	if err.Status == http.StatusGone {
		s.recordUsage(turn, outcome)
	} else if record.OutputTokens > 0 && !turn.isUndelivered && !turn.isErased && !record.IsInterrupted {
		// The owner of a deleted session writes the record. But the session may have been lost
		// first, of which its deletion leaves no trace.
		record.Outcome, record.IsFallback = outcome, true
		s.usage.AddRecord(record)
	}
}

// recordUsage writes the output that the gateway has seen of turn, unless its client has none of it.
func (s *Service) recordUsage(turn *observedTurn, outcome string) {
	// The polls after an interruption count tokens that its client never gets.
	if turn.isUndelivered || turn.record.IsInterrupted {
		return
	}
	turn.record.IsInterrupted = turn.isInterrupted
	record := turn.record
	// This call has ended otherwise, so any undelivered request of the turn is another.
	record.Outcome, record.IsShared = outcome, !turn.isInterrupted
	s.usage.AddRecord(record)
}

// recordOutage writes the output so far of a turn that no node answers for. If the directory is
// lost with the nodes, or the gateway exits first, failTurn never learns of the session's loss.
// It also frees the turn's quota, so that the turn counts only while a node reports it.
func (s *Service) recordOutage(turn *observedTurn) {
	s.finishTurn(turn, turn.record.After+uint64(turn.record.OutputTokens)+1)
	if !turn.hasOutageRecord {
		turn.hasOutageRecord = true
		s.recordUsage(turn, usage.OutcomeRunning)
	}
}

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
	id := turnID{turn.record.UID, turn.record.After}
	if queued := q.turns[id]; queued == nil || queued.record.OutputTokens < turn.record.OutputTokens {
		q.turns[id] = turn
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
// ends. A reader would keep them from being abandoned. It then waits for the log to
// take all usage records.
func (s *Service) FollowTurns(ctx context.Context) error {
	var polls sync.WaitGroup
	ticker := time.NewTicker(detachedPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			polls.Wait()
			return s.usage.Flush()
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
	case !s.config.Cells.GetTable().HasCell(turn.cell):
		s.failTurn(turn, NewError(wire.CodeSessionLost, ""), usage.OutcomeRunning)
	case err != nil && err.Retryable:
		if ctx.Err() == nil {
			s.recordOutage(turn)
		}
		s.detached.addTurn(turn)
	case err != nil && wire.IsDerivedKey(turn.record.Key):
		// A retry may have deleted the failed session. After any other deletion, the owner's record replaces this one.
		s.failTurn(turn, NewError(wire.CodeSessionLost, ""), usage.OutcomeRunning)
	case err != nil:
		turn.isErased = reply.Record.UID == turn.record.UID && reply.Record.Failure == ""
		s.failTurn(turn, err, usage.OutcomeRunning) // it may have finished on another gateway
	case reply.Turn.DoneID != 0:
		s.finishTurn(turn, reply.Turn.DoneID)
	default:
		turn.observeToken(reply.Status.LastEventID)
		turn.hasOutageRecord = false
		s.detached.addTurn(turn)
	}
}
