package wire

import (
	"cmp"

	"github.com/caldera-inference/tandem/engine"
)

// GrowthHorizon is the number of a running turn's next tokens for which nodes reserve memory, and which count against
// its tenant's quota in advance. With Turn.IsReserved, that applies to all of its tokens.
const GrowthHorizon = 8192

// ChargeHorizon is the most output that must fit into the quota for a turn with Request.HasUpperBound to start. It is
// also the Charge.HorizonTokens of a node of protocol 5.
const ChargeHorizon = 1024

// LogBytesPerToken estimates what a generated token adds to a log and its indexes, and logprobBytesPerToken the size of
// its Logprobs with all alternatives.
const LogBytesPerToken, logprobBytesPerToken = 24, 16 * (1 + engine.MaxTopLogprobs)

// GetLogBytesPerToken estimates what each token of a turn with features adds to a log and its indexes.
func GetLogBytesPerToken(features engine.Features) int {
	if features.Contains(engine.FeatureLogprobs) {
		return LogBytesPerToken + logprobBytesPerToken
	}
	return LogBytesPerToken
}

// CountForcedTokens returns how many tokens a turn with features, minTokens and maxTokens generates before its model may end it.
func CountForcedTokens(features engine.Features, minTokens, maxTokens int) int {
	if features.Contains(engine.FeatureIgnoreEOS) {
		return maxTokens
	}
	return min(minTokens, maxTokens)
}

// Charge is what a session counts against its tenant's quota of context bytes.
type Charge struct {
	// SessionBytes is the current amount, of which the request has added AddedBytes. That
	// is 0 for a repeated request, and not positive for an erase.
	SessionBytes int64 `cbor:"1,keyasint,omitempty"`
	AddedBytes   int64 `cbor:"2,keyasint,omitempty"`
	// TokenBytes is the amount for each token that the running turn generates.
	TokenBytes int64 `cbor:"3,keyasint,omitempty"`
	// RemainingTokens is the number of tokens that the running turn may still generate.
	RemainingTokens int64 `cbor:"4,keyasint,omitempty"`
	// IsStored reports that the session still counts when no turn runs.
	IsStored bool `cbor:"5,keyasint,omitempty"`
	// HorizonTokens is how many of RemainingTokens count at most.
	HorizonTokens int64 `cbor:"6,keyasint,omitempty"`
}

// ComputeRefund returns the amount that the end of the running turn frees, if it
// generates tokenCount more tokens before.
func (c Charge) ComputeRefund(tokenCount int64) int64 {
	horizon := cmp.Or(c.HorizonTokens, ChargeHorizon)
	unusedTokens := min(max(c.RemainingTokens-tokenCount, 0), horizon)
	if c.IsStored {
		return unusedTokens * c.TokenBytes
	}
	return c.SessionBytes + (tokenCount+unusedTokens-min(c.RemainingTokens, horizon))*c.TokenBytes
}
