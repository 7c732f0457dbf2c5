package completion

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TurnID names one turn of a tenant's session.
type TurnID struct {
	Owner     tenant.Tenant
	SessionID string
	// After is the ID of the event before the turn's first.
	After uint64
	// UID, unless 0, distinguishes the session from others that have had its ID.
	UID wire.UID
}

// NewTurnID returns the ID of the turn that reply describes.
func NewTurnID(owner tenant.Tenant, reply *wire.Reply) TurnID {
	_, sessionID := tenant.SplitKey(reply.Key)
	id := TurnID{Owner: owner, SessionID: sessionID, After: reply.Turn.After}
	if wire.IsDerivedKey(reply.Key) {
		id.UID = reply.GetSessionUID()
	}
	return id
}

// String returns SESSION_AFTER or SESSION_AFTER-UID, which follows a prefix in the IDs that clients see.
func (t TurnID) String() string {
	if t.UID != 0 {
		return fmt.Sprintf("%s_%d-%d", t.SessionID, t.After, t.UID)
	}
	return fmt.Sprintf("%s_%d", t.SessionID, t.After)
}

// NewOperation returns an operation on the turn.
func (t TurnID) NewOperation(kind wire.Operation) wire.Request {
	return wire.Request{Operation: kind, Key: t.Owner.MakeKey(t.SessionID), BoundUID: t.UID, After: t.After, HasAfter: true}
}

// Turn is a turn whose events are being read.
type Turn struct {
	ID      TurnID
	Call    *api.Call
	CallIDs CallIDs
	// CreatedAt is the arrival of the request that started the turn, in Unix seconds.
	CreatedAt int64

	service   *api.Service
	lifetime  wire.Lifetime
	minTokens int
	// arrivalTime is that of the request on this gateway.
	arrivalTime time.Time
	// hasKey reports that the request had an idempotency key, so that it may be repeated.
	hasKey bool
	// isDeferred reports that the turn has wire.Request.DefersBill, and has not been settled.
	isDeferred bool
	// isUnreachable reports that a call has failed for lack of an owner or of an engine.
	isUnreachable bool
	// stopRenewals is set by releaseContext.
	stopRenewals context.CancelFunc
}

// CollectOutput returns the whole output, for a request that is not streamed.
func (t *Turn) CollectOutput(ctx context.Context, stop []string) (Output, *api.Error) {
	splitter := NewSplitter(stop)
	splitter.DelayStop(t.minTokens)
	output, err := splitter.collectOutput(ctx, t.Call)
	if err == nil && output.Abandonment == wire.AbandonmentUnread && t.Call.Reply.Turn.DoneID == 0 {
		// The retry discards the turn, and starts a new one.
		err = api.NewError(wire.CodeSessionUnavailable, "the turn was cancelled while its node could not reach the gateway")
	}
	t.isUnreachable = err != nil && ctx.Err() == nil && (err.Code == wire.CodeSessionUnavailable || err.Code == wire.CodeStoreUnavailable || err.Code == wire.CodeRestoreFailed)
	return output, err
}

// CallIDs derives the IDs of a turn's tool calls. They enter the next turn's prompt,
// so they depend on the input and the seed, but not on the session: a whole tool
// loop with a fixed seed is then reproducible.
type CallIDs struct {
	InputHash, Seed uint64
}

// inputHashPrefix starts the Metadata of a keyed turn that has no other, and its CallIDs.InputHash follows. A retry's
// own input can differ, such as if an image's URL has expired.
const inputHashPrefix = "#"

// HashInput returns the CallIDs.InputHash of operation.
func HashInput(operation *wire.Request) uint64 {
	return xxh3.HashSeed(operation.Input, xxh3.Hash(operation.Parameters))
}

// FormatID returns the ID of the tool call that is the part at partIndex.
func (c CallIDs) FormatID(prefix string, partIndex int) string {
	key := binary.LittleEndian.AppendUint64(nil, c.InputHash)
	hash := xxh3.Hash128Seed(binary.AppendUvarint(key, uint64(partIndex)), c.Seed).Bytes()
	return fmt.Sprintf("%s_%x", prefix, hash[:12])
}

// StartTurn starts a new turn, given an operation with its input and options. Unless that
// has a Key, the router selects the session, which may already hold a prefix of the input.
// If request has an idempotency key, the operation must have no Key, and the turn may not be new.
func StartTurn(service *api.Service, header http.Header, request *api.Request, operation wire.Request) (*Turn, *api.Error) {
	return startTurn(service, header, request, operation, openTurn)
}

type turnOpener func(service *api.Service, request *api.Request, operation wire.Request, idempotencyKey string) (*Turn, *api.Error)

func startTurn(service *api.Service, header http.Header, request *api.Request, operation wire.Request, open turnOpener) (*Turn, *api.Error) {
	turn, err := open(service, request, operation, getIdempotencyKey(request))
	if err != nil {
		return nil, err
	}
	request.ReleaseContent()
	turn.reportHeaders(header)
	return turn, nil
}

func (t *Turn) reportHeaders(header http.Header) {
	header.Set(api.SessionIDHeader, t.ID.SessionID)
	t.Call.ReportProtection(header)
	t.Call.ReportTier(header)
}

