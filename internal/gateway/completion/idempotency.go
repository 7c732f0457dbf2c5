package completion

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"net/http"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/gateway/api"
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

// GetKeyedTurnID returns the turn that the idempotency key of request has after failureCount failed sessions.
func GetKeyedTurnID(request *api.Request, failureCount int) TurnID {
	return TurnID{Owner: request.Tenant, SessionID: deriveSessionID(getIdempotencyKey(request), failureCount)}
}

// NewRepeatedTurn returns the Turn of a retry that reads the turn with id through call.
func NewRepeatedTurn(id TurnID, call *api.Call) *Turn { return &Turn{ID: id, Call: call, hasKey: true} }

// openKeyedTurn creates the session that key names, or replays its first turn. The
// directory admits one session for a name, so requests on different gateways need no other agreement.
// A failed session keeps its name, and the key then has the next one.
func openKeyedTurn(ctx context.Context, service *api.Service, request *api.Request, operation *wire.Request, key string) (*api.Call, *api.Error) {
	operation.Operation = wire.OperationCreate
	operation.Nonce = HashRequest(request)
	if operation.Lifetime == wire.LifetimeEphemeral {
		operation.Lifetime = wire.LifetimeReplayable
	}
	for failureCount := 0; ; failureCount++ {
		operation.Key = request.Tenant.MakeKey(deriveSessionID(key, failureCount))
		call, err := service.Open(ctx, request.Tenant, *operation)
		if err != nil && err.Code == wire.CodeConflict {
			return nil, NewKeyConflictError(request)
		}
		if err == nil || err.Status != http.StatusGone {
			return call, err
		}
	}
}

// deriveSessionID returns an ID with the form of a crypto/rand.Text.
func deriveSessionID(key string, failureCount int) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", failureCount, key))
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(digest[:16])
}
