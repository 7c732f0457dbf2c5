package storerouter

import (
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
	err := p.environment.CallStore(ctx, func(ctx context.Context, store sessionstore.Store) error {
		return write(store, ctx, session, p.environment.GetTime())
	})
	if err != nil {
		return new(describeStoreError(err))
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
// delete of a session that has failed or was just evicted.
func (p *procedure) deleteSession(ctx context.Context) Result {
	status := p.environment.RouteToCell(ctx, p.request.NewStatusRequest())
	if status.Code == wire.CodeStoreUnavailable {
		return Result{Reply: status} // Its record may be that of a create whose claim of the name will fail.
	}
	if status.Record.Exists() && status.Record.Pointer == nil {
		request := p.request
		request.BoundUID = status.Record.UID
		if !hasFailedRecord(status) {
			p.request.BoundUID = status.Record.UID // No later round may delete the key's next session.
		}
		reply := p.environment.RouteToCell(ctx, request)
		isUnstored := status.Code == wire.CodeOK && status.StoredUID == 0
		if isUnstored || reply.Code != wire.CodeOK && !isNotResident(reply) {
			return Result{Reply: reply}
		}
		p.isDeleted = p.isDeleted || reply.Code == wire.CodeOK
	} else if !isNotResident(status) {
		return Result{Reply: status}
	}
	session, err := p.loadSession(ctx, false)
	isDamaged := errors.Is(err, sessionstore.ErrCorrupt)
	if err != nil && !isDamaged {
		return describeStoreError(err)
	}
	if session.Exists() && (isDamaged || p.acceptsSession(session)) {
		wasVisible := !p.isExpired(session)
		if refusal := p.deleteStoredSession(ctx, session); refusal != nil {
			return *refusal
		}
		p.isDeleted = p.isDeleted || wasVisible
	}
	if !p.isDeleted {
		return newRefusal(wire.CodeNotFound, "")
	}
	return Result{Reply: &wire.Reply{}}
}
