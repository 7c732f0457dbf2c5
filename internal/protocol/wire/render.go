package wire

// RenderFailure precedes the Reply to a call during whose rendering the engine has failed.
type RenderFailure struct {
	CallID uint64 `cbor:"1,keyasint,omitempty"`
	// IsConfirmed reports that the request had IsSuspect, that no other suspect request or sequence
	// was running, and that the engine had rendered a trivial input immediately before.
	IsConfirmed bool `cbor:"2,keyasint,omitempty"`
}
