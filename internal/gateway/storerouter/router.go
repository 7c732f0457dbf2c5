// Package storerouter tells a session that is not resident from one that does not exist. It passes each request to the
// cells first. If none has the session, it answers from the store, or has a node restore the session.
//
// Like package cellrouter, it starts no goroutine and reads no clock, so a simulator can run a request as a coroutine.
package storerouter

import (
	"context"
	"errors"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// A request that has met a concurrent change of its session is repeated up to maxRoundCount times. The first
// repetition is immediate, and each later one waits retryDelay longer.
const (
	maxRoundCount = 16
	retryDelay    = 20 * time.Millisecond
)

// Environment performs the effects of one request. Its methods block until they have a result, or ctx ends.
type Environment interface {
	// RouteToCell is cellrouter.Router.Route. No call follows a successful one whose operation has events.
	RouteToCell(ctx context.Context, request wire.Request) *wire.Reply
	CallDirectory(ctx context.Context, id wire.CellID, request wire.DirectoryRequest) wire.DirectoryResult
	// CallStore returns the result of call, which it may give a deadline.
	CallStore(ctx context.Context, call func(context.Context, sessionstore.Store) error) error
	// GetIdleTimeout returns the result of the gateway's retention.Policy for head, and whether that policy is complete.
	GetIdleTimeout(head *sessionstore.Header) (timeout time.Duration, isKnown bool)
	// ListPendingSessions returns the keys of the sessions that keep the document with head from expiring.
	ListPendingSessions(head *sessionstore.Header) []string
	// RecordUsage bills the last turn of session, which has its Log and EndsWithDone.
	RecordUsage(session *sessionstore.Session)
	GetTime() time.Time
	Sleep(ctx context.Context, duration time.Duration)
}

// Result is the outcome of a request.
type Result struct {
	*wire.Reply
	// Session is set if the store has answered. The caller then takes any events from its log.
	Session *sessionstore.Session
}

// procedure is one request. Its methods return wire.CodeRetry to ask for another round.
type procedure struct {
	environment Environment
	request     wire.Request
	// isDeleted reports that a cell has confirmed the request, which is a delete.
	isDeleted bool
}

// Route returns the answer to request, from a cell or from the store.
func Route(ctx context.Context, environment Environment, request wire.Request) Result {
	if request.KeyIsNew {
		return createWithNewKey(ctx, environment, request)
	}
	if !request.Lifetime.IsStored() {
		return Result{Reply: environment.RouteToCell(ctx, request)}
	}
	p := &procedure{environment: environment, request: request}
	if request.Operation == wire.OperationDelete {
		return p.repeatRounds(ctx, p.deleteSession)
	}
	return p.repeatRounds(ctx, p.routeRequest)
}

// createWithNewKey reads nothing from the store. Only an earlier attempt of request can have left objects under its
// key. No client knows of that session, and the client's retry gets another key.
func createWithNewKey(ctx context.Context, environment Environment, request wire.Request) Result {
	request.StoreSequence = 1 // The node need not look for other objects.
	reply := environment.RouteToCell(ctx, request)
	if reply.Code == wire.CodeNameStored {
		return newRefusal(wire.CodeSessionUnavailable, "the session ended before its node could reach the gateway")
	}
	return Result{Reply: reply}
}

func (p *procedure) repeatRounds(ctx context.Context, runRound func(context.Context) Result) Result {
	for roundIndex := 0; roundIndex < maxRoundCount && ctx.Err() == nil; roundIndex++ {
		if result := runRound(ctx); result.Code != wire.CodeRetry {
			return result
		}
		if roundIndex > 0 {
			p.environment.Sleep(ctx, time.Duration(roundIndex)*retryDelay)
		}
	}
	return newRefusal(wire.CodeSessionUnavailable, "the session is moving between its nodes and the store")
}

func newRefusal(code wire.Code, message string) Result {
	return Result{Reply: &wire.Reply{Code: code, Message: message}}
}

func newRetry() Result { return newRefusal(wire.CodeRetry, "") }

// isNotResident reports whether reply shows that no cell has a live session for its request.
func isNotResident(reply *wire.Reply) bool {
	switch reply.Code {
	case wire.CodeNameStored, wire.CodeSessionDeleted:
		return true
	case wire.CodeNotFound, wire.CodeSessionLost, wire.CodeProtectionLost, wire.CodeRestoreFailed:
		return !reply.IsInputRefused && (!reply.Record.Exists() || hasFailedRecord(reply))
	}
	return false
}

func hasFailedRecord(reply *wire.Reply) bool {
	return reply.Record.Exists() && reply.Record.Failure != wire.CodeOK && reply.Record.Pointer == nil
}

func (p *procedure) routeRequest(ctx context.Context) Result {
	reply := p.environment.RouteToCell(ctx, p.request)
	if reply.Code == wire.CodeSessionUnavailable || reply.Code == wire.CodeDirectoryUnavailable {
		return p.answerWithoutCell(ctx, reply)
	}
	if !isNotResident(reply) {
		return Result{Reply: reply}
	}
	session, err := p.loadSession(ctx, !p.startsTurn() && !p.request.IsSweep)
	if result := p.deleteIfExpired(ctx, session); result != nil {
		return *result
	}
	switch {
	case err != nil:
		return DescribeStoreError(err)
	case !session.Exists() || !p.request.AcceptsSession(session.Head.UID):
		return p.answerAbsence(ctx, reply, session)
	case p.request.IsSweep:
		return p.answerSweep(ctx, session)
	}
	if session.Head.IsRunning {
		if refusal := p.changeSession(ctx, session, sessionstore.Store.MarkLost); refusal != nil {
			return *refusal
		}
	}
	if p.startsTurn() {
		return p.prepareTurn(ctx, reply, session)
	}
	return p.answerFromLog(ctx, reply, session)
}

func (p *procedure) startsTurn() bool { return p.request.Operation < wire.OperationRead }

// continueAfter asks for another round unless there is a refusal.
func (p *procedure) continueAfter(refusal *Result) Result {
	if refusal != nil {
		return *refusal
	}
	return newRetry()
}

// loadSession never returns nil.
func (p *procedure) loadSession(ctx context.Context, needsLog bool) (*sessionstore.Session, error) {
	session := new(sessionstore.Session)
	err := p.environment.CallStore(ctx, func(ctx context.Context, store sessionstore.Store) (err error) {
		if needsLog {
			session, err = store.Load(ctx, p.request.Key)
		} else {
			session, err = store.LoadHead(ctx, p.request.Key)
		}
		return err
	})
	return session, err
}

// DescribeStoreError returns the refusal for an error of package sessionstore.
func DescribeStoreError(err error) Result {
	switch {
	case errors.Is(err, sessionstore.ErrConflict):
		return newRetry()
	case errors.Is(err, sessionstore.ErrCorrupt):
		return newRefusal(wire.CodeStoreCorrupt, err.Error())
	case errors.Is(err, sessionstore.ErrUnknownFormat):
		return newRefusal(wire.CodeStoreUnavailable, err.Error())
	}
	return newRefusal(wire.CodeStoreUnavailable, "") // The cause names the store's addresses.
}

// answerAbsence follows reply if the store lacks the request's session too.
func (p *procedure) answerAbsence(ctx context.Context, reply *wire.Reply, session *sessionstore.Session) Result {
	switch {
	case reply.Code == wire.CodeNameStored && !session.Exists():
		p.request.StoreSequence = 0
		if session.Head.IsDeleted {
			p.request.StoreSequence = session.Head.Sequence + 1
		}
		return newRetry()
	case reply.Code == wire.CodeNameStored:
		return newRefusal(wire.CodeNotFound, "")
	case hasFailedRecord(reply) && session.Head.IsDeleted && reply.Record.UID.IsSameSession(session.Head.UID):
		return p.continueAfter(p.removeFailedRecord(ctx, reply))
	}
	return Result{Reply: reply}
}

// prepareTurn makes session resident, so that the next round's request starts its turn or gets its replay.
func (p *procedure) prepareTurn(ctx context.Context, reply *wire.Reply, session *sessionstore.Session) Result {
	if session.Head.IsLost {
		return p.refuseLostSession(ctx, reply)
	}
	if refusal := p.billLastTurn(ctx, session); refusal != nil {
		return *refusal
	}
	if refusal := p.removeFailedRecord(ctx, reply); refusal != nil {
		return *refusal
	}
	restored := p.environment.RouteToCell(ctx, wire.Request{
		Operation: wire.OperationCreate, IsRestore: true, Key: p.request.Key, Model: session.Head.Model, QuotaBytes: p.request.QuotaBytes,
		Tier: p.request.Tier, CanWait: p.request.CanWait, Offerer: p.request.Offerer, IdleFor: session.GetIdleDuration(p.environment.GetTime()),
	})
	if restored.Code == wire.CodeNameStored { // The node has read the log, which may show a failure.
		return p.refuseLostSession(ctx, restored)
	}
	if restored.Code == wire.CodeNoEvents || isNotResident(restored) {
		return newRetry()
	}
	p.renewForWaitingTurn(ctx, restored, session)
	restored.Status.Model = session.Head.Model
	return Result{Reply: restored}
}

func (p *procedure) refuseLostSession(ctx context.Context, reply *wire.Reply) Result {
	session, err := p.loadSession(ctx, true)
	switch {
	case err != nil:
		return DescribeStoreError(err)
	case !hasFailed(session):
		return newRetry()
	case p.request.GetKeyedNonce() != 0 && session.Log.CountTurns() > 1:
		// The failure would make the retry replace the session, whose earlier turns are confirmed.
		return newRefusal(wire.CodeConflict, "a session with this id exists, and a later turn of it was lost")
	}
	return describeLoss(reply, session)
}

// Restore tries to make the idle session with key resident, so that a create with that wire.Request.PreviousKey can
// continue it. Otherwise that create starts another session.
func Restore(ctx context.Context, environment Environment, key string) {
	p := &procedure{environment: environment, request: wire.Request{Operation: wire.OperationStatus, Key: key}}
	reply := environment.RouteToCell(ctx, p.request)
	if !isNotResident(reply) {
		return
	}
	if session, err := p.loadSession(ctx, false); err == nil && session.Exists() && !session.Head.IsRunning && !session.Head.IsLost {
		p.prepareTurn(ctx, reply, session)
	}
}
