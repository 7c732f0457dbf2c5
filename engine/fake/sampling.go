package fake

import (
	"math"
	"math/bits"
	"slices"

	"github.com/caldera-inference/tandem/engine"
)

const (
	// rankShift places a token's rank above the bits that select a special text.
	rankShift = 10
	// minLogprob is that of all but the first few ranks. The highest logit_bias outweighs it.
	minLogprob = -50
)

// distribution is the model's probability of each token at one position. It is geometric, and its value is the likeliest
// token, which the model always selects unless an option changes the logits.
type distribution uint32

func (d distribution) getToken(rank uint32) uint32 {
	return uint32(d) + bits.RotateLeft32(rank, rankShift)
}

func (d distribution) getLogprob(token uint32) float64 {
	rank := bits.RotateLeft32(token-uint32(d), -rankShift)
	ratio := 0.125 + float64(d>>24)/512
	return max(math.Log(1-ratio)+float64(float64(rank)*math.Log(ratio)), minLogprob)
}

// tokenOptions applies the parameters of engine.Features to one turn.
type tokenOptions struct {
	engine.Parameters
	outputStart int
	// predicted is the distribution of the last call of selectToken.
	predicted distribution
}

// allowsEnd reports whether the token that follows a context of length may end the turn.
func (o *tokenOptions) allowsEnd(length int) bool { return length-o.outputStart >= o.MinTokens }

// selectToken returns the token with the highest biased logit after a context of length.
func (o *tokenOptions) selectToken(predicted distribution, length int) uint32 {
	o.predicted = predicted
	isAllowed := func(token uint32) bool { return o.allowsEnd(length) || !slices.Contains(o.StopTokens, token) }
	best := predicted.getToken(0)
	for rank := uint32(1); o.LogitBias[best] != 0 || !isAllowed(best); rank++ {
		best = predicted.getToken(rank)
	}
	bestLogit := predicted.getLogprob(best)
	for token, bias := range o.LogitBias {
		if logit := predicted.getLogprob(token) + bias; isAllowed(token) && (logit > bestLogit || logit == bestLogit && token < best) {
			best, bestLogit = token, logit
		}
	}
	return best
}

// adjustEvent completes the event of the token that follows a context of length. If it postpones the
// end of the turn, it returns that finish.
func (o *tokenOptions) adjustEvent(event *engine.Event, length int) (postponed engine.Finish) {
	if o.Logprobs != nil {
		appendLogprob := func(token uint32) {
			event.Logprobs = append(event.Logprobs, engine.Logprob{Token: token, Value: float32(o.predicted.getLogprob(token)), Bytes: AppendText(nil, token)})
		}
		appendLogprob(event.Token)
		for rank := range uint32(*o.Logprobs) {
			appendLogprob(o.predicted.getToken(rank))
		}
	}
	if slices.Contains(o.StopTokens, event.Token) {
		event.Text, event.Deltas, event.Finish = event.Text[:0], event.Deltas[:0], engine.FinishStop
	} else if o.IgnoresEOS || !o.allowsEnd(length) {
		postponed, event.Finish = event.Finish, engine.FinishNone
	}
	return postponed
}
