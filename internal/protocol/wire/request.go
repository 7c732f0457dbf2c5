package wire

import (
	"time"

	"github.com/caldera-inference/tandem/engine"
)

// Code is the outcome of a request or the cause of a stream's end.
type Code string

// Codes that reach clients.
const (
	CodeOK Code = ""
	// CodeNoEvents answers a read at the last event of an idle session.
	CodeNoEvents             Code = "no_events"
	CodeInvalidRequest       Code = "invalid_request"
	CodeModelNotFound        Code = "model_not_found"
	CodeNotFound             Code = "not_found"
	CodeConflict             Code = "conflict"
	CodeContextTooLarge      Code = "context_too_large"
	CodeQuotaExceeded        Code = "quota_exceeded"
	CodeNoCapacity           Code = "no_capacity"
	CodeDirectoryUnavailable Code = "directory_unavailable"
	CodeSessionUnavailable   Code = "session_unavailable"
	CodeSessionLost          Code = "session_lost"
	CodeProtectionLost       Code = "protection_lost"
	CodeRestoreFailed        Code = "restore_failed"
	CodeSessionDeleted       Code = "session_deleted"
)

// CodeRetry tells a gateway that the node cannot serve the request now.
const CodeRetry Code = "retry"

// Operation selects what a Request does.
type Operation uint8

// The operations. The first four stream events after their reply.
const (
	// OperationCreate starts the first turn of a session. With KeyIsNew and Nonce,
	// the router may instead continue a session of the same tenant, which Reply.Key
	// and Reply.Turn then name.
	OperationCreate Operation = iota + 1
	// OperationTurn appends Input to the context and starts the turn after After. With
	// IsConversation it needs Member.RendersSuffix, and the whole context counts as its input.
	OperationTurn
	// OperationContinue starts a turn whose Input is a whole context. It conflicts
	// unless the session is idle and Input extends the input of its last turn.
	OperationContinue
	OperationRead
	OperationStatus
	OperationCancel
	// OperationErase cancels and deletes the turn that follows event After. That turn
	// is CodeNotFound afterwards, and so is a session whose turns are all erased.
	OperationErase
	OperationDelete
	// OperationCount returns the length of Input in Status.ContextTokens. Its Key
	// must be new, and it creates no session.
	OperationCount
)

// HasEvents reports whether a successful reply is followed by events.
func (o Operation) HasEvents() bool { return o <= OperationRead }

// Lifetime selects what an owner does with a turn that has no reader.
type Lifetime uint8

// The lifetimes. An unknown value acts as LifetimeDefault.
const (
	// LifetimeDefault cancels the turn after the abandon timeout.
	LifetimeDefault Lifetime = iota
	// LifetimeBackground runs the turn to its end.
	LifetimeBackground
	// LifetimeEphemeral is for a turn that cannot be resumed. Its gateway erases it when the request
	// ends, and its owner when the gateway is gone. The session remains as a cache of its context.
	LifetimeEphemeral
	// LifetimeReplayable is LifetimeDefault for the only turn of a session that is such a cache.
	// Its request can be repeated until the session expires.
	LifetimeReplayable
)

// IsStored reports whether the turn keeps its session for the idle timeout.
func (l Lifetime) IsStored() bool { return l != LifetimeEphemeral && l != LifetimeReplayable }

// Limits on the fields of a Request.
const (
	MaxKeySize        = 512
	MaxInputSize      = 16 << 20
	MaxMetadataSize   = 64 << 10
	MaxSourceSize     = 56 << 20
	MaxParametersSize = 4 << 20
	MaxStopCount      = 16
	MaxStopSize       = 1024
)

