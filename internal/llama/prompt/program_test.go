package prompt

import (
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
)

// The expected prompts are those of Jinja2 with transformers' settings.
func TestTemplatesRenderAsInJinja2(t *testing.T) {
	const text = "{{ messages[0].content }}"
	input := engine.Input{Messages: []engine.Message{
		{Role: engine.RoleUser, Text: "Hi"},
		{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{{Name: "f", Arguments: `{"z":[1.0,1e6,1e-7,12345678901234567890],"a":{},"b":"&\n"}`}}},
	}}
	for source, expected := range map[string]string{
		"{% if true %}Effort: " + text + "{%- endif %}":                            "Effort: Hi",
		"{% if true %}" + text + "\n{{ 'b' }}{% endif %}\n":                        "Hi\nb",
		"  {# it's #}\n  {%+ if true +%}\n" + text + " {% endif -%} \n {{ '}}' }}": "  \nHi }}",
		"{% raw %}\n{{ a }} {\"b\": {% c}}{% endraw %}\n" + text:                   "\n{{ a }} {\"b\": {% c}}Hi",
		"{% for part in messages[0].content %}{{ part.text }}{% endfor %}":         "Hi",
	} {
		if actual := tokens.Decode(renderInput(t, source, engine.Input{Messages: input.Messages[:1]})); actual != expected {
			t.Errorf("%q renders %q, expected %q", source, actual, expected)
		}
	}
	for filter, expected := range map[string]string{
		"tojson":             `{"z": [1.0, 1000000.0, 1e-07, 12345678901234567890], "a": {}, "b": "&\n"}`,
		"tojson(indent=' ')": "{\n \"z\": [\n  1.0,",
		"tojson(indent=1)":   "{\n \"z\": [\n  1.0,\n  1000000.0,\n  1e-07,\n  12345678901234567890\n ],\n \"a\": {},\n \"b\": \"&\\n\"\n}",
	} {
		compiled, err := compileProgram("{{ messages[1].tool_calls[0].function.arguments|" + filter + " }}")
		if err != nil {
			t.Fatal(err)
		}
		current := template{program: compiled, tokenizer: newTokenizer(tokens)}
		if !current.rendersText([]message{message(input.Messages[0]), message(input.Messages[1])}, engine.Parameters{}, expected) {
			t.Errorf("%s does not render %s", filter, expected)
		}
	}
}

func TestTemplateThatCannotRenderIsRefused(t *testing.T) {
	input := engine.Input{Messages: []engine.Message{{Role: engine.RoleUser, Text: "recurse"}}}
	for source, expected := range map[string]string{
		"{% for m in messages %}{{ m.text }}{% endfor %}":                                                "omits a user's text",
		"{% macro f(x) %}{{ f(x) if x == 'recurse' else x }}{% endmacro %}{{ f(messages[-1].content) }}": "nested over",
	} {
		if _, err := NewRenderer(tokens, source, 10_000).Render(input); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives the error %v, expected %q", source, err, expected)
		}
	}
}

func TestTemplateMayChangeOrSkipText(t *testing.T) {
	input := engine.Input{Messages: []engine.Message{{Role: engine.RoleSystem, Text: "rules"}, {Role: engine.RoleUser, Text: "a b"}}}
	for source, expected := range map[string]string{
		"{% for m in messages %}{{ m.content | capitalize }};{% endfor %}":                  "Rules;A b;",
		"{% for m in messages %}{{ m.content | replace(' ', '_') }};{% endfor %}":           "rules;a_b;",
		"{{ messages[0].content if messages[1] }};{{ messages[1].content if messages[1] }}": "rules;a b",
	} {
		if actual := tokens.Decode(renderInput(t, source, input)); actual != expected {
			t.Errorf("%q renders %q, expected %q", source, actual, expected)
		}
	}
}
