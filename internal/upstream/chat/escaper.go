package chat

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/engine"
)

const (
	// separatorLength is the number of equal control tokens in a separator. No template repeats one so often.
	separatorLength = 3
	// maxTagSize exceeds that of every control token.
	maxTagSize = 64
)

// TagPattern matches the forms in which models spell control tokens and other markup.
var TagPattern = regexp.MustCompile(`<[^<>\s]+>|\[[A-Z_/]+\]`)

// escaper keeps a client's text from becoming control tokens, which the servers look for in the whole rendered prompt.
// It splits each such text with a separator, and removes that from the server's tokens. The separator
// consists of control tokens, so it cannot merge with its neighbours. A nil escaper changes nothing.
type escaper struct {
	// pattern matches controlTexts, and the most common form of other control tokens.
	pattern      *regexp.Regexp
	controlTexts []string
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
		pattern: regexp.MustCompile(strings.Join(alternatives, "|")), controlTexts: controlTexts, prefixes: append([]string{"<|", "<｜"}, controlTexts...),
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
		if len(tokens) != 1 {
			continue
		}
		isControl, err := r.isControlToken(ctx, tokens[0])
		if err != nil {
			return nil, err
		}
		if isControl {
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

// addTags adds each part of text to tags that is in angle or square brackets, and that e does not escape yet.
func (e *escaper) addTags(tags map[string]bool, text string) {
	for {
		start := strings.IndexAny(text, "<[")
		if start < 0 {
			return
		}
		rest := text[start:min(start+maxTagSize, len(text))]
		terminators := "<> \t\r\n"
		if rest[0] == '[' {
			terminators = "[] \t\r\n"
		}
		if end := 1 + strings.IndexAny(rest[1:], terminators); end > 1 && rest[end] == terminators[1] && !tags[rest[:end+1]] && !e.pattern.MatchString(rest[:end+1]) {
			tags[rest[:end+1]] = true
		}
		text = text[start+1:]
	}
}

// extendEscaper returns an escaper that also knows the control tokens that input spells. A template writes some of
// them only for tools or images. It caches no texts, because the time of a request would then reveal those of others.
func (r *Renderer) extendEscaper(ctx context.Context, input engine.Input) (*escaper, error) {
	e, isTag := r.escaper, map[string]bool{}
	if e == nil {
		return nil, nil
	}
	collectTags := escapeFunc(func(text string) string {
		e.addTags(isTag, text)
		return text
	})
	collectTags(input.Text)
	if collectTags.escapeInput(input); len(isTag) == 0 {
		return e, nil
	}
	tags, controlTexts := slices.Collect(maps.Keys(isTag)), slices.Clip(e.controlTexts)
	tokens, err := r.TokenizeText(ctx, strings.Join(tags, e.controlTexts[0])+e.controlTexts[0], false)
	if err != nil {
		return nil, err
	}
	for _, tag := range tags {
		count := slices.Index(tokens, e.separatorTokens[0])
		if count < 0 {
			return nil, fmt.Errorf("/tokenize has returned no tokens for %q", tag)
		}
		if count == 1 {
			isControl, err := r.isControlToken(ctx, tokens[0])
			if err != nil {
				return nil, err
			}
			if isControl {
				controlTexts = append(controlTexts, tag)
			}
		}
		tokens = tokens[count+1:]
	}
	if len(controlTexts) == len(e.controlTexts) {
		return e, nil
	}
	return newEscaper(controlTexts, e.separatorTokens[0]), nil
}

func (r *Renderer) isControlToken(ctx context.Context, token uint32) (bool, error) {
	if isControl, isCached := r.controlTokens.Load(token); isCached {
		return isControl.(bool), nil
	}
	text, err := r.tokenizer.DecodeTokens(ctx, r.model, []uint32{token}, true)
	if err == nil {
		r.controlTokens.Store(token, text == "")
	}
	return text == "", err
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

// escapeFunc is escaper.escapeText, or a function that only reads the texts.
type escapeFunc func(text string) string

// escapeJSON also finds a control token that is spelled with escape sequences, which the server decodes for the template.
func (escapeText escapeFunc) escapeJSON(text string) string {
	decoded := jsontext.Value(text)
	if strings.Contains(text, `\`) && decoded.Format(JSONOptions...) == nil {
		if escaped := escapeText(string(decoded)); escaped != string(decoded) {
			return escaped
		}
	}
	return escapeText(text)
}

// escapeInput returns copies of the messages and parameters of input.
func (escapeText escapeFunc) escapeInput(input engine.Input) ([]engine.Message, engine.Parameters) {
	messages, parameters := slices.Clone(input.Messages), input.Parameters
	for index := range messages {
		message := &messages[index]
		message.Name, message.ToolCallID = escapeText(message.Name), escapeText(message.ToolCallID)
		texts := splitText(*message)
		message.Text, message.Reasoning, message.Images = escapeText(texts[0]), escapeText(message.Reasoning), slices.Clone(message.Images)
		for index, text := range texts[1:] {
			message.Images[index].Offset, message.Text = len(message.Text), message.Text+escapeText(text)
		}
		message.ToolCalls = slices.Clone(message.ToolCalls)
		for index, call := range message.ToolCalls {
			message.ToolCalls[index] = engine.ToolCall{ID: escapeText(call.ID), Name: escapeText(call.Name), Arguments: escapeText.escapeJSON(call.Arguments)}
		}
	}
	parameters.Tools = slices.Clone(parameters.Tools)
	for index := range parameters.Tools {
		tool := &parameters.Tools[index]
		tool.Name, tool.Description = escapeText(tool.Name), escapeText(tool.Description)
		if len(tool.Parameters) > 0 {
			tool.Parameters = []byte(escapeText.escapeJSON(string(tool.Parameters)))
		}
	}
	parameters.Schema = []byte(escapeText.escapeJSON(string(parameters.Schema)))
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