// Request is a client's operation, sent by a gateway to a node. Every request
// is idempotent, so a gateway repeats it until it has a reply.
type Request struct {
	// CallID, UID, Epoch and Permit are set by the router.
	CallID uint64 `cbor:"1,keyasint,omitempty"`
	UID    UID    `cbor:"2,keyasint,omitempty"`
	Epoch  uint64 `cbor:"3,keyasint,omitempty"`
	Permit Permit `cbor:"15,keyasint,omitzero"`
	// Confirms promises a FlowConfirm or FlowDecline for a reply with Turn.NeedsConfirmation.
	Confirms bool `cbor:"50,keyasint,omitempty"`
	// IsSuspect reports that the gateway has received a RenderFailure for the same input.
	IsSuspect bool `cbor:"110,keyasint,omitempty"`
	// FollowsFault marks the erase of a turn whose request a fault or a refusal has ended. It is free if it
	// still runs, or if its bill is deferred.
	FollowsFault bool `cbor:"51,keyasint,omitempty"`
	// IsDisconnect marks a cancel whose client has only closed its connection. That client may have resumed
	// the turn on another, so the answer is CodeConflict if the turn has a reader.
	IsDisconnect bool `cbor:"420,keyasint,omitempty"`
	// IsPoll marks a read that needs the turn's events only if that has ended. It is no reader of a running one.
	IsPoll bool `cbor:"421,keyasint,omitempty"`
	// ClaimsTurn makes a status request a FlowConfirm for the turn that follows event After. Unlike a
	// Flow it is repeated after a failover, and its reply shows that the buddies have the claim.
	ClaimsTurn bool `cbor:"130,keyasint,omitempty"`
	// WithholdsTokens marks a request whose client gets no token before the turn's end.
	WithholdsTokens bool `cbor:"630,keyasint,omitempty"`
	// DefersBill marks a turn whose request may still fail without its client learning anything. Its bill waits for
	// SettlesBill, an erase, or its tenant's use of it. An erase with DefersBill renews that wait instead.
	DefersBill bool `cbor:"900,keyasint,omitempty"`
	// SettlesBill marks the status request that precedes the answer to such a turn's request.
	SettlesBill bool `cbor:"901,keyasint,omitempty"`
	// UnnamedSince, unless 0, is the Trace.ArrivalTime from which a request without a stream cannot have told the client of this
	// cancel or delete its session's ID.
	UnnamedSince int64 `cbor:"902,keyasint,omitempty"`
	// IsSessionRead marks a read of the session API. Unlike any other read, it cannot claim a turn
	// that another API has started, and is refused until that API's gateway has.
	IsSessionRead bool `cbor:"131,keyasint,omitempty"`

	Operation Operation `cbor:"4,keyasint,omitempty"`
	// Key names the session in the directory: tenant, "/", session ID.
	Key string `cbor:"5,keyasint,omitempty"`
	// BoundUID, unless 0, makes any other session with Key count as absent. A create can then only
	// be a repetition.
	BoundUID UID `cbor:"-"`
	// After is an event ID. A turn follows it and a read starts after it. With
	// HasAfter, cancel and status refer to the turn that contains event After+1;
	// without, to the last turn.
	After    uint64 `cbor:"6,keyasint,omitempty"`
	HasAfter bool   `cbor:"7,keyasint,omitempty"`

	// Model, Seed and State apply unless the operation is OperationTurn, which inherits
	// them. Without HasSeed the node selects the seed. State is the Done.State of an
	// earlier turn, from which the engine's sampler continues.
	Model   string `cbor:"8,keyasint,omitempty"`
	Seed    uint64 `cbor:"9,keyasint,omitempty"`
	HasSeed bool   `cbor:"16,keyasint,omitempty"`
	State   []byte `cbor:"17,keyasint,omitempty"`
	// CacheSalt is that of all turns of a session. The session API's later turns inherit it.
	CacheSalt CacheSalt `cbor:"450,keyasint,omitempty"`
	// IsLogOnly selects ProtectionLog, and is inherited like CacheSalt.
	IsLogOnly bool `cbor:"530,keyasint,omitempty"`
	// Nonce is a random number that distinguishes the request from an equal one.
	Nonce uint64 `cbor:"18,keyasint,omitempty"`
	// Related is a session that shares a prefix with a create, or 0.
	Related UID `cbor:"19,keyasint,omitempty"`
	// KeyIsNew marks a create whose session ID the gateway generated, which
	// saves the directory read that looks for an existing session.
	KeyIsNew bool `cbor:"-"`
	// IsSweep marks a status request for which no client waits.
	IsSweep bool `cbor:"-"`
	// IsKeyReplaceable marks a create whose client answers CodeIDUnavailable with another key.
	IsKeyReplaceable bool `cbor:"-"`
	// Signature, if set, lets the router find the sessions that hold a prefix of Input. It
	// is saved with the turn.
	Signature Signature `cbor:"25,keyasint,omitzero"`
	// Donor is a session whose owner has blocks of a create's input that the receiver may
	// lack. They cover at least DonorBytes of Signature.Length.
	Donor      Record `cbor:"26,keyasint,omitzero"`
	DonorBytes int    `cbor:"27,keyasint,omitempty"`
	// IsRestore marks a create that makes the stored session with Key resident, and starts no turn. It
	// has succeeded if the reply is CodeNoEvents.
	IsRestore bool `cbor:"551,keyasint,omitempty"`
	// IdleFor is the time since the last use of the session that such a create restores.
	IdleFor time.Duration `cbor:"559,keyasint,omitempty"`
	// StoreSequence is the number of a create's first object in the store. With 0 it is 1, and the node
	// checks that Key has no other object.
	StoreSequence uint64 `cbor:"552,keyasint,omitempty"`
	// LoadLimit, unless 0, is the Load.Generating from which the receiver refuses a create.
	LoadLimit int `cbor:"32,keyasint,omitempty"`
	// Tier is that of the turn.
	Tier Tier `cbor:"670,keyasint,omitempty"`
	// CanWait reports that the gateway queues the request after a refusal for lack of capacity.
	CanWait bool `cbor:"-"`
	// Offerer has offered a slot to the request. The router sets IsOffered if that is the receiver.
	Offerer   Offerer `cbor:"-"`
	IsOffered bool    `cbor:"671,keyasint,omitempty"`
	// IsCellFull is set by the router for a next turn if it knows no node to which a move would be worthwhile.
	IsCellFull bool `cbor:"672,keyasint,omitempty"`
	// PreviousKey names the session that a create should continue, if the client has named one.
	PreviousKey string `cbor:"-"`
	// PreviousDoneID, unless 0, must be the last event of that session. Otherwise the request is a branch.
	PreviousDoneID uint64 `cbor:"90,keyasint,omitempty"`

	// The remaining fields apply to the operations that start a turn. Input is text, or
	// with IsConversation the result of AppendMessages.
	Input          []byte `cbor:"10,keyasint,omitempty"`
	IsConversation bool   `cbor:"20,keyasint,omitempty"`
	// Messages and Tools, if Messages is set, are those that Input and Parameters encode. The
	// gateway computes Signature from them.
	Messages []engine.Message `cbor:"-"`
	Tools    []engine.Tool    `cbor:"-"`
	// Images has the distinct files that the messages refer to, until AttachImages.
	Images []engine.Image `cbor:"-"`
	// Parameters is the JSON encoding of engine.Parameters, or empty. AttachImages extends it.
	Parameters []byte `cbor:"21,keyasint,omitempty"`
	// Features and MinTokens are those of Parameters. Stop ignores the strings that end in the first MinTokens tokens.
	Features  engine.Features `cbor:"770,keyasint,omitempty"`
	MinTokens int             `cbor:"771,keyasint,omitempty"`
	// ForcesSingleCall sets the SingleToolCall of Parameters, which must not be empty. It is ignored when a repeated
	// request is compared with the original, because gateways of protocol 5 omit it.
	ForcesSingleCall bool `cbor:"774,keyasint,omitempty"`
	// NeedsTokens asks for Reply.Tokens. With OmitsStartToken, a count renders Input as if it followed a context.
	NeedsTokens     bool `cbor:"772,keyasint,omitempty"`
	OmitsStartToken bool `cbor:"773,keyasint,omitempty"`
	// MaxTokens of 0 generates until the model ends its turn or the context is full.
	MaxTokens uint64 `cbor:"11,keyasint,omitempty"`
	// Stop ends the turn, with FinishStop, at the token that completes one of
	// these strings in the turn's text. That token is delivered whole.
	Stop []string `cbor:"12,keyasint,omitempty"`
	// PromptForm marks a text completion.
	PromptForm PromptForm `cbor:"290,keyasint,omitempty"`
	// Metadata is saved with the turn and returned in Reply.Turn. It is ignored
	// when a repeated request is compared with the original.
	Metadata []byte `cbor:"13,keyasint,omitempty"`
	// Lifetime is saved with the turn, and is ignored in that comparison too. A gateway also keeps any other
	// request from the store unless its Lifetime IsStored.
	Lifetime Lifetime `cbor:"14,keyasint,omitempty"`
	// IdleTimeout, unless 0, replaces the node's for a session whose last turn this is.
	IdleTimeout time.Duration `cbor:"550,keyasint,omitempty"`
	// Source is like Metadata, but the log stores only what follows its common prefix
	// with the previous turn's. A status or read returns it if NeedsSource is set.
	Source      []byte `cbor:"22,keyasint,omitempty"`
	NeedsSource bool   `cbor:"23,keyasint,omitempty"`
	// RenewsSession makes a read restart the idle timeout, because a new turn refers to the session.
	RenewsSession bool `cbor:"70,keyasint,omitempty"`
	// SourceLimit, unless 0, restricts the returned source to that many bytes from SourceOffset.
	SourceLimit  uint32 `cbor:"41,keyasint,omitempty"`
	SourceOffset uint32 `cbor:"42,keyasint,omitempty"`
	// SourceKeep is the number of leading bytes of the last turn's source that precede Source.
	SourceKeep int `cbor:"31,keyasint,omitempty"`
	// QuotaBytes, unless it is 0, limits the Charge.AddedBytes of the turn.
	QuotaBytes int64 `cbor:"30,keyasint,omitempty"`
	// Trace is saved with the turn.
	Trace Trace `cbor:"24,keyasint,omitzero"`
	// Detached is set by DetachPayload.
	Detached PayloadSizes `cbor:"40,keyasint,omitzero"`
}

