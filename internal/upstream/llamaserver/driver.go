// Package llamaserver is the upstream.Driver for llama.cpp's llama-server.
//
// That server applies its parsers only in its chat endpoints, which cannot continue from tokens. So
// the driver takes the vocabulary and the chat template from it, and then renders, constrains and
// parses as package llama does. The server gets the grammar of what may still follow.
package llamaserver

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/prompt"
	"github.com/caldera-inference/tandem/internal/llama/turn"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
	"github.com/caldera-inference/tandem/internal/upstream"
)

type driver struct {
	client *upstream.Client
	model  atomic.Pointer[model]
	// overflowSlot is held by the one turn that continues after the server's cache has overflowed.
	overflowSlot chan struct{}
}

// model is immutable.
type model struct {
	vocabulary *vocabulary.Vocabulary
	speller    *speller
	renderer   *prompt.Renderer
	turns      *turn.Factory
	formats    prompt.ForeignFormats
}

// New returns the driver for the server of client.
func New(client *upstream.Client) upstream.Driver {
	client.ClosesStreams = true
	return &driver{client: client, overflowSlot: make(chan struct{}, 1)}
}

// properties is the response of /props.
type properties struct {
	Role     string `json:"role"`
	Settings struct {
		ContextTokens int `json:"n_ctx"`
	} `json:"default_generation_settings"`
	SlotCount    int    `json:"total_slots"`
	ChatTemplate string `json:"chat_template"`
	BeginText    string `json:"bos_token"`
	EndText      string `json:"eos_token"`
}

func (d *driver) Describe(ctx context.Context, models []upstream.Model) (description upstream.Description, err error) {
	var server properties
	if err := d.client.GetJSON(ctx, "/props", &server); err != nil {
		return description, err
	}
	if server.Role == "router" {
		return description, fmt.Errorf("%w: llama-server runs as a router; start it with one --model", upstream.ErrUnsupported)
	}
	tokens, err := d.fetchVocabulary(ctx, &server)
	if err != nil {
		return description, err
	}
	// A server that is falling asleep or waking up can return wrong texts.
	if repeated, err := d.fetchVocabulary(ctx, &server); err != nil || !slices.Equal(repeated.Tokens, tokens.Tokens) {
		return description, cmp.Or(err, errors.New("/tokenize has returned two different vocabularies"))
	}
	// The server ends a turn one token before its slot is full.
	maxContextTokens := server.Settings.ContextTokens - 1
	renderer := prompt.NewRenderer(tokens, server.ChatTemplate, maxContextTokens)
	d.model.Store(&model{
		vocabulary: tokens, speller: newSpeller(tokens), renderer: renderer,
		turns: turn.NewFactory(tokens, server.ChatTemplate), formats: renderer.FindForeignFormats(server.ChatTemplate),
	})
	hash := sha256.New()
	for _, token := range tokens.Tokens {
		fmt.Fprintf(hash, "%q", token.Text)
	}
	return upstream.Description{
		Models: []string{models[0].ID}, Vocabulary: string(hash.Sum(nil)), MaxContextTokens: maxContextTokens,
		SlotCount: server.SlotCount, Features: engine.AllFeatures,
		LimitedOptions: []string{"cache_salt", "frequency_penalty.window", "presence_penalty.window", "repetition_penalty.window"},
	}, nil
}

func (d *driver) CheckHealth(ctx context.Context) error { return d.client.CheckHealth(ctx, "/health") }

func (d *driver) Render(ctx context.Context, input engine.Input) ([]uint32, error) {
	model := d.model.Load()
	if err := model.formats.CheckInput(input); err != nil {
		return nil, err
	}
	var serverError error
	tokens, err := model.renderer.RenderWith(input, func(texts []string) (results [][]uint32, _ error) {
		results, serverError = d.tokenizeTexts(ctx, texts, false)
		return results, serverError
	})
	if err == nil {
		_, err = model.turns.NewTurn(ctx, input.Parameters, 0, 0, tokens, nil)
	}
	if err != nil && !errors.Is(err, engine.ErrInvalidInput) {
		return nil, cmp.Or(serverError, ctx.Err(), fmt.Errorf("%w: %w", engine.ErrInvalidInput, err))
	}
	return tokens, err
}

func (d *driver) SpellTokens(_ context.Context, _, tokens []uint32) (spellings [][]byte, _ error) {
	for _, token := range tokens {
		spellings = append(spellings, []byte(d.model.Load().vocabulary.Tokens[token].Text))
	}
	return spellings, nil
}
