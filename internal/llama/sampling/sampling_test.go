package sampling

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
)

func TestDrawsFollowTheDistribution(t *testing.T) {
	var logits []float32
	for _, probability := range []float64{0.1, 0.4, 0.2, 0.3} {
		logits = append(logits, float32(math.Log(probability)))
	}
	for name, test := range map[string]struct {
		parameters engine.Parameters
		expected   []float64
	}{
		"default":     {engine.Parameters{}, []float64{0.1, 0.4, 0.2, 0.3}},
		"greedy":      {engine.Parameters{Temperature: new(0.0)}, []float64{0, 1, 0, 0}},
		"temperature": {engine.Parameters{Temperature: new(0.5)}, []float64{1. / 30, 16. / 30, 4. / 30, 9. / 30}},
		"top-k":       {engine.Parameters{TopK: 2}, []float64{0, 4. / 7, 0, 3. / 7}},
		"top-p":       {engine.Parameters{TopP: new(0.8)}, []float64{0, 4. / 9, 2. / 9, 3. / 9}},
		"top-p of 0":  {engine.Parameters{TopP: new(0.0)}, []float64{0, 1, 0, 0}},
		"min-p":       {engine.Parameters{MinP: 0.6}, []float64{0, 4. / 7, 0, 3. / 7}},
	} {
		sampler, err := New(test.parameters, 1, nil)
		if err != nil {
			t.Fatal(err)
		}
		const drawCount = 20_000
		actual := make([]float64, len(logits))
		for position := range drawCount {
			token, _ := sampler.DrawToken(logits, position, 0)
			actual[token] += 1. / drawCount
		}
		if !slices.EqualFunc(actual, test.expected, func(a, b float64) bool { return math.Abs(a-b) < 0.015 && (a == 0) == (b == 0) }) {
			t.Errorf("%s: frequencies are %.3f, expected %.3f", name, actual, test.expected)
		}
	}
}

func TestPenalties(t *testing.T) {
	sampler, err := New(engine.Parameters{RepetitionPenalty: new(2.0), FrequencyPenalty: 0.25, PresencePenalty: 1}, 0, []uint32{0, 1})
	if err != nil {
		t.Fatal(err)
	}
	sampler.AddOutput(2)
	sampler.AddOutput(2)
	logits := []float32{4, -4, 4, 4}
	sampler.ApplyPenalties(logits)
	if expected := []float32{2, -8, 0.5, 4}; !slices.Equal(logits, expected) {
		t.Errorf("logits are %v, expected %v", logits, expected)
	}
}

func TestParameterOutOfRangeIsNamed(t *testing.T) {
	_, err := New(engine.Parameters{RepetitionPenalty: new(0.0)}, 0, nil)
	if err == nil || !strings.Contains(err.Error(), "repetition_penalty is 0") {
		t.Errorf("error is %v", err)
	}
}

func BenchmarkDrawToken(b *testing.B) {
	logits := make([]float32, 49152)
	for index := range logits {
		logits[index] = float32(4 * rand.NormFloat64())
	}
	for name, parameters := range map[string]engine.Parameters{"default": {}, "top-p": {TopP: new(0.95)}, "min-p": {MinP: 0.05}} {
		b.Run(name, func(b *testing.B) {
			sampler, _ := New(parameters, 1, nil)
			for position := 0; b.Loop(); position++ {
				sampler.DrawToken(logits, position, 0)
			}
		})
	}
}