// AcceptsSession reports whether BoundUID permits the session with uid, which may be that of any of its residencies.
func (r *Request) AcceptsSession(uid UID) bool {
	return r.BoundUID == 0 || r.BoundUID.IsSameSession(uid)
}

// NewStatusRequest returns a request for the status of the same session.
func (r *Request) NewStatusRequest() Request {
	return Request{Operation: OperationStatus, Key: r.Key, BoundUID: r.BoundUID, Lifetime: r.Lifetime}
}

// IsNextTurn reports whether a request that starts a turn continues a session, a conversation, or its own summary. It is
// valid only on a gateway.
func (r *Request) IsNextTurn() bool {
	return r.Operation != OperationCreate || r.PreviousKey != "" || r.Signature.LastTurnLength > 0 || r.Trace.Sequence > 0
}

// estimateSize usually exceeds the encoded size, so that the large fields are copied only once.
func (r *Request) estimateSize() int {
	const smallFieldsSize = 2048
	return len(r.Input) + len(r.Source) + len(r.Parameters) + len(r.Metadata) + len(r.State) + smallFieldsSize
}

// Trace identifies the HTTP request that started a turn.
type Trace struct {
	RequestID string `cbor:"1,keyasint,omitempty"`
	// Parent is a W3C traceparent value, or empty.
	Parent string `cbor:"2,keyasint,omitempty"`
	// ArrivalTime is in seconds since the Unix epoch.
	ArrivalTime int64 `cbor:"3,keyasint,omitempty"`
	// Sequence counts the request's earlier attempts to start a turn, such as that for a summary.
	Sequence int `cbor:"170,keyasint,omitempty"`
	// IsLaterChoice reports that the request's first choice, another turn, is billed for the input.
	IsLaterChoice bool `cbor:"770,keyasint,omitempty"`
}

