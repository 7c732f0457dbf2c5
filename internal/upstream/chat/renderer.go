package chat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
)

// vocabularyProbe is a text that different tokenizers are very unlikely to tokenize equally.
const vocabularyProbe = "Tandem's 1234567 tokens:\n\n\tfunc() { return nil } größer, привет, 你好世界, 😀"

// Tokenizer has the functions for which the servers' endpoints differ.
type Tokenizer interface {
	// TokenizeChat applies the template to a result of NewRequest.
	TokenizeChat(ctx context.Context, request Object) ([]uint32, error)
	// DecodeTokens returns the text of tokens, which may omit that of control tokens.
	DecodeTokens(ctx context.Context, model string, tokens []uint32, skipsControlTokens bool) (string, error)
	// CheckToken returns engine.ErrInvalidInput for a token outside the vocabulary.
	CheckToken(ctx context.Context, model string, token uint32) error
}

// Renderer converts input to tokens. It is safe for concurrent use.
type Renderer struct {
	client    *upstream.Client
	tokenizer Tokenizer
	// model is the base model, whose tokenizer its adapters share.
	model string
	// Vocabulary is that of upstream.Description.
	Vocabulary         string
	hasLaterSystemRole bool
	// escaper is nil unless the server would turn a client's text into control tokens.
	escaper *escaper
	// controlTokens maps a token to the result of isControlToken.
	controlTokens sync.Map
}

// NewRenderer examines the server's template and tokenizer.
func NewRenderer(ctx context.Context, client *upstream.Client, tokenizer Tokenizer, model string) (*Renderer, error) {
	r := &Renderer{client: client, tokenizer: tokenizer, model: model}
	tokens, err := r.TokenizeText(ctx, vocabularyProbe, true)
	if err != nil {
		return nil, err
	}
	r.Vocabulary = fmt.Sprint(tokens)
	if r.hasLaterSystemRole, err = r.probeLaterSystemRole(ctx); err != nil {
		return nil, err
	}
	if r.escaper, err = r.probeControlTokens(ctx); err != nil {
		return nil, err
	}
	return r, nil
}

// TokenizeText returns the tokens of text, which may spell control tokens. isStart adds those with which every context starts.
func (r *Renderer) TokenizeText(ctx context.Context, text string, isStart bool) ([]uint32, error) {
	var response struct {
		Tokens []uint32 `json:"tokens"`
	}
	err := r.client.PostJSON(ctx, "/tokenize", Object{"model": r.model, "prompt": text, "add_special_tokens": isStart}, &response)
	return response.Tokens, err
}

// RenderProbe returns the template's text for a conversation, or "" if the server refuses that or has no template.
func (r *Renderer) RenderProbe(ctx context.Context, tools []engine.Tool, messages ...engine.Message) (string, error) {
	tokens, err := r.tokenizer.TokenizeChat(ctx, NewRequest(r.model, engine.Parameters{}, tools, messages...))
	if errors.Is(err, engine.ErrInvalidInput) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	return r.tokenizer.DecodeTokens(ctx, r.model, tokens, false)
}

func (r *Renderer) probeLaterSystemRole(ctx context.Context) (bool, error) {
	var messages []engine.Message
	var texts []string
	for index, role := range engine.LaterSystemRoles {
		texts = append(texts, fmt.Sprint("probe-", index))
		messages = append(messages, engine.Message{Role: role, Text: texts[index]})
	}
	rendered, err := r.RenderProbe(ctx, nil, messages...)
	return slices.Equal(regexp.MustCompile(`probe-\d`).FindAllString(rendered, -1), texts), err
}

// checkOptionTokens refuses the option name if one of its tokens is outside the vocabulary.
func (r *Renderer) checkOptionTokens(ctx context.Context, name string, tokens []uint32) error {
	if len(tokens) == 0 {
		return nil
	}
	if err := r.tokenizer.CheckToken(ctx, r.model, slices.Max(tokens)); err != nil {
		return fmt.Errorf("%s has the token ID %d: %w", name, slices.Max(tokens), err)
	}
	return nil
}

// Render implements upstream.Driver.
func (r *Renderer) Render(ctx context.Context, input engine.Input) (tokens []uint32, err error) {
	if err := cmp.Or(
		r.checkOptionTokens(ctx, "stop_token_ids", input.Parameters.StopTokens),
		r.checkOptionTokens(ctx, "logit_bias", slices.Collect(maps.Keys(input.Parameters.LogitBias))),
	); err != nil {
		return nil, err
	}
	switch {
	case len(input.Tokens) > 0:
		return input.Tokens, r.tokenizer.CheckToken(ctx, r.model, slices.Max(input.Tokens))
	case input.IsRaw:
		tokens, err = r.TokenizeText(ctx, input.Text, !input.IsContinuation)
	default:
		tokens, err = r.renderEscaped(ctx, input)
	}
	if errors.Is(err, engine.ErrInvalidInput) && contextErrorPattern.MatchString(err.Error()) {
		err = fmt.Errorf("%w: %w", engine.ErrContextTooLarge, err)
	}
	return tokens, err
}

// renderEscaped renders an input whose texts must not become control tokens.
func (r *Renderer) renderEscaped(ctx context.Context, input engine.Input) ([]uint32, error) {
	escaper, err := r.extendEscaper(ctx, input)
	if err != nil {
		return nil, err
	}
	if len(input.Messages) == 0 {
		tokens, err := r.TokenizeText(ctx, escaper.escapeText(input.Text), !input.IsContinuation)
		return escaper.removeSeparators(tokens), err
	}
	messages, parameters := escapeFunc(escaper.escapeText).escapeInput(input)
	if !r.hasLaterSystemRole {
		messages = engine.InlineLaterSystemMessages(messages)
	}
	request := NewRequest(input.Model, parameters, parameters.ListTemplateTools(), messages...)
	AddImages(request, messages, EncodeImages(input.Images), input.CacheScope)
	tokens, err := r.tokenizer.TokenizeChat(ctx, request)
	return escaper.removeSeparators(tokens), err
}

// contextErrorPattern matches vLLM's refusals of a long prompt, which have no code.
var contextErrorPattern = regexp.MustCompile(`maximum (context|model) length`)
