package turn

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/prompt"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// formatTemplate returns a template that writes each call c as callSource does.
func formatTemplate(callSource string) string {
	return `{{ tools|tojson }}{% for m in messages %}{{ m.role }}: {{ m.content }}{% for call in m.tool_calls %}{% set c = call.function %}` +
		callSource + `{% endfor %}<|im_end|>{% endfor %}assistant: `
}

func TestCallInModelsOwnFormatIsParsed(t *testing.T) {
	const bareSource = `{"name": "{{ c.name }}", "parameters": {{ c.arguments|tojson }} }`
	const bareCall, taggedEnd = `{"name": "find", "parameters": {"q": "a"}}`, "\n</tool_call>"
	called := answer{Calls: []string{"find", `{"q": "a"}`}, Finish: engine.FinishToolCalls}
	for _, test := range []struct {
		callSource, script string
		parameters         engine.Parameters
		// expected is empty if the answer is script.
		expected answer
	}{
		{callSource: bareSource, script: bareCall + taggedEnd, expected: called},
		{callSource: bareSource, script: "<tool_call>\n" + `{"name": "find", "arguments": {"q": "a"}}` + taggedEnd, expected: called},
		{callSource: `<function={{ c.name }}>{{ c.arguments|tojson }}`, script: `<function=find>{"q": "a"}}` + taggedEnd, expected: called},
		{callSource: `<|im_start|>{{ c.name }}{{ c.arguments|tojson }}`, script: "<|im_start|>\n" + `{"name": "find", "arguments": {"q": "a"}}` + taggedEnd, expected: called},
		{callSource: bareSource, script: `{"name": "find"}`},
		{callSource: bareSource, script: `{"name": "fi`},
		{callSource: bareSource, script: `{"name": "other", "parameters": {}}`},
		{callSource: bareSource, script: "Write " + bareCall},
		{callSource: bareSource, script: bareCall, parameters: engine.Parameters{ToolChoice: engine.ToolChoiceNone}},
		{callSource: bareSource, script: bareCall, parameters: engine.Parameters{AllowedTools: []string{"stop"}}},
		{callSource: `<tool_call>` + bareSource, script: bareCall},
	} {
		source := formatTemplate(test.callSource)
		subject := NewFactory(tokens, source).WithForeignCall(prompt.NewRenderer(tokens, source, math.MaxInt).FindForeignCall())
		if test.parameters.Tools = tools; test.expected.Calls == nil {
			test.expected = answer{Text: test.script, Finish: engine.FinishStop}
		}
		actual := joinEvents(t, generateWithFactory(t, subject, test.parameters, nil, followScript(test.script, 100)))
		if !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("with %s, %q became %#v, expected %#v", test.callSource, test.script, actual, test.expected)
		}
	}
}

func TestArgumentsInModelsOwnFormatFollowTheirSchema(t *testing.T) {
	subject := factory.WithForeignCall(vocabulary.ForeignCall{BeforeName: "[", BeforeArguments: "("})
	turn, err := subject.NewTurn(t.Context(), engine.Parameters{Tools: tools}, 0, 0, nil, tokens.Tokenize("[fin"))
	if err != nil {
		t.Fatal(err)
	}
	for text, expected := range map[string]bool{`d({"q"`: true, `d({}`: false, `d(q=`: false, `e(q=`: true} {
		if turn.constraint.AllowsText(text) != expected {
			t.Errorf("AllowsText(%q) is not %t", text, expected)
		}
	}
}

func TestReasoningThatTheTemplateDoesNotMentionIsParsed(t *testing.T) {
	const script = "<think>a</think>b"
	// tokenize writes the header of an answer for each "|".
	tokenize := func(text string) (result []uint32) {
		for index, part := range strings.Split(text, "|") {
			if index > 0 {
				result = append(result, uint32(slices.IndexFunc(tokens.Tokens, func(token vocabulary.Token) bool { return token.IsControl })))
			}
			result = append(result, tokens.Tokenize(part)...)
		}
		return result
	}
	subject := NewFactory(tokens, formatTemplate(""))
	for _, test := range []struct {
		factory      *Factory
		prompt       string
		hasReasoning bool
	}{
		{subject, "Hi|assistant\n", true},
		{subject, "Hi|assistant\n" + script + "Thanks|assistant\n", true},
		{subject, "Start with <think>.|assistant\n", false},
		{subject, "A plain prompt", false},
		{subject.WithoutReasoning(), "Hi|assistant\n", false},
	} {
		actual := joinEvents(t, generateWithFactory(t, test.factory, engine.Parameters{}, tokenize(test.prompt), followScript(script, 1)))
		if test.hasReasoning && (actual.Reasoning != "a" || actual.Text != "b") || !test.hasReasoning && actual.Text != script {
			t.Errorf("after %q the answer is %#v, expected reasoning to be %t", test.prompt, actual, test.hasReasoning)
		}
	}
}

func TestForeignCallAfterTextIsParsed(t *testing.T) {
	subject := factory.WithForeignCall(vocabulary.ForeignCall{BeforeName: "<function=", BeforeArguments: ">"})
	actual := joinEvents(t, generateWithFactory(t, subject, engine.Parameters{Tools: tools}, nil, followScript("So:<function=stop>{}}\n</tool_call>", 100)))
	var violations []string
	if actual.Calls == nil {
		violations = append(violations, "the call arrives as the text "+actual.Text)
	}
	knownissue.Issue{Violation: `^the call arrives as the text So:<function=stop>`}.CheckViolations(t, violations...)
}
