// Package sampling draws tokens from logits.
//
// A draw is a function of the logits, the seed, the position and the earlier tokens.
// There is no running generator, so a sampler that is given the same tokens on
// another node makes the same draws.
package sampling

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/engine"
)

// negligibleRatio is the probability, relative to the most likely token, below which
// a token is never drawn. It saves most of the exponentials.
const negligibleRatio = 1e-8

// Sampler draws the tokens of one turn.
type Sampler struct {
	seed                                                 uint64
	temperature, topP, minP                              float64
	topK                                                 int
	repetitionPenalty, frequencyPenalty, presencePenalty float32
	biases                                               map[uint32]float64
	// outputCounts has an entry for each penalized token. Only this turn's output counts.
	outputCounts map[uint32]int
}

type candidate struct {
	token  uint32
	weight float32
}

var candidatePool = sync.Pool{New: func() any { return new([]candidate) }}

// New returns a sampler for the turn that follows prompt. As in transformers and
// vLLM, the repetition penalty covers the prompt and the other penalties do not.
func New(parameters engine.Parameters, seed uint64, prompt []uint32) (*Sampler, error) {
	sampler := &Sampler{
		seed:              seed,
		temperature:       getValueOrOne(parameters.Temperature),
		topP:              getValueOrOne(parameters.TopP),
		minP:              parameters.MinP,
		topK:              parameters.TopK,
		repetitionPenalty: float32(getValueOrOne(parameters.RepetitionPenalty)),
		frequencyPenalty:  float32(parameters.FrequencyPenalty),
		presencePenalty:   float32(parameters.PresencePenalty),
		biases:            parameters.LogitBias,
		outputCounts:      map[uint32]int{},
	}
	for _, limit := range []struct {
		name             string
		value, low, high float64
	}{
		{"temperature", sampler.temperature, 0, 100},
		{"top_p", sampler.topP, 0, 1},
		{"min_p", sampler.minP, 0, 1},
		{"repetition_penalty", getValueOrOne(parameters.RepetitionPenalty), 0.01, 100},
		{"frequency_penalty", parameters.FrequencyPenalty, -100, 100},
		{"presence_penalty", parameters.PresencePenalty, -100, 100},
	} {
		if limit.value < limit.low || limit.value > limit.high {
			return nil, fmt.Errorf("%s is %g, but must be from %g to %g", limit.name, limit.value, limit.low, limit.high)
		}
	}
	if sampler.repetitionPenalty != 1 {
		for _, token := range prompt {
			sampler.outputCounts[token] = 0
		}
	}
	return sampler, nil
}

func getValueOrOne(value *float64) float64 {
	if value == nil {
		return 1
	}
	return *value
}

// AddOutput records a token of this turn for the penalties.
func (s *Sampler) AddOutput(token uint32) {
	s.outputCounts[token]++
}

// ApplyPenalties adds the logit biases, and then lowers the logits of tokens that have occurred.
func (s *Sampler) ApplyPenalties(logits []float32) {
	for token, bias := range s.biases {
		logits[token] += float32(bias)
	}
	for token, count := range s.outputCounts {
		if logits[token] > 0 {
			logits[token] /= s.repetitionPenalty
		} else {
			logits[token] *= s.repetitionPenalty
		}
		if count > 0 {
			logits[token] -= s.presencePenalty + float32(count)*s.frequencyPenalty
		}
	}
}

// DrawToken applies temperature, min-p, top-k and top-p in that order. Draws with
// different values of position or attempt are independent. It reports false if no
// logit is a finite number.
func (s *Sampler) DrawToken(logits []float32, position, attempt int) (token uint32, isFound bool) {
	best := float32(math.Inf(-1))
	for index, logit := range logits {
		if logit > best {
			best = logit
			token = uint32(index)
		}
	}
	if math.IsInf(float64(best), 0) {
		return 0, false
	}
	if s.temperature == 0 {
		return token, true
	}

	buffer := candidatePool.Get().(*[]candidate)
	defer candidatePool.Put(buffer)
	*buffer = slices.Grow(*buffer, len(logits))
	candidates := *buffer
	threshold := best + float32(s.temperature*math.Log(max(s.minP, negligibleRatio)))
	for index, logit := range logits {
		if logit >= threshold {
			candidates = append(candidates, candidate{uint32(index), float32(math.Exp(float64(logit-best) / s.temperature))})
		}
	}
	if s.topK > 0 && s.topK < len(candidates) {
		candidates = selectLargest(candidates, s.topK, math.Inf(1))
	}
	if s.topP < 1 {
		candidates = selectLargest(candidates, len(candidates), s.topP*sumWeights(candidates))
	}

	remaining := s.getUniform(position, attempt) * sumWeights(candidates)
	for _, candidate := range candidates {
		remaining -= float64(candidate.weight)
		if remaining < 0 {
			return candidate.token, true
		}
	}
	// Rounding has left a remainder.
	return token, true
}

// getUniform returns a number in [0, 1).
func (s *Sampler) getUniform(position, attempt int) float64 {
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], s.seed)
	binary.LittleEndian.PutUint32(key[8:], uint32(position))
	binary.LittleEndian.PutUint32(key[12:], uint32(attempt))
	hash := sha256.Sum256(key[:])
	return float64(binary.LittleEndian.Uint64(hash[:])>>11) / (1 << 53)
}

func sumWeights(candidates []candidate) float64 {
	var sum float64
	for _, candidate := range candidates {
		sum += float64(candidate.weight)
	}
	return sum
}

// selectLargest returns the largest candidates, at least one, until they reach
// maxCount or targetWeight. It is a heapsort that stops early.
func selectLargest(candidates []candidate, maxCount int, targetWeight float64) []candidate {
	for index := len(candidates)/2 - 1; index >= 0; index-- {
		siftDown(candidates, index)
	}
	var weight float64
	for end := len(candidates) - 1; ; end-- {
		candidates[0], candidates[end] = candidates[end], candidates[0]
		weight += float64(candidates[end].weight)
		if weight >= targetWeight || len(candidates)-end == maxCount {
			return candidates[end:]
		}
		siftDown(candidates[:end], 0)
	}
}

func siftDown(heap []candidate, parent int) {
	for child := 2*parent + 1; child < len(heap); child = 2*parent + 1 {
		if child+1 < len(heap) && heap[child+1].weight > heap[child].weight {
			child++
		}
		if heap[parent].weight >= heap[child].weight {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
		parent = child
	}
}
