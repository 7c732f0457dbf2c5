package llama

import (
	"encoding/json"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/llama/tuning"
)

// referenceCase is an element of what tools/llama/write_reference.py prints.
type referenceCase struct {
	Messages         []engine.Message
	Prompt, Output   []uint32
	LogProbabilities []float64 `json:"log_probabilities"`
}

func getLogProbability(logits []float32, token uint32) float64 {
	var sum float64
	for _, logit := range logits {
		sum += math.Exp(float64(logit - logits[token]))
	}
	return -math.Log(sum)
}

// The reference has 32-bit weights and cache, so the limits allow for quantization.
func TestTrainedModelAgreesWithTransformers(t *testing.T) {
	subject := openEngine(t, llamatest.GetModelPath(t, llamatest.TrainedModel), tuning.Options{SlotCount: 2, ContextTokens: 1024})
	encoded, err := os.ReadFile("testdata/smollm2.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []referenceCase
	if err := json.Unmarshal(encoded, &cases); err != nil {
		t.Fatal(err)
	}
	var tokenCount, agreementCount, errorSum float64
	for _, reference := range cases {
		prompt, err := subject.Render(t.Context(), engine.Input{Messages: reference.Messages})
		if err != nil || !slices.Equal(prompt, reference.Prompt) {
			t.Fatalf("prompt is %v with error %v, expected %v", prompt, err, reference.Prompt)
		}
		subject.context.Cache.ClearSlot(0)
		var logits [][]float32
		position := 0
		decodeTokens := func(tokens []uint32) {
			logits, err = subject.context.Decode([]llamacpp.Chunk{{Position: position, Tokens: tokens, NeedsLogits: true}})
			if err != nil {
				t.Fatal(err)
			}
			position += len(tokens)
		}
		for chunk := range slices.Chunk(prompt, llamacpp.MaxBatchTokens) {
			decodeTokens(chunk)
		}
		for index, token := range reference.Output {
			tokenCount++
			if logits[0][token] == slices.Max(logits[0]) {
				agreementCount++
			}
			errorSum += math.Abs(getLogProbability(logits[0], token) - reference.LogProbabilities[index])
			decodeTokens([]uint32{token})
		}
	}
	t.Logf("the most likely token agrees %g times of %g, and its log probability differs by %.4f on average", agreementCount, tokenCount, errorSum/tokenCount)
	if agreementCount <= 0.9*tokenCount || errorSum > 0.1*tokenCount {
		t.Error("expected agreement above 90% and a difference of at most 0.1")
	}
}
