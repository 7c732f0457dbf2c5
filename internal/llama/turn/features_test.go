package turn

import (
	"encoding/json"
	"errors"
	"math"
	"testing"

	"github.com/caldera-inference/tandem/engine"
)

func TestTokenOptions(t *testing.T) {
	letter := func(text string) uint32 { return tokens.Tokenize(text)[0] }
	// The model writes "ab", and would then rather end than write "c".
	getLogits := func(written string) []float32 {
		logits := followScript("ab", 1)(written)
		logits[letter("c")] = 25
		return logits
	}
	for expected, parameters := range map[string]engine.Parameters{
		"ab":   {MinTokens: 2},
		"abcc": {MinTokens: 4},
		"a":    {StopTokens: []uint32{letter("b")}},
		"ac":   {StopTokens: []uint32{letter("b")}, MinTokens: 2},
		"":     {LogitBias: map[uint32]float64{letter("a"): -100}},
		"1":    {MinTokens: 900, Schema: json.RawMessage(`{"const":1}`)},
	} {
		parameters.Temperature = new(0.0)
		result := joinEvents(t, generateEvents(t, parameters, "</think>", getLogits))
		if result.Text != expected || result.Finish != engine.FinishStop {
			t.Errorf("the answer with %+v is %+v, expected %q", parameters, result, expected)
		}
	}
}

func TestIgnoredEndAndLogprobsBeforeBias(t *testing.T) {
	end := uint32(tokens.EndID)
	parameters := engine.Parameters{IgnoresEOS: true, Logprobs: new(2), LogitBias: map[uint32]float64{end: 100}}
	turn, err := factory.NewTurn(t.Context(), parameters, 0, 0, tokens.Tokenize("</think>"), []uint32{end})
	if err != nil {
		t.Fatal(err)
	}
	logits := make([]float32, len(tokens.Tokens))
	logits['a'], logits['b'] = 2, 3
	event, err := turn.DrawToken(t.Context(), logits)
	if err != nil || event.Token != end || event.Finish != engine.FinishNone || len(event.Logprobs) != 3 {
		t.Fatalf("the event is %+v with error %v, expected the end token without a finish, and 3 logprobs", event, err)
	}
	logSum := math.Log(float64(len(logits)-2) + math.Exp(2) + math.Exp(3))
	for index, expected := range []struct {
		token uint32
		logit float64
	}{{end, 0}, {'b', 3}, {'a', 2}} {
		actual := event.Logprobs[index]
		if actual.Token != expected.token || math.Abs(float64(actual.Value)-expected.logit+logSum) > 1e-5 || string(actual.Bytes) != tokens.Tokens[expected.token].Text {
			t.Errorf("logprob %d is %+v, expected token %d with %v", index, actual, expected.token, expected.logit-logSum)
		}
	}
}

func TestOptionsRefuseUnknownTokens(t *testing.T) {
	unknown := uint32(len(tokens.Tokens))
	for _, parameters := range []engine.Parameters{{StopTokens: []uint32{unknown}}, {LogitBias: map[uint32]float64{unknown: 1}}} {
		if _, err := factory.NewTurn(t.Context(), parameters, 0, 0, nil, nil); !errors.Is(err, engine.ErrInvalidInput) {
			t.Errorf("the error for %+v is %v, expected invalid input", parameters, err)
		}
	}
}
