package sampling

import (
	"math"
	"slices"

	"github.com/caldera-inference/tandem/engine"
)

// ListLogprobs returns the engine.Event.Logprobs of token with topCount alternatives, without their bytes.
func ListLogprobs(logits []float32, token uint32, topCount int) []engine.Logprob {
	best := slices.Max(logits)
	var sum float64
	top := make([]engine.Logprob, 0, topCount+1)
	for index, logit := range logits {
		sum += math.Exp(float64(logit - best))
		rank := len(top)
		for rank > 0 && top[rank-1].Value < logit {
			rank--
		}
		if rank < topCount {
			top = slices.Insert(top[:min(len(top), topCount-1)], rank, engine.Logprob{Token: uint32(index), Value: logit})
		}
	}
	logprobs := slices.Insert(top, 0, engine.Logprob{Token: token, Value: logits[token]})
	for index := range logprobs {
		logprobs[index].Value = float32(float64(logprobs[index].Value-best) - math.Log(sum))
	}
	return logprobs
}
