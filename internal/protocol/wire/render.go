package wire

// RenderFailure precedes the Reply to a call during whose rendering the engine has failed. With
// ProbationEnd, it reports a failure at the start of the call's turn instead.
type RenderFailure struct {
	CallID uint64 `cbor:"1,keyasint,omitempty"`
	// IsConfirmed reports that the request had IsSuspect, that no other suspect request or sequence
	// was running, and that the engine had rendered a trivial input immediately before.
	IsConfirmed bool `cbor:"2,keyasint,omitempty"`
	// ProbationEnd is the ID of the event from which on that turn is no longer a suspect.
	ProbationEnd uint64 `cbor:"140,keyasint,omitempty"`
	// IsExternal, with ProbationEnd, reports an engine.ErrExternalFailure.
	IsExternal bool `cbor:"141,keyasint,omitempty"`
}

// RenderProgress reports that the call's input is still being rendered, by a tokenizer that has just
// rendered a trivial one.
type RenderProgress struct {
	CallID uint64 `cbor:"1,keyasint,omitempty"`
}
