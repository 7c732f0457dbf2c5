package completion

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"net/http"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	idempotencyKeyHeader = "Idempotency-Key"
	// summaryKeySuffix derives the key of a request's summary. No header can contain it.
	summaryKeySuffix = "\nsummary"
)

func getIdempotencyKey(request *api.Request) string { return request.Header.Get(idempotencyKeyHeader) }

// HasIdempotencyKey reports whether each repetition of request must get the same turn.
func HasIdempotencyKey(request *api.Request) bool { return getIdempotencyKey(request) != "" }

// HashRequest covers what a repetition of request must share with it. It is never 0.
func HashRequest(request *api.Request) uint64 {
	return xxh3.HashSeed(request.Content, xxh3.HashString(request.URL.Path)) | 1
}

// NewKeyConflictError refuses a request whose idempotency key belongs to another.
func NewKeyConflictError(request *api.Request) *api.Error {
	return api.NewError(wire.CodeConflict, fmt.Sprintf("%s %.160q was used for a different request", idempotencyKeyHeader, getIdempotencyKey(request)))
}

// GetKeyedTurnID returns the turn that the idempotency key of request has now.
func GetKeyedTurnID(request *api.Request) TurnID {
	return TurnID{Owner: request.Tenant, SessionID: deriveSessionID(getIdempotencyKey(request))}
}

// NewRepeatedTurn returns the Turn of a retry that reads the turn with id through call.
func NewRepeatedTurn(service *api.Service, id TurnID, call *api.Call) *Turn {
	return &Turn{ID: id, Call: call, service: service, hasKey: true}
}

// openKeyedTurn creates the session that key names, or replays its first turn. The
// directory admits one session for a name, so requests on different gateways need no other agreement.
// A failed session is deleted and replaced under the same name.
func openKeyedTurn(ctx context.Context, service *api.Service, request *api.Request, operation *wire.Request, key string) (*api.Call, *api.Error) {
	operation.Operation = wire.OperationCreate
	operation.Nonce = HashRequest(request)
	if operation.Lifetime == wire.LifetimeEphemeral {
		operation.Lifetime = wire.LifetimeReplayable
	}
	operation.Key = request.Tenant.MakeKey(deriveSessionID(key))
	call, err := service.Open(ctx, request.Tenant, *operation)
	if err != nil && err.Status == http.StatusGone {
		if err = deleteFailedSession(ctx, service, request.Tenant, operation); err == nil {
			call, err = service.Open(ctx, request.Tenant, *operation)
		}
	}
	if err != nil && err.Code == wire.CodeConflict {
		return nil, NewKeyConflictError(request)
	}
	return call, err
}

// DiscardAbandonedTurn frees the idempotency key of a turn that its owner has cancelled for lack of a
// reader, so that the key starts a new turn. It must not follow a request with a stream, which has
// received the turn's tokens. The turn's bill does not change.
func DiscardAbandonedTurn(service *api.Service, owner tenant.Tenant, reply *wire.Reply) *api.Error {
	operation := NewTurnID(owner, reply).NewOperation(wire.OperationDelete)
	operation.Lifetime = wire.LifetimeReplayable
	_, err := service.Call(context.Background(), owner, operation)
	if err != nil && err.Retryable {
		return err
	}
	return nil // A concurrent retry may have deleted the session.
}

// openUnstreamedTurn is openTurn for a turn whose client gets only its whole output.
func openUnstreamedTurn(service *api.Service, request *api.Request, operation wire.Request, idempotencyKey string) (*Turn, *api.Error) {
	operation.WithholdsTokens, operation.DefersBill = idempotencyKey != "", idempotencyKey == ""
	turn, err := openTurn(service, request, operation, idempotencyKey)
	if err != nil || !turn.Call.Reply.Turn.IsUnread {
		return turn, err
	}
	turn.Call.Close()
	if err := DiscardAbandonedTurn(service, request.Tenant, turn.Call.Reply); err != nil {
		return nil, err
	}
	return openTurn(service, request, operation, idempotencyKey)
}

// deleteFailedSession frees the key of create, unless a concurrent retry has already replaced its session.
func deleteFailedSession(ctx context.Context, service *api.Service, owner tenant.Tenant, create *wire.Request) *api.Error {
	operation := wire.Request{Operation: wire.OperationStatus, Key: create.Key, Lifetime: create.Lifetime}
	reply, err := service.Call(ctx, owner, operation)
	if err != nil && err.Status == http.StatusGone && reply.GetSessionUID() != 0 {
		operation.Operation, operation.BoundUID = wire.OperationDelete, reply.GetSessionUID()
		_, err = service.Call(ctx, owner, operation)
	}
	if err != nil && err.Retryable {
		return err
	}
	return nil
}

// deriveSessionID returns an ID with the alphabet of a crypto/rand.Text.
func deriveSessionID(key string) string {
	digest := sha256.Sum256([]byte(key))
	return base32.StdEncoding.EncodeToString(digest[:])[:wire.DerivedIDLength]
}