func openTurn(service *api.Service, request *api.Request, operation wire.Request, idempotencyKey string) (*Turn, *api.Error) {
	if err := CheckMetadataSize(operation.Metadata); err != nil {
		return nil, err
	}
	var modelTokens []uint32
	if operation.NeedsTokens && len(operation.Images) > 0 { // The turn's own have the digests of the images.
		var err *api.Error
		if modelTokens, err = Tokenize(service, request, operation); err != nil {
			return nil, err
		}
	}
	inputHash := HashInput(&operation)
	if idempotencyKey != "" && operation.Metadata == nil {
		operation.Metadata = binary.LittleEndian.AppendUint64([]byte(inputHashPrefix), inputHash)
	}
	operation.AttachImages()
	if err := CheckSize("the input, instructions and tools", len(operation.Source), wire.MaxSourceSize); err != nil {
		return nil, err
	}
	// A disconnect must not end this wait: only an accepted turn can be cancelled.
	ctx := context.WithoutCancel(request.Context())
	var call *api.Call
	var err *api.Error
	if idempotencyKey == "" {
		call, err = openNewTurn(ctx, service, request, &operation)
	} else {
		call, err = openKeyedTurn(ctx, service, request, &operation, idempotencyKey)
	}
	if err != nil {
		return nil, err.MakeRetryable()
	}
	if saved, isSaved := bytes.CutPrefix(call.Reply.Turn.Metadata, []byte(inputHashPrefix)); isSaved && len(saved) == binary.Size(inputHash) {
		inputHash = binary.LittleEndian.Uint64(saved)
	}
	turn := &Turn{
		ID:      NewTurnID(request.Tenant, call.Reply),
		Call:    call,
		CallIDs: CallIDs{InputHash: inputHash, Seed: call.Reply.Turn.Seed},

		CreatedAt: cmp.Or(call.Reply.Turn.Trace.ArrivalTime, request.GetArrivalTime().Unix()),
		service:   service, lifetime: operation.Lifetime, minTokens: operation.MinTokens, hasKey: idempotencyKey != "", isDeferred: operation.DefersBill,
		arrivalTime: request.GetArrivalTime(),
	}
	if operation.NeedsTokens && len(call.Reply.Tokens) != call.Reply.Turn.InputTokens*wire.TokenSize {
		err = api.NewError(wire.CodeSessionUnavailable, "return_token_ids has failed: the turn's node has not returned the tokens of its input")
		turn.Discard(err)
		return nil, err
	}
	if len(modelTokens) > 0 && len(modelTokens) == call.Reply.Turn.InputTokens {
		call.Reply.Tokens = wire.EncodeTokens(modelTokens)
	}
	return turn, nil
}

func openNewTurn(ctx context.Context, service *api.Service, request *api.Request, operation *wire.Request) (*api.Call, *api.Error) {
	if operation.Key == "" {
		operation.Operation = wire.OperationCreate
		operation.Key, operation.KeyIsNew = request.Tenant.MakeKey(operation.Lifetime.MarkSessionID(cryptorand.Text())), true
	}
	operation.Nonce = rand.Uint64() | 1
	call, err := service.Open(ctx, request.Tenant, *operation)
	// No client knows a new key, so its turn can only have expired, before the gateway repeated the create.
	if err != nil && operation.KeyIsNew && (err.Code == wire.CodeNotFound || err.Code == wire.CodeSessionDeleted) {
		return nil, api.NewError(wire.CodeSessionUnavailable, "the turn expired while its node could not reach the gateway")
	}
	return call, err
}

// CountTokens returns the length of the input of operation.
func CountTokens(service *api.Service, request *api.Request, operation wire.Request) (uint64, *api.Error) {
	reply, err := renderInput(service, request, operation)
	return reply.Status.ContextTokens, err
}

// Tokenize returns the tokens of the input of operation, and not nil.
func Tokenize(service *api.Service, request *api.Request, operation wire.Request) ([]uint32, *api.Error) {
	operation.NeedsTokens = true
	reply, err := renderInput(service, request, operation)
	return wire.DecodeTokens([]uint32{}, reply.Tokens), err
}

func renderInput(service *api.Service, request *api.Request, operation wire.Request) (*wire.Reply, *api.Error) {
	if err := CheckSize("the messages", len(operation.Input), wire.MaxInputSize); err != nil {
		return &wire.Reply{}, err
	}
	operation.AttachImages()
	operation.Operation = wire.OperationCount
	operation.Key, operation.KeyIsNew = request.Tenant.MakeKey(cryptorand.Text()), true
	return service.Call(request.Context(), request.Tenant, operation)
}

// CheckMetadataSize refuses a value for wire.Request.Metadata that is too large.
func CheckMetadataSize(metadata []byte) *api.Error {
	return CheckSize("the metadata and options", len(metadata), wire.MaxMetadataSize)
}

// CheckSize refuses the parts of a request that description names, if size exceeds maxSize.
func CheckSize(description string, size, maxSize int) *api.Error {
	if size <= maxSize {
		return nil
	}
	return api.NewError(api.CodeRequestTooLarge, fmt.Sprintf("%s take %d bytes, and exceed the limit of %d bytes", description, size, maxSize))
}