// Reply answers a Request. It describes committed state only.
type Reply struct {
	CallID  uint64 `cbor:"1,keyasint,omitempty"`
	Code    Code   `cbor:"2,keyasint,omitempty"`
	Message string `cbor:"3,keyasint,omitempty"`
	// Resource may accompany CodeNoCapacity.
	Resource Resource `cbor:"410,keyasint,omitempty"`
	// IsPermanent accompanies CodeNoCapacity if the sender would refuse the request even without other turns.
	IsPermanent bool `cbor:"670,keyasint,omitempty"`
	// Holder is set by the gateway, with CodeNoCapacity, to the owner of the session that a create has tried to continue.
	Holder MemberID `cbor:"-"`
	// Record is the newest record that the sender knows, if any.
	Record Record `cbor:"4,keyasint,omitzero"`
	// Key, Status, Turn and Charge are set with CodeOK, except for a delete. CodeNoCapacity may have Status.Model.
	Key    string   `cbor:"8,keyasint,omitempty"`
	Status Status   `cbor:"5,keyasint,omitzero"`
	Turn   TurnInfo `cbor:"6,keyasint,omitzero"`
	Charge Charge   `cbor:"15,keyasint,omitzero"`
	// Tokens is the result of EncodeTokens for the input of a count or a turn with Request.NeedsTokens. It is
	// empty once the session's context no longer starts with that input.
	Tokens []byte `cbor:"770,keyasint,omitempty"`
	// PermitNumber is that of the request's Permit, which the node will not use again.
	PermitNumber uint64 `cbor:"7,keyasint,omitempty"`
	// IsUnverified reports that the node's registration may have lapsed since it last
	// read Record, so a gateway may have declared the session lost (rule 17).
	IsUnverified bool `cbor:"9,keyasint,omitempty"`
	// StoredUID is the StoreEntry.UID of a session that is in the store; see GetSessionUID.
	StoredUID UID `cbor:"550,keyasint,omitempty"`
	// IsLogOnly reports that the session of Turn has ProtectionLog.
	IsLogOnly bool `cbor:"650,keyasint,omitempty"`
	// Cell is set by the gateway to the cell that has answered.
	Cell CellID `cbor:"-"`
	// IsFromStore is set by the gateway if it has answered from the store, without a cell.
	IsFromStore bool `cbor:"-"`
	// IsInputRefused is set by the gateway if the refusal follows an engine's failure on the request's input.
	IsInputRefused bool `cbor:"-"`
	// RetryAfter, unless 0, is how long the gateway will refuse that input without trying it.
	RetryAfter time.Duration `cbor:"-"`
}

