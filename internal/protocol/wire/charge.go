package wire

// ChargeHorizon is the number of a running turn's next tokens that count against its
// tenant's quota in advance.
const ChargeHorizon = 1024

// Charge is what a session counts against its tenant's quota of context bytes.
type Charge struct {
	// SessionBytes is the current amount, of which the request has added AddedBytes. That
	// is 0 for a repeated request, and not positive for an erase.
	SessionBytes int64 `cbor:"1,keyasint,omitempty"`
	AddedBytes   int64 `cbor:"2,keyasint,omitempty"`
	// TokenBytes is the amount for each token.
	TokenBytes int64 `cbor:"3,keyasint,omitempty"`
	// RemainingTokens is the number of tokens that the running turn may still generate.
	RemainingTokens int64 `cbor:"4,keyasint,omitempty"`
	// IsStored reports that the session still counts when no turn runs.
	IsStored bool `cbor:"5,keyasint,omitempty"`
}

// ComputeRefund returns the amount that the end of the running turn frees, if it
// generates tokenCount more tokens before.
func (c Charge) ComputeRefund(tokenCount int64) int64 {
	unusedTokens := min(max(c.RemainingTokens-tokenCount, 0), ChargeHorizon)
	if c.IsStored {
		return unusedTokens * c.TokenBytes
	}
	return c.SessionBytes + (tokenCount+unusedTokens-min(c.RemainingTokens, ChargeHorizon))*c.TokenBytes
}
