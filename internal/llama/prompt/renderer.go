// Package prompt converts conversations to tokens with a model's own chat template.
package prompt

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

// Renderer is immutable and safe for concurrent use.
type Renderer struct {
	tokenizer        *tokenizer
	maxContextTokens int
	template         template
	// templateError is the reason why the model accepts no messages.
	templateError error
	// These report what the template can render.
	hasTools, hasReasoning, hasSystemRole, hasLaterSystemRole bool
}

// NewRenderer returns a renderer for the Jinja source of a chat template. If the
// source is empty or invalid, it renders only text.
func NewRenderer(tokens *vocabulary.Vocabulary, source string, maxContextTokens int) *Renderer {
	renderer := &Renderer{tokenizer: newTokenizer(tokens), maxContextTokens: maxContextTokens}
	compiled, err := compileProgram(source)
	if source == "" {
		err = errors.New("the GGUF file has none")
	}
	if renderer.template = (template{program: compiled, tokenizer: renderer.tokenizer}); err == nil {
		err = renderer.template.probeContent()
	}
	if err != nil {
		renderer.templateError = fmt.Errorf("this model has no usable chat template (%w); send a prompt instead of messages, or serve an instruction-tuned model", err)
		return renderer
	}
	renderer.hasReasoning = strings.Contains(source, vocabulary.ReasoningEnd)
	renderer.probeTemplate()
	return renderer
}

func (r *Renderer) probeTemplate() {
	system := message{Role: engine.RoleSystem, Text: "2468"}
	user := message{Role: engine.RoleUser, Text: "probe question"}
	r.hasSystemRole = r.template.rendersText([]message{system, user}, engine.Parameters{}, system.Text)
	r.hasLaterSystemRole = r.template.rendersInOrder(engine.LaterSystemRoles...)

	tool := engine.Tool{Name: "probe", Description: "probe description"}
	call := engine.ToolCall{ID: "probecall", Name: tool.Name, Arguments: `{"a": 1}`}
	result := message{Role: engine.RoleTool, ToolCallID: call.ID, Text: "probe result"}
	messages := []message{user, {Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{call}}, result}
	r.hasTools = r.template.rendersText(messages, engine.Parameters{Tools: []engine.Tool{tool}}, tool.Description, formatCall(call.Name, call.Arguments), result.Text)
}

// Render returns the tokens of input. Every error is caused by input.
func (r *Renderer) Render(input engine.Input) ([]uint32, error) {
	return r.RenderWith(input, r.tokenizer.tokenizeEach)
}

// RenderWith is Render with another tokenizer, whose errors it returns unchanged.
func (r *Renderer) RenderWith(input engine.Input, tokenize BatchTokenizer) ([]uint32, error) {
	table := r.tokenizer.vocabulary
	segments := []segment{{token: -1, text: input.Text}}
	switch {
	case len(input.Tokens) > 0:
		if !table.ContainsAll(input.Tokens) {
			return nil, fmt.Errorf("the prompt has the token ID %d, but this model's IDs end at %d", slices.Max(input.Tokens), len(table.Tokens)-1)
		}
		return input.Tokens, nil
	case input.IsRaw:
		segments = r.tokenizer.splitSegments(noncharacterEscaper.Replace(input.Text))
	case len(input.Messages) > 0:
		rendered, err := r.renderConversation(input)
		if err != nil {
			return nil, err
		}
		segments = r.tokenizer.splitSegments(rendered)
		r.reuseGeneratedTokens(segments, input.Messages)
	}
	// Tokenizing takes about a second for each megabyte.
	if minCount := r.tokenizer.getMinTokenCount(segments); minCount > r.maxContextTokens {
		return nil, fmt.Errorf("%w: this model's maximum context length is %d tokens, but the request has at least %d input tokens",
			engine.ErrContextTooLarge, r.maxContextTokens, minCount)
	}
	tokens, err := r.tokenizer.tokenizeSegments(segments, tokenize)
	if err != nil {
		return nil, err
	}
	hasBeginID := len(tokens) > 0 && int(tokens[0]) == table.BeginID
	// A context needs a token to have logits.
	needsBeginID := (table.NeedsBeginID || len(tokens) == 0) && !input.IsContinuation
	if !needsBeginID || hasBeginID {
		return tokens, nil
	}
	if table.BeginID < 0 {
		return nil, errors.New("this model needs a prompt that is not empty")
	}
	return slices.Insert(tokens, 0, uint32(table.BeginID)), nil
}

func (r *Renderer) renderConversation(input engine.Input) (string, error) {
	if r.templateError != nil {
		return "", r.templateError
	}
	messages := make([]message, len(input.Messages))
	for index, source := range input.Messages {
		if r.hasReasoning {
			source = extractReasoning(source)
		}
		source.Text = r.tokenizer.escapeText(source.Text)
		if source.Role == engine.RoleDeveloper { // Logs that release 369a5d5 started have it, and many templates would omit it.
			source.Role = engine.RoleSystem
		}
		messages[index] = message(source)
	}
	parameters := input.Parameters
	parameters.Tools = parameters.ListTemplateTools()
	if !r.hasTools {
		messages = inlineTools(messages, parameters.Tools, r.tokenizer.escapeText)
		parameters.Tools = nil
	}
	if !r.hasLaterSystemRole {
		messages = inlineLaterSystemMessages(messages)
	}
	if !r.hasSystemRole {
		messages = inlineSystemMessage(messages)
	}
	rendered, err := r.template.renderMessages(messages, parameters, input.Date)
	if err != nil {
		return "", fmt.Errorf("the model's chat template rejects the messages: %w", err)
	}
	if r.hasReasoning && parameters.Reasoning == "none" {
		rendered = closeReasoning(rendered)
	}
	return rendered, nil
}

// reuseGeneratedTokens replaces the text of each assistant message with its Tokens,
// if they spell exactly what the template wrote. A model can write other tokens for
// a text than the tokenizer would, and only its own have blocks.
func (r *Renderer) reuseGeneratedTokens(segments []segment, messages []engine.Message) {
	// The last segment is the header of the coming answer. Earlier answers have the same.
	index := len(segments) - 1
	header := segments[index]
	for _, message := range slices.Backward(messages) {
		if message.Role != engine.RoleAssistant {
			continue
		}
		index--
		for index >= 0 && (segments[index].token != header.token || !strings.HasPrefix(segments[index].text, header.text)) {
			index--
		}
		if index < 0 {
			return
		}
		r.replaceAnswer(segments[index:], len(header.text), message.Tokens)
	}
}

// replaceAnswer puts tokens in place of the text that follows headerSize bytes of the
// first segment, if that text equals theirs and ends with a segment.
func (r *Renderer) replaceAnswer(segments []segment, headerSize int, tokens []uint32) {
	table := r.tokenizer.vocabulary
	if len(tokens) == 0 || !table.ContainsAll(tokens) {
		return
	}
	if table.Tokens[tokens[len(tokens)-1]].IsEnd {
		tokens = tokens[:len(tokens)-1]
	}
	rest, isMatch := strings.CutPrefix(table.Decode(tokens), segments[0].text[headerSize:])
	count := 1
	for ; isMatch && rest != "" && count < len(segments); count++ {
		rest, isMatch = strings.CutPrefix(rest, table.GetText(segments[count].token)+segments[count].text)
	}
	if !isMatch || rest != "" {
		return
	}
	segments[0].text = segments[0].text[:headerSize]
	segments[0].generated = tokens
	for index := 1; index < count; index++ {
		segments[index] = segment{token: -1}
	}
}
