package turn

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

var (
	// Some tokens span the borders of characters and sections.
	tokens  = llamatest.NewVocabulary("\xa9\xe6\xbc", "\": {\"", "}}\n</", ".\n<tool", "k>\n\n{")
	factory = NewFactory(tokens, "</think>")
	tools   = []engine.Tool{
		{Name: "find", Parameters: json.RawMessage(`{"properties":{"q":{"type":"string","maxLength":9}},"required":["q"]}`)},
		{Name: "stop"},
	}
)

type answer struct {
	Reasoning, Text string
	// Calls alternates names and arguments.
	Calls  []string
	Finish engine.Finish
}

func joinEvents(t *testing.T, events []*engine.Event) answer {
	var result answer
	for _, event := range events {
		result.Text += string(event.Text)
		result.Finish = event.Finish
		for _, delta := range event.Deltas {
			switch delta.Kind {
			case engine.DeltaReasoning:
				result.Reasoning += string(delta.Text)
			case engine.DeltaToolName:
				result.Calls = append(result.Calls, string(delta.Text), "")
			case engine.DeltaToolArguments:
				result.Calls[len(result.Calls)-1] += string(delta.Text)
			}
		}
		if !utf8.ValidString(result.Text) || !utf8.ValidString(result.Reasoning) || !utf8.ValidString(strings.Join(result.Calls, "")) {
			t.Fatalf("event %+v has invalid UTF-8", event)
		}
	}
	return result
}

// generateEvents runs a turn on getLogits. It checks each event against a new turn
// that has been given only the earlier tokens.
func generateEvents(t *testing.T, parameters engine.Parameters, prompt string, getLogits func(written string) []float32) []*engine.Event {
	return generateWithFactory(t, factory, parameters, tokens.Tokenize(prompt), getLogits)
}

func generateWithFactory(t *testing.T, factory *Factory, parameters engine.Parameters, prompt []uint32, getLogits func(written string) []float32) []*engine.Event {
	var generated []uint32
	newTurn := func() *Turn {
		turn, err := factory.NewTurn(t.Context(), parameters, 7, 0, prompt, generated)
		if err != nil {
			t.Fatal(err)
		}
		return turn
	}
	var events []*engine.Event
	for turn := newTurn(); !turn.IsFinished(); {
		written := tokens.Decode(generated)
		expected, err := turn.DrawToken(t.Context(), getLogits(written))
		if err != nil || len(generated) > 1000 {
			t.Fatalf("error %v after %q", err, written)
		}
		actual, _ := newTurn().DrawToken(t.Context(), getLogits(written))
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("resumed after %q with %+v, expected %+v", written, actual, expected)
		}
		generated = append(generated, expected.Token)
		events = append(events, expected)
	}
	return events
}

// followScript returns a model that writes script in tokens of at most maxTokenSize bytes.
func followScript(script string, maxTokenSize int) func(string) []float32 {
	return func(written string) []float32 {
		logits := make([]float32, len(tokens.Tokens))
		logits[tokens.EndID] = 50
		for id, token := range tokens.Tokens {
			if len(token.Text) <= maxTokenSize && strings.HasPrefix(script, written+token.Text) {
				logits[id] = float32(100 * len(token.Text))
			}
		}
		return logits
	}
}

