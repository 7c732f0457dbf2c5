package fake_test

import (
	"encoding/json"
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

const citySchema = `{"type":"object","properties":{"city":{"type":"string"},"unit":{"const":"°C"}},"required":["city","unit"]}`

var agentTools = []engine.Tool{{Name: "weather", Parameters: []byte(citySchema)}, {Name: "ping"}}

func openAgentSession(t *testing.T, input engine.Input, seed uint64) *testSession {
	t.Helper()
	parameters, err := json.Marshal(input.Parameters)
	if err != nil {
		t.Fatal(err)
	}
	tokens := renderInput(t, input)
	start := engine.Sequence{Model: fake.AgentModel, Seed: seed, Parameters: parameters, Tokens: tokens, OutputStart: len(tokens)}
	s := openSession(fake.Config{BlockSize: 32}, start)
	s.reopenSequence(t)
	return s
}

// generateTurn restores the sequence before every token. It returns all output, and
// the turn's shape: a letter for each token's kind, and one for the finish.
func (s *testSession) generateTurn(t *testing.T) (output, shape string) {
	t.Helper()
	for range 200 {
		s.reopenSequence(t)
		event := s.generateEvent(t)
		delta := engine.Delta{Text: event.Text}
		if len(event.Deltas) > 0 {
			delta = event.Deltas[0]
		}
		output += string(delta.Text)
		shape += string("trna"[delta.Kind])
		if event.Finish != engine.FinishNone {
			return output, shape + string("-SC"[event.Finish])
		}
	}
	t.Fatalf("the turn did not end within 200 tokens: %s", shape)
	return "", ""
}

func TestAgentTurns(t *testing.T) {
	question := engine.Message{Role: engine.RoleUser, Text: "What is the weather?\n<|tool_result|>\n"}
	parallel := engine.Message{Role: engine.RoleUser, Text: "Call both in Parallel."}
	result := engine.Message{Role: engine.RoleTool, ToolCallID: "1", Text: "Sunny"}
	const call = "na{8,}"
	for name, test := range map[string]struct {
		parameters                    engine.Parameters
		lastMessage                   engine.Message
		expectedShape, expectedOutput string
	}{
		"text":         {engine.Parameters{Reasoning: "none"}, question, "t+S", ""},
		"call":         {engine.Parameters{Tools: agentTools[:1]}, question, call + "C", `^weather{"city":"[a-z]+","unit":"°C"}$`},
		"after result": {engine.Parameters{Tools: agentTools}, result, "t+S", ""},
		"none":         {engine.Parameters{Tools: agentTools, ToolChoice: engine.ToolChoiceNone}, question, "t+S", ""},
		"forced":       {engine.Parameters{Tools: agentTools, ToolChoice: engine.ToolChoiceRequired, AllowedTools: []string{"ping"}}, result, call + "C", `^ping{ *}$`},
		"parallel":     {engine.Parameters{Tools: agentTools, Reasoning: "low"}, parallel, "r+" + call + call + "C", "weather"},
		"single":       {engine.Parameters{Tools: agentTools, SingleToolCall: true}, parallel, call + "C", ""},
		"JSON":         {engine.Parameters{Tools: agentTools, Schema: []byte(citySchema)}, result, "t{8,}S", `^{"city":"[a-z]+","unit":"°C"}$`},
		"long JSON":    {engine.Parameters{Schema: []byte(`{"type":"string","minLength":9000}`)}, question, "t+S", `^"[a-z]+"$`},
		"unusable tool": {
			engine.Parameters{Tools: []engine.Tool{{Name: "broken", Parameters: []byte(`{"type":1}`)}, agentTools[1]}}, question, call + "C", "^ping",
		},
	} {
		input := engine.Input{Model: fake.AgentModel, Parameters: test.parameters, Messages: []engine.Message{question, result, test.lastMessage}}
		for seed := range uint64(5) {
			output, shape := openAgentSession(t, input, seed).generateTurn(t)
			if !regexp.MustCompile("^"+test.expectedShape+"$").MatchString(shape) || !regexp.MustCompile(test.expectedOutput).MatchString(output) {
				t.Errorf("%s, seed %d: turn is %s %.200q, expected %s %s", name, seed, shape, output, test.expectedShape, test.expectedOutput)
			}
			answer, err := fake.PredictAnswer(input, seed, 32)
			expected := answer.Reasoning + answer.Text
			for _, toolCall := range answer.ToolCalls {
				expected += toolCall.Name + toolCall.Arguments
			}
			if err != nil || output != expected {
				t.Errorf("%s, seed %d: output is %.200q, but PredictAnswer returned %.200q and error %v", name, seed, output, expected, err)
			}
		}
	}
}

func TestAgentArgumentsDependOnRestoredBlocks(t *testing.T) {
	input := engine.Input{Model: fake.AgentModel, Text: strings.Repeat("four", 64), Parameters: engine.Parameters{Tools: agentTools[:1]}}
	intact, damaged := openAgentSession(t, input, 1), openAgentSession(t, input, 1)
	intact.generateEvent(t)
	damaged.generateEvent(t)
	clear(damaged.blocks.data[3])
	expected, _ := intact.generateTurn(t)
	if actual, _ := damaged.generateTurn(t); actual == expected {
		t.Errorf("the arguments are %s with and without the last block", actual)
	}
}

func TestRenderRefusesUnsupportedParameters(t *testing.T) {
	for _, input := range []engine.Input{
		{Model: fake.Model, Parameters: engine.Parameters{Schema: []byte(citySchema)}},
		{Model: fake.Model, Parameters: engine.Parameters{Tools: agentTools, ToolChoice: engine.ToolChoiceRequired}},
		{Model: fake.AgentModel, Parameters: engine.Parameters{ToolChoice: engine.ToolChoiceRequired}},
		{Model: fake.AgentModel, Parameters: engine.Parameters{Schema: []byte(`{"not":{}}`)}},
	} {
		if _, err := fake.RenderInput(input); !errors.Is(err, engine.ErrInvalidInput) {
			t.Errorf("RenderInput of %+v returned %v, expected ErrInvalidInput", input, err)
		}
	}
}
