package storerouter

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// change is a method of sessionstore.Store that extends the chain of a session.
type change func(store sessionstore.Store, ctx context.Context, session *sessionstore.Session, now time.Time) error

// changeSession applies write unless a node has become the session's writer since it was loaded (rule S5). It returns
// nil if it has.
func (p *procedure) changeSession(ctx context.Context, session *sessionstore.Session, write change) (refusal *Result) {
	status := p.environment.RouteToCell(ctx, wire.Request{Operation: wire.OperationStatus, Key: p.request.Key, BoundUID: session.Head.UID, IsSweep: p.request.IsSweep})
	if !isNotResident(status) {
		if status.Code == wire.CodeOK || status.Code == wire.CodeNotFound {
			return new(newRetry())
		}
		return &Result{Reply: status}
	}
	if refusal := p.billLastTurn(ctx, session); refusal != nil {
		return refusal
	}
	err := p.environment.CallStore(ctx, func(ctx context.Context, store sessionstore.Store) error {
		return write(store, ctx, session, p.environment.GetTime())
	})
	if err != nil {
		return new(DescribeStoreError(err))
	}
	if !session.Exists() {
		return p.removeFailedRecord(ctx, status)
	}
	return nil
}

func (p *procedure) deleteStoredSession(ctx context.Context, session *sessionstore.Session) (refusal *Result) {
	return p.changeSession(ctx, session, func(store sessionstore.Store, ctx context.Context, session *sessionstore.Session, _ time.Time) error {
		return store.Delete(ctx, session)
	})
}

// removeFailedRecord frees the key from the failed record in reply, if there is one. A delete request could not: it
// would also apply to a residency that another gateway has started meanwhile.
func (p *procedure) removeFailedRecord(ctx context.Context, reply *wire.Reply) (refusal *Result) {
	if !hasFailedRecord(reply) {
		return nil
	}
	key := p.request.Key
	result := p.environment.CallDirectory(ctx, reply.Cell, wire.DirectoryRequest{Action: wire.DirectoryRead, Key: key})
	if result.Err == nil && result.Record.UID == reply.Record.UID && result.Record.Failure != wire.CodeOK {
		result = p.environment.CallDirectory(ctx, reply.Cell, wire.DirectoryRequest{Action: wire.DirectorySwap, Key: key, Version: result.Version})
	}
	if result.Err != nil {
		return new(newRefusal(wire.CodeDirectoryUnavailable, ""))
	}
	return nil
}

// deleteSession deletes the session in its cell and in the store. An owner does both, but the cell also confirms the
// delete of a session that has failed or was just evicted, and of a create whose claim of the name will fail.
func (p *procedure) deleteSession(ctx context.Context) Result {
	before, refusal := p.loadDeletableSession(ctx)
	if refusal != nil {
		return *refusal
	}
	reply := p.environment.RouteToCell(ctx, p.request)
	if reply.Code != wire.CodeOK && !isNotResident(reply) {
		return Result{Reply: reply}
	}
	p.isDeleted = p.isDeleted || reply.Code == wire.CodeOK
	if before != nil {
		p.request.BoundUID = cmp.Or(before.Head.UID, p.request.BoundUID) // No later step may delete the key's next session.
	} else if !p.isDeleted {
		return newRefusal(wire.CodeNotFound, "")
	}
	session, refusal := p.loadDeletableSession(ctx)
	if session != nil {
		wasExpired, _ := CheckExpiry(ctx, p.environment, session)
		refusal = p.deleteStoredSession(ctx, session)
		p.isDeleted = p.isDeleted || !wasExpired && refusal == nil
	}
	// A resident session that the store lacked before the delete is the key's next one.
	if refusal != nil && (before != nil || refusal.Code != wire.CodeRetry) {
		return *refusal
	}
	if !p.isDeleted {
		return newRefusal(wire.CodeNotFound, "")
	}
	return Result{Reply: &wire.Reply{}}
}

// loadDeletableSession returns the head of the request's session even if that is damaged, or nil if the store lacks it.
func (p *procedure) loadDeletableSession(ctx context.Context) (session *sessionstore.Session, refusal *Result) {
	session, err := p.loadSession(ctx, false)
	isDamaged := errors.Is(err, sessionstore.ErrCorrupt)
	if err != nil && !isDamaged {
		return nil, new(DescribeStoreError(err))
	}
	if session.Exists() && (isDamaged || p.request.AcceptsSession(session.Head.UID)) {
		return session, nil
	}
	return nil, nil
}