func TestOutputIsParsedAndResumesAtEveryToken(t *testing.T) {
	const findCall = "<tool_call>\n{\"name\": \"find\", \"arguments\": {\"q\": \"é漢\\\"}\"}}\n</tool_call>"
	const stopCall = "<tool_call>\n{\"name\": \"stop\", \"arguments\": {}}\n</tool_call>"
	for _, test := range []struct {
		parameters     engine.Parameters
		prompt, script string
		expected       answer
	}{
		{script: "é漢字 🙂\xff <think>\xe6", expected: answer{Text: "é漢字 🙂\ufffd <think>\ufffd"}},
		{script: "<thin", expected: answer{Text: "<thin"}},
		{script: "<think>\na\n<b\n</think>\n\nc\n", expected: answer{Reasoning: "a\n<b", Text: "c\n"}},
		{prompt: "</think>\n\n", script: "<think>", expected: answer{Text: "<think>"}},
		{
			parameters: engine.Parameters{Schema: tools[0].Parameters}, prompt: "<think>\n",
			script: "a</think>\n\n{\"q\":\"b\"}", expected: answer{Reasoning: "a", Text: `{"q":"b"}`},
		},
		{
			parameters: engine.Parameters{Tools: tools}, script: "<think>a</think>b <tool.\n" + findCall + "\n" + stopCall + "\n",
			expected: answer{Reasoning: "a", Text: "b <tool.", Calls: []string{"find", `{"q": "é漢\"}"}`, "stop", "{}"}},
		},
		{parameters: engine.Parameters{Tools: tools}, script: "a\n<tool_", expected: answer{Text: "a\n<tool_"}},
		{parameters: engine.Parameters{Tools: tools, ToolChoice: engine.ToolChoiceNone}, script: stopCall, expected: answer{Text: stopCall}},
		{parameters: engine.Parameters{Tools: tools, SingleToolCall: true}, script: stopCall + "\n" + findCall, expected: answer{Calls: []string{"stop", "{}"}}},
	} {
		test.expected.Finish = engine.FinishStop
		if len(test.expected.Calls) > 0 {
			test.expected.Finish = engine.FinishToolCalls
		}
		for _, maxTokenSize := range []int{1, 100} {
			actual := joinEvents(t, generateEvents(t, test.parameters, test.prompt, followScript(test.script, maxTokenSize)))
			if !reflect.DeepEqual(actual, test.expected) {
				t.Errorf("%q became %#v, expected %#v", test.script, actual, test.expected)
			}
		}
	}
}

func TestForcedCallIsValidForRandomLogits(t *testing.T) {
	parameters := engine.Parameters{
		Tools: tools, ToolChoice: engine.ToolChoiceRequired, AllowedTools: []string{"find"}, SingleToolCall: true,
		TopP: new(0.9), TopK: 50, RepetitionPenalty: new(1.3), FrequencyPenalty: 0.5, PresencePenalty: 0.5,
	}
	for seed := range uint64(10) {
		actual := joinEvents(t, generateEvents(t, parameters, "</think>", func(written string) []float32 {
			random := rand.New(rand.NewPCG(seed, uint64(len(written))))
			logits := make([]float32, len(tokens.Tokens))
			for id := range logits {
				logits[id] = float32(random.NormFloat64())
			}
			return logits
		}))
		var arguments struct{ Q *string }
		if len(actual.Calls) != 2 || actual.Calls[0] != "find" || json.Unmarshal([]byte(actual.Calls[1]), &arguments) != nil || arguments.Q == nil || actual.Text != "" {
			t.Errorf("seed %d gave %#v", seed, actual)
		}
	}
}

func TestCharacterSpansTurns(t *testing.T) {
	const character = "😀"
	for size := range len(character) {
		turn, err := factory.NewTurn(t.Context(), engine.Parameters{}, 0, 0, tokens.Tokenize("é"+character[:size]), nil)
		if err != nil {
			t.Fatal(err)
		}
		var events []*engine.Event
		for _, token := range tokens.Tokenize(character[size:]) {
			event, _ := turn.addToken(token)
			events = append(events, event)
		}
		if text := joinEvents(t, events).Text; text != character {
			t.Errorf("the text is %q after a prompt with %d bytes of %q", text, size, character)
		}
	}
}

func TestTokenLimitReleasesWithheldText(t *testing.T) {
	for _, test := range []struct {
		parameters engine.Parameters
		output     string
		expected   answer
	}{
		{engine.Parameters{}, "<thi", answer{Text: "<thi"}},
		{engine.Parameters{}, "a\xe6", answer{Text: "a"}},
		{engine.Parameters{Tools: tools}, "a\n", answer{Text: "a\n"}},
		{engine.Parameters{Tools: tools}, "a <", answer{Text: "a <"}},
		{engine.Parameters{Tools: tools}, "a\n<tool_call>\n{\"name\": \"fi", answer{Text: "a"}},
		{engine.Parameters{Tools: tools, ToolChoice: engine.ToolChoiceRequired}, "<tool", answer{}},
		{engine.Parameters{Schema: tools[0].Parameters}, "<think>a\n", answer{Reasoning: "a\n"}},
	} {
		generated := tokens.Tokenize(test.output)
		var events []*engine.Event
		for index, token := range generated { // Each token is the first after a failover.
			turn, err := factory.NewTurn(t.Context(), test.parameters, 0, len(generated), tokens.Tokenize("Hi"), generated[:index])
			if err != nil {
				t.Fatal(err)
			}
			event, _ := turn.addToken(token)
			events = append(events, event)
		}
		if actual := joinEvents(t, events); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%q became %#v, expected %#v", test.output, actual, test.expected)
		}
	}
}
