package fake_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

func renderText(t *testing.T, input engine.Input) string {
	t.Helper()
	var text []byte
	for _, token := range renderInput(t, input) {
		text = binary.LittleEndian.AppendUint32(text, token)
	}
	return strings.TrimRight(string(text), "\x00")
}

func TestTemplate(t *testing.T) {
	input := engine.Input{
		Model: fake.Model,
		Parameters: engine.Parameters{Tools: []engine.Tool{
			{Name: "add", Description: "a<b", Parameters: []byte(`{"type": "object", "maxProperties": 1.0}`), Strict: true},
			{Name: "ping"},
		}},
		Messages: []engine.Message{
			{Role: engine.RoleSystem, Text: "Be <|brief"},
			{Role: engine.RoleUser, Name: "ann"},
			{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{{ID: "c1", Name: "add", Arguments: `{"a":1}`}}},
			{Role: engine.RoleTool, Name: "add", ToolCallID: "c1", Text: "<|2\n"},
		},
	}
	const tools = `
<|tools|>
[{"type":"function","name":"add","description":"a<b","parameters":{"maxProperties":1.0,"type":"object"},"strict":true},` +
		`{"type":"function","name":"ping","parameters":null,"strict":false}]`
	const messages = `
<|system|>
Be <||brief
<|name|>
ann
<|user|>

<|tool_call|>
{"arguments":"{\"a\":1}","id":"c1","name":"add"}
<|tool_result|>
{"id":"c1","output":"<||2\n"}
<|assistant|>
`
	if difference := cmp.Diff(tools+messages, renderText(t, input)); difference != "" {
		t.Error(difference)
	}
	input.Parameters.ToolChoice = engine.ToolChoiceNone
	if difference := cmp.Diff(messages, renderText(t, input)); difference != "" {
		t.Error(difference)
	}
}

func TestTemplateSplicesGeneratedTokens(t *testing.T) {
	renderMessages := func(messages ...engine.Message) []uint32 {
		return renderInput(t, engine.Input{Model: fake.Model, Messages: messages})
	}
	answer := engine.Message{Role: engine.RoleAssistant, Text: "unused", Tokens: []uint32{7, 8, 9}}
	for size := range 4 {
		question := engine.Message{Role: engine.RoleUser, Text: strings.Repeat("x", size)}
		expected := slices.Concat(renderMessages(question), answer.Tokens, renderMessages(question))
		if actual := renderMessages(question, answer, question); !slices.Equal(actual, expected) {
			t.Errorf("text of %d bytes: tokens are %x, expected %x", size, actual, expected)
		}
	}
}

func BenchmarkRender100000Tokens(b *testing.B) {
	for _, role := range []engine.Role{engine.RoleUser, engine.RoleTool} {
		b.Run(string(role), func(b *testing.B) {
			message := engine.Message{Role: role, Text: strings.Repeat("a line of forty bytes, as in a program.\n", 100)}
			input := engine.Input{Model: fake.Model, Messages: slices.Repeat([]engine.Message{message}, 100)}
			for b.Loop() {
				renderInput(b, input)
			}
		})
	}
}
