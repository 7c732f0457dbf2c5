package prompt

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

func TestForeignFormatsAreRefused(t *testing.T) {
	tools := []engine.Tool{{Name: "f"}}
	for _, test := range []struct {
		// markup occurs in the template, and header precedes each answer.
		markup, header string
		parameters     engine.Parameters
		expected       string
	}{
		{parameters: engine.Parameters{Tools: tools}},
		{markup: "tools <tool_call><function=f> Think before each call.", header: "<think></think>\n", parameters: engine.Parameters{Tools: tools}},
		{markup: "tools [TOOL_CALLS]"},
		{markup: "tools [TOOL_CALLS]", parameters: engine.Parameters{Tools: tools, ToolChoice: engine.ToolChoiceNone}},
		{markup: "tools [TOOL_CALLS]", parameters: engine.Parameters{Tools: tools, ToolChoice: engine.ToolChoiceRequired}},
		{markup: "tools [TOOL_CALLS]", parameters: engine.Parameters{Tools: tools}, expected: "another format for tool calls"},
		{markup: "[THINK]", expected: "[THINK]"},
		{markup: "<seed:think>", expected: "<seed:think>"},
		{markup: "<|channel|>", expected: "<|channel|>"},
		{header: "to=user\n", expected: `"to=user"`},
	} {
		source := "{# " + test.markup + " #}{% for m in messages %}{{ m.role }}: {% if m.role == 'assistant' %}" + test.header + "{% endif %}{{ m.content }};{% endfor %}assistant: "
		formats := NewRenderer(llamatest.NewVocabulary(), source, math.MaxInt).FindForeignFormats(source)
		err := formats.CheckInput(engine.Input{Messages: []engine.Message{{Role: engine.RoleUser}}, Parameters: test.parameters})
		if errors.Is(err, engine.ErrInvalidInput) != (test.expected != "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+v: got %v", test, err)
		}
		if err := formats.CheckInput(engine.Input{Text: "a", IsRaw: true}); err != nil {
			t.Errorf("%+v: a text completion gets %v", test, err)
		}
	}
}