// Status is the state of a live session.
type Status struct {
	Model         string   `cbor:"1,keyasint,omitempty"`
	Generating    bool     `cbor:"2,keyasint,omitempty"`
	Owner         string   `cbor:"3,keyasint,omitempty"`
	Buddies       []string `cbor:"4,keyasint,omitempty"`
	Repairing     bool     `cbor:"5,keyasint,omitempty"`
	SameRack      bool     `cbor:"6,keyasint,omitempty"`
	LastEventID   uint64   `cbor:"7,keyasint,omitempty"`
	ContextTokens uint64   `cbor:"8,keyasint,omitempty"`
	// Standby is empty while the session has none.
	Standby string `cbor:"9,keyasint,omitempty"`
	// CompleteCopies counts the nodes that could continue without a rebuild.
	CompleteCopies int `cbor:"10,keyasint,omitempty"`
	// IsLogOnly reports ProtectionLog.
	IsLogOnly bool `cbor:"530,keyasint,omitempty"`
}

// TurnInfo describes the turn that a request refers to.
type TurnInfo struct {
	// After is the ID of the event before the turn's first.
	After uint64 `cbor:"1,keyasint,omitempty"`
	// DoneID is the ID of the turn's done event, or 0 while the turn runs.
	DoneID   uint64 `cbor:"2,keyasint,omitempty"`
	Metadata []byte `cbor:"3,keyasint,omitempty"`
	Source   []byte `cbor:"4,keyasint,omitempty"`
	Seed     uint64 `cbor:"5,keyasint,omitempty"`
	// InputTokens is the turn's Done.InputTokens.
	InputTokens int   `cbor:"6,keyasint,omitempty"`
	Trace       Trace `cbor:"7,keyasint,omitzero"`
	// SourceSize is the size of the whole source, of which Source may be a part.
	SourceSize int `cbor:"20,keyasint,omitempty"`
	// NeedsConfirmation reports that the turn waits for a FlowConfirm; see Claim.
	NeedsConfirmation bool `cbor:"21,keyasint,omitempty"`
	// IsUnread reports that a turn with LifetimeReplayable was cancelled for lack of a reader.
	IsUnread bool `cbor:"250,keyasint,omitempty"`
	Tier     Tier `cbor:"670,keyasint,omitempty"`
}
