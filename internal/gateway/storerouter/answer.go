package storerouter

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// answerFromLog answers a read, status, cancel or erase of a session that has no running turn. reply is the cell's.
func (p *procedure) answerFromLog(ctx context.Context, reply *wire.Reply, session *sessionstore.Session) Result {
	request, log := &p.request, &session.Log
	if last := log.GetLastTurn(); hasFailed(session) && request.Operation != wire.OperationErase {
		namesLastTurn := request.After >= last.After || !request.HasAfter && request.Operation != wire.OperationRead
		if namesLastTurn && (!last.IsErased || !request.HasAfter) {
			return describeLoss(reply, session)
		}
	}
	turn, refusal := log.FindRequestedTurn(request)
	var failure *Result
	switch {
	case turn == nil:
		return Result{Reply: &refusal}
	case request.Operation == wire.OperationErase && !turn.IsErased:
		failure = p.eraseTurn(ctx, session, turn.Index)
		turn = log.GetTurn(turn.Index)
	case p.needsRenewal(session):
		failure = p.changeSession(ctx, session, sessionstore.Store.Renew)
	}
	if failure != nil {
		return *failure
	}
	return describeTurn(request, session, turn)
}

// eraseTurn also erases a lost turn. No client can read that, and its context would keep the other's text.
func (p *procedure) eraseTurn(ctx context.Context, session *sessionstore.Session, index int) (refusal *Result) {
	return p.changeSession(ctx, session, func(store sessionstore.Store, ctx context.Context, session *sessionstore.Session, now time.Time) error {
		if last := session.Log.GetLastTurn(); last.DoneID == 0 && last.Index != index {
			if err := store.EraseTurn(ctx, session, last, now); err != nil {
				return err
			}
		}
		return store.EraseTurn(ctx, session, session.Log.GetTurn(index), now)
	})
}

// answerWithoutCell answers a request for a finished turn while outage hides whether the session is resident. The
// store has such a turn, and its erasure, before any client learns of them.
func (p *procedure) answerWithoutCell(ctx context.Context, outage *wire.Reply) Result {
	request := &p.request
	if request.Operation != wire.OperationRead && (request.Operation != wire.OperationStatus || !request.NeedsSource) {
		return Result{Reply: outage}
	}
	if session, err := p.loadSession(ctx, true); err == nil && session.Exists() && !p.mayBeExpired(ctx, session) {
		if result, isAnswered := ReadFinishedTurn(request, session); isAnswered {
			return result
		}
	}
	return Result{Reply: outage}
}

// ReadFinishedTurn answers request from session, if it reads or describes one of its finished turns. session must have
// been loaded after the client's request arrived.
func ReadFinishedTurn(request *wire.Request, session *sessionstore.Session) (result Result, isAnswered bool) {
	isQuery := request.Operation == wire.OperationRead || request.Operation == wire.OperationStatus && request.HasAfter
	if !isQuery || request.Key != session.Head.Key || !request.AcceptsSession(session.Head.UID) {
		return Result{}, false
	}
	turn, _ := session.Log.FindRequestedTurn(request)
	if turn == nil || turn.DoneID == 0 {
		return Result{}, false
	}
	return describeTurn(request, session, turn), true
}

// describeTurn returns a reply with the turn's whole source, so that its parts need no further loads.
func describeTurn(request *wire.Request, session *sessionstore.Session, turn *sessionlog.Turn) Result {
	whole := *request
	whole.SourceLimit = 0
	if request.SourceOffset > 0 { // A node has sent the first part.
		whole.SourceLimit = request.SourceLimit
	}
	reply := session.Log.DescribeTurn(&whole, turn)
	reply.Key, reply.Status.Generating = request.Key, false
	reply.StoredUID, reply.Record.UID = session.Head.UID, session.Head.UID
	reply.IsFromStore = true
	return Result{&reply, session}
}

// hasFailed reports whether the last turn of session, which must have its log, will never have a done event for a client.
func hasFailed(session *sessionstore.Session) bool {
	return session.Head.IsLost || session.Exists() && session.Log.HasUnrecoverableTurn()
}

// describeLoss returns the failure of a session for which hasFailed holds. reply is the cell's.
func describeLoss(reply *wire.Reply, session *sessionstore.Session) Result {
	lastDoneID := session.Log.GetLastTurn().After
	loss := &wire.Reply{
		Code: wire.CodeSessionLost, StoredUID: session.Head.UID, IsFromStore: true,
		Status: wire.Status{Model: session.Log.GetModel(), LastEventID: lastDoneID},
	}
	if hasFailedRecord(reply) {
		loss.Record, loss.Cell, loss.IsFromStore = reply.Record, reply.Cell, false
	}
	loss.Code = cmp.Or(loss.Record.Failure, wire.CodeSessionLost)
	if !session.Head.IsLost {
		loss.Code = wire.CodeRestoreFailed
	}
	if lastDoneID > 0 && loss.Code == wire.CodeSessionLost {
		loss.Message = fmt.Sprintf("the turn after event %d was lost with its nodes; the earlier turns can be read, and continued in a new session", lastDoneID)
	}
	return Result{Reply: loss}
}

// IsKeyOnlyStored reports whether the store has a session with key, and no cell has any. It is false after an error.
func IsKeyOnlyStored(ctx context.Context, environment Environment, key string) bool {
	p := &procedure{environment: environment, request: wire.Request{Operation: wire.OperationStatus, Key: key, IsSweep: true}}
	session, err := p.loadSession(ctx, false)
	return err == nil && session.Exists() && !p.mayBeExpired(ctx, session) && isNotResident(environment.RouteToCell(ctx, p.request))
}
