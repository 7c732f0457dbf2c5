package prompt

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

var (
	// reasoningTagPattern matches markup such as [THINK], <seed:think> and <|channel|>.
	reasoningTagPattern = regexp.MustCompile(`<[\w|/:]*(?i:think|thought|channel)[\w|]*>|\[/?THINK\]`)
	toolVariablePattern = regexp.MustCompile(`\b(tools|tool_calls)\b`)
)

// ForeignFormats describes the output that a model was trained to write, and that package output cannot parse.
type ForeignFormats struct {
	// AnswerMarkup, unless empty, is a part of the markup for reasoning or before an answer.
	AnswerMarkup string
	// HasToolCalls reports that the template has tools, whose calls do not start with vocabulary.CallStart.
	HasToolCalls bool
}

// FindForeignFormats examines the template, whose Jinja source is source.
func (r *Renderer) FindForeignFormats(source string) (formats ForeignFormats) {
	if r.templateError != nil {
		return formats
	}
	if !r.hasReasoning {
		formats.AnswerMarkup = reasoningTagPattern.FindString(source)
	}
	if formats.AnswerMarkup == "" {
		formats.AnswerMarkup = r.findAnswerHeader()
	}
	formats.HasToolCalls = toolVariablePattern.MatchString(source) && !strings.Contains(source, vocabulary.CallStart)
	return formats
}

// findAnswerHeader returns the visible text that the model must write before an answer, other than its reasoning.
func (r *Renderer) findAnswerHeader() string {
	question, answer := message{Role: engine.RoleUser, Text: "probe question"}, message{Role: engine.RoleAssistant, Text: "probe answer"}
	// After an error the text is empty.
	prompt, _ := r.template.renderMessages([]message{question}, engine.Parameters{}, time.Time{})
	conversation, _ := r.template.renderMessages([]message{question, answer, question}, engine.Parameters{}, time.Time{})
	output, hasPrompt := strings.CutPrefix(conversation, prompt)
	header, _, hasAnswer := strings.Cut(output, answer.Text)
	if !hasPrompt || !hasAnswer {
		return ""
	}
	return strings.TrimSpace(strings.NewReplacer(vocabulary.ReasoningStart, "", vocabulary.ReasoningEnd, "").Replace(header))
}

// FindForeignCall reads from the template how the model starts a call, unless it does so with vocabulary.CallStart.
func (r *Renderer) FindForeignCall() vocabulary.ForeignCall {
	if r.templateError != nil {
		return vocabulary.ForeignCall{}
	}
	const name, argument = "probe_tool", "probe_argument"
	renderAnswer := func(answer message) string {
		answer.Role = engine.RoleAssistant
		// After an error the text is empty.
		text, _ := r.template.renderMessages([]message{{Role: engine.RoleUser, Text: "probe question"}, answer},
			engine.Parameters{Tools: []engine.Tool{{Name: name, Parameters: []byte(`{"type":"object","properties":{}}`)}}}, time.Time{})
		return unescaper.Replace(text)
	}
	header, _, hasAnswer := strings.Cut(renderAnswer(message{Text: "probe answer"}), "probe answer")
	call := renderAnswer(message{ToolCalls: []engine.ToolCall{{ID: "probecall", Name: name, Arguments: `{"` + argument + `": 1}`}}})
	call, hasHeader := strings.CutPrefix(call, strings.TrimRight(header, " \n"))
	beforeName, afterName, hasName := strings.Cut(strings.TrimLeft(call, " \n"), name)
	beforeArguments, _, hasArgument := strings.Cut(afterName, argument)
	if !hasAnswer || !hasHeader || !hasName || !hasArgument || strings.Contains(beforeName, vocabulary.CallStart) {
		return vocabulary.ForeignCall{}
	}
	for id, token := range r.tokenizer.vocabulary.Tokens {
		if token.IsControl && !token.IsEnd && token.Text != "" && strings.HasPrefix(beforeName, token.Text) {
			return vocabulary.ForeignCall{ControlToken: new(uint32(id))}
		}
	}
	beforeArguments, _, _ = strings.Cut(beforeArguments, "{")
	return vocabulary.ForeignCall{BeforeName: beforeName, BeforeArguments: beforeArguments}
}

// CheckInput returns an engine.ErrInvalidInput if a foreign format could reach the client as the text of the answer.
func (f ForeignFormats) CheckInput(input engine.Input) error {
	switch parameters := input.Parameters; {
	case len(input.Messages) == 0:
		return nil
	case f.AnswerMarkup != "":
		return fmt.Errorf("%w: this model's chat template marks reasoning or answers with %q, which Tandem cannot parse with llama.cpp; use /v1/completions, or serve the model with vLLM or SGLang behind --upstream",
			engine.ErrInvalidInput, f.AnswerMarkup)
	case f.HasToolCalls && len(parameters.Tools) > 0 && parameters.ToolChoice != engine.ToolChoiceNone && parameters.ToolChoice != engine.ToolChoiceRequired:
		return fmt.Errorf("%w: this model's chat template has another format for tool calls than %s, which Tandem cannot parse with llama.cpp; require a call with tool_choice, or serve the model with vLLM or SGLang behind --upstream",
			engine.ErrInvalidInput, vocabulary.CallStart)
	default:
		return nil
	}
}
