package wire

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

// The operations. The first three stream events after their reply.
const (
	OperationCreate Operation = iota + 1
	OperationTurn
	OperationRead
	OperationStatus
	OperationCancel
	OperationDelete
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
	// LifetimeEphemeral is LifetimeDefault for a session that its gateway deletes
	// after the turn. If the gateway fails to, the idle session is kept no longer
	// than the abandon timeout.
	LifetimeEphemeral
)

// Limits on the fields of a Request.
const (
	MaxKeySize      = 512
	MaxInputSize    = 16 << 20
	MaxMetadataSize = 1 << 20
	MaxStopCount    = 16
	MaxStopSize     = 1024
)

// Request is a client's operation, sent by a gateway to a node. Every request
// is idempotent, so a gateway repeats it until it has a reply.
type Request struct {
	// CallID, UID, Epoch and Permit are set by the router.
	CallID uint64 `cbor:"1,keyasint,omitempty"`
	UID    UID    `cbor:"2,keyasint,omitempty"`
	Epoch  uint64 `cbor:"3,keyasint,omitempty"`
	Permit Permit `cbor:"15,keyasint,omitzero"`

	Operation Operation `cbor:"4,keyasint,omitempty"`
	// Key names the session in the directory: tenant, "/", session ID.
	Key string `cbor:"5,keyasint,omitempty"`
	// After is an event ID. A turn follows it and a read starts after it. With
	// HasAfter, cancel and status refer to the turn that contains event After+1;
	// without, to the last turn.
	After    uint64 `cbor:"6,keyasint,omitempty"`
	HasAfter bool   `cbor:"7,keyasint,omitempty"`

	// Model and Seed apply to a create.
	Model string `cbor:"8,keyasint,omitempty"`
	Seed  uint64 `cbor:"9,keyasint,omitempty"`
	// KeyIsNew marks a create whose session ID the gateway generated, which
	// saves the directory read that looks for an existing session.
	KeyIsNew bool `cbor:"-"`

	// Input, MaxTokens, Stop and Metadata apply to a create or a turn.
	Input     []byte `cbor:"10,keyasint,omitempty"`
	MaxTokens uint64 `cbor:"11,keyasint,omitempty"`
	// Stop ends the turn, with FinishStop, at the token that completes one of
	// these strings in the turn's text. That token is delivered whole.
	Stop []string `cbor:"12,keyasint,omitempty"`
	// Metadata is saved with the turn and returned in Reply.Turn. It is ignored
	// when a repeated request is compared with the original.
	Metadata []byte `cbor:"13,keyasint,omitempty"`
	// Lifetime is saved with the turn, and is ignored in that comparison too.
	Lifetime Lifetime `cbor:"14,keyasint,omitempty"`
}

// Reply answers a Request. It describes saved state only.
type Reply struct {
	CallID  uint64 `cbor:"1,keyasint,omitempty"`
	Code    Code   `cbor:"2,keyasint,omitempty"`
	Message string `cbor:"3,keyasint,omitempty"`
	// Record is the newest record that the sender knows, if any.
	Record Record `cbor:"4,keyasint,omitzero"`
	// Status and Turn are set with CodeOK, except for a delete.
	Status Status   `cbor:"5,keyasint,omitzero"`
	Turn   TurnInfo `cbor:"6,keyasint,omitzero"`
	// PermitNumber is that of the request's Permit, which the node will not use again.
	PermitNumber uint64 `cbor:"7,keyasint,omitempty"`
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
}

// TurnInfo describes the turn that a request refers to.
type TurnInfo struct {
	// After is the ID of the event before the turn's first.
	After uint64 `cbor:"1,keyasint,omitempty"`
	// DoneID is the ID of the turn's done event, or 0 while the turn runs.
	DoneID   uint64 `cbor:"2,keyasint,omitempty"`
	Metadata []byte `cbor:"3,keyasint,omitempty"`
}
