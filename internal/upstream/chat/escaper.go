package chat

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/engine"
)

// separatorLength is the number of equal control tokens in a separator. No template repeats one so often.
const separatorLength = 3

// TagPattern matches the forms in which models spell control tokens and other markup.
var TagPattern = regexp.MustCompile(`<[^<>\s]+>|\[[A-Z_/]+\]`)

// escaper keeps a client's text from becoming control tokens, which the servers look for in the whole rendered prompt.
// It splits each such text with a separator, and removes that from the server's tokens. The separator
// consists of control tokens, so it cannot merge with its neighbours. A nil escaper changes nothing.
type escaper struct {
	// pattern matches the template's control tokens, and the usual form of those that it does not use.
	pattern *regexp.Regexp
	// Every match of pattern starts with one of prefixes, which are much faster to find.
	prefixes        []string
	separator       string
	separatorTokens []uint32
}

func newEscaper(controlTexts []string, firstToken uint32) *escaper {
	alternatives := []string{`<[|｜][^<>\s]+>`}
	for _, text := range controlTexts {
		alternatives = append(alternatives, regexp.QuoteMeta(text))
	}
	return &escaper{
		pattern: regexp.MustCompile(strings.Join(alternatives, "|")), prefixes: append([]string{"<|", "<｜"}, controlTexts...),
		separator: strings.Repeat(controlTexts[0], separatorLength), separatorTokens: slices.Repeat([]uint32{firstToken}, separatorLength),
	}
}

// probeControlTokens returns nil if the template has no control tokens, or if the server keeps them out of a message itself.
func (r *Renderer) probeControlTokens(ctx context.Context) (*escaper, error) {
	user, assistant := PlaceholderMessage, engine.Message{Role: engine.RoleAssistant, Text: "."}
	var prompts string
	for _, messages := range [][]engine.Message{{user, assistant, user}, {{Role: engine.RoleSystem, Text: "."}, user}} {
		prompt, err := r.RenderProbe(ctx, nil, messages...)
		if err != nil {
			return nil, err
		}
		prompts += prompt
	}
	var texts []string
	var controlTokens []uint32
	for _, tag := range slices.Compact(slices.Sorted(slices.Values(TagPattern.FindAllString(prompts, -1)))) {
		tokens, err := r.TokenizeText(ctx, tag, false)
		if err != nil {
			return nil, err
		}
		text, err := r.tokenizer.DecodeTokens(ctx, r.model, tokens, true)
		if err != nil {
			return nil, err
		}
		if len(tokens) == 1 && text == "" {
			texts, controlTokens = append(texts, tag), append(controlTokens, tokens[0])
		}
	}
	if len(texts) == 0 {
		return nil, nil
	}
	result := newEscaper(texts, controlTokens[0])
	user.Text = result.escapeText(texts[0])
	tokens, err := r.tokenizer.TokenizeChat(ctx, NewRequest(r.model, engine.Parameters{}, nil, user))
	if count := len(tokens); err != nil || len(result.removeSeparators(tokens)) == count {
		return nil, err
	}
	return result, nil
}

func (e *escaper) escapeText(text string) string {
	if e == nil || !slices.ContainsFunc(e.prefixes, func(prefix string) bool { return strings.Contains(text, prefix) }) {
		return text
	}
	return e.pattern.ReplaceAllStringFunc(text, func(match string) string {
		_, size := utf8.DecodeRuneInString(match)
		return match[:size] + e.separator + match[size:]
	})
}

// escapeJSON also finds a control token that is spelled with escape sequences, which the server decodes for the template.
func (e *escaper) escapeJSON(text string) string {
	decoded := jsontext.Value(text)
	if strings.Contains(text, `\`) && decoded.Format(JSONOptions...) == nil {
		if escaped := e.escapeText(string(decoded)); escaped != string(decoded) {
			return escaped
		}
	}
	return e.escapeText(text)
}

// escapeInput returns copies of the messages and parameters of input.
func (e *escaper) escapeInput(input engine.Input) ([]engine.Message, engine.Parameters) {
	messages, parameters := slices.Clone(input.Messages), input.Parameters
	for index := range messages {
		message := &messages[index]
		message.Name, message.ToolCallID = e.escapeText(message.Name), e.escapeText(message.ToolCallID)
		texts := splitText(*message)
		message.Text, message.Reasoning, message.Images = e.escapeText(texts[0]), e.escapeText(message.Reasoning), slices.Clone(message.Images)
		for index, text := range texts[1:] {
			message.Images[index].Offset, message.Text = len(message.Text), message.Text+e.escapeText(text)
		}
		message.ToolCalls = slices.Clone(message.ToolCalls)
		for index, call := range message.ToolCalls {
			message.ToolCalls[index] = engine.ToolCall{ID: e.escapeText(call.ID), Name: e.escapeText(call.Name), Arguments: e.escapeJSON(call.Arguments)}
		}
	}
	parameters.Tools = slices.Clone(parameters.Tools)
	for index := range parameters.Tools {
		tool := &parameters.Tools[index]
		tool.Name, tool.Description = e.escapeText(tool.Name), e.escapeText(tool.Description)
		if len(tool.Parameters) > 0 {
			tool.Parameters = []byte(e.escapeJSON(string(tool.Parameters)))
		}
	}
	parameters.Schema = []byte(e.escapeJSON(string(parameters.Schema)))
	return messages, parameters
}

// removeSeparators overwrites tokens.
func (e *escaper) removeSeparators(tokens []uint32) []uint32 {
	if e == nil {
		return tokens
	}
	result := tokens[:0]
	for len(tokens) > 0 {
		if len(tokens) >= separatorLength && slices.Equal(tokens[:separatorLength], e.separatorTokens) {
			tokens = tokens[separatorLength:]
		} else {
			result, tokens = append(result, tokens[0]), tokens[1:]
		}
	}
	return result
}
