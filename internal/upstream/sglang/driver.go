// Package sglang drives a stock SGLang server.
//
// Its text completions stream token IDs, but its parsers read only whole texts. So splitter passes on
// reasoning and text, and the server parses what follows the start of a tool call. Its chat completions have the
// grammars, but return token IDs only at their end. They generate the part of a turn that a grammar constrains.
package sglang

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

type driver struct {
	client *upstream.Client
	server atomic.Pointer[server]
}

// server is immutable after Describe.
type server struct {
	ReasoningParser string `json:"reasoning_parser"`
	ToolParser      string `json:"tool_call_parser"`
	// MaxInputTokens leaves room for a drafter's tokens, and is less than the model's context if the cache is small.
	MaxInputTokens  int  `json:"max_req_input_len"`
	IsDeterministic bool `json:"enable_deterministic_inference"`

	model    string
	renderer *chat.Renderer
	speller  *chat.Speller
	format   format
}

// New returns the driver for the server of client.
func New(client *upstream.Client) upstream.Driver { return &driver{client: client} }

func (d *driver) Describe(ctx context.Context, models []upstream.Model) (description upstream.Description, err error) {
	s := &server{model: models[0].ID}
	if err := d.CheckHealth(ctx); err != nil {
		return description, fmt.Errorf("%w (Tandem needs SGLang 1.0 or later)", err)
	}
	if err := d.client.GetJSON(ctx, "/server_info", s); err != nil {
		return description, err
	}
	if s.renderer, err = chat.NewRenderer(ctx, d.client, d, s.model); err != nil {
		return description, err
	}
	if s.speller, err = s.renderer.NewSpeller(ctx, d.decodeSequences); err != nil {
		return description, err
	}
	if s.format, err = d.probeFormat(ctx, s); err != nil {
		return description, err
	}
	d.server.Store(s)
	description = upstream.Description{
		Vocabulary: fmt.Sprint(s.renderer.Vocabulary, s.ReasoningParser, s.ToolParser, s.format), MaxContextTokens: s.MaxInputTokens,
		LimitedOptions: []string{"frequency_penalty.failover", "presence_penalty.failover", "repetition_penalty.failover"},
		// The server's log probabilities follow the temperature and the penalties, and its streams have no IDs for them.
		Features: engine.AllFeatures &^ engine.FeatureLogprobs,
	}
	if !s.IsDeterministic {
		description.LimitedOptions = append(description.LimitedOptions, "seed")
	}
	for _, model := range models {
		description.Models = append(description.Models, model.ID)
	}
	return description, nil
}

// CheckHealth avoids /health, which generates a token and takes at least a second.
func (d *driver) CheckHealth(ctx context.Context) error { return d.client.CheckHealth(ctx, "/ready") }

func (d *driver) Render(ctx context.Context, input engine.Input) ([]uint32, error) {
	s := d.server.Load()
	if err := s.checkParameters(input.Parameters); err != nil {
		return nil, err
	}
	return s.renderer.Render(ctx, input)
}

// needsGrammar reports whether a grammar constrains the answer.
func (s *server) needsGrammar(parameters engine.Parameters) bool {
	tools := chat.ListCallableTools(parameters)
	return len(parameters.Schema) > 0 || len(tools) > 0 && (parameters.ToolChoice == engine.ToolChoiceRequired ||
		s.format.callStart == "" || slices.ContainsFunc(tools, func(tool engine.Tool) bool { return tool.Strict }))
}

func (s *server) checkParameters(parameters engine.Parameters) error {
	// The server applies these to stop tokens too, of which one ends the reasoning before a grammar.
	lengthOptions := (parameters.GetFeatures() & (engine.FeatureMinTokens | engine.FeatureIgnoreEOS)).ListNames()
	switch {
	case s.ToolParser == "" && len(chat.ListCallableTools(parameters)) > 0:
		return fmt.Errorf("%w: tools need a server that is started with --tool-call-parser", engine.ErrInvalidInput)
	case parameters.IgnoresEOS && len(parameters.StopTokens) > 0:
		return fmt.Errorf("%w: SGLang cannot combine ignore_eos with stop_token_ids", engine.ErrInvalidInput)
	case len(lengthOptions) > 0 && s.needsGrammar(parameters):
		return fmt.Errorf("%w: SGLang cannot combine %s with a response format, or a strict or required tool call", engine.ErrInvalidInput, lengthOptions[0])
	default:
		return nil
	}
}

func (d *driver) TokenizeChat(ctx context.Context, request chat.Object) ([]uint32, error) {
	var response struct {
		Tokens []uint32 `json:"tokens"`
	}
	err := d.client.PostJSON(ctx, "/tokenize", request, &response)
	return response.Tokens, err
}

func (d *driver) DecodeTokens(ctx context.Context, _ string, tokens []uint32, skipsControlTokens bool) (string, error) {
	var response struct {
		Text string `json:"text"`
	}
	err := d.client.PostJSON(ctx, "/detokenize", chat.Object{"tokens": tokens, "skip_special_tokens": skipsControlTokens}, &response)
	return response.Text, err
}

func (d *driver) decodeSequences(ctx context.Context, sequences ...[]uint32) (texts []string, err error) {
	texts = make([]string, len(sequences))
	for index := 0; index < len(sequences) && err == nil; index++ {
		texts[index], err = d.DecodeTokens(ctx, "", sequences[index], false)
	}
	return texts, err
}

func (d *driver) SpellTokens(ctx context.Context, preceding, tokens []uint32) ([][]byte, error) {
	return d.server.Load().speller.SpellTokens(ctx, preceding, tokens)
}

// CheckToken uses /detokenize. The server does not check the tokens of a prompt, and crashes.
func (d *driver) CheckToken(ctx context.Context, model string, token uint32) error {
	_, err := d.DecodeTokens(ctx, model, []uint32{token}, false)
	return err
}

func (d *driver) Generate(ctx context.Context, request *upstream.Request, emit func(upstream.Chunk)) error {
	t := &turn{driver: d, server: d.server.Load(), request: chat.SkipParsers(request), emit: emit, tokens: slices.Clip(request.Tokens)}
	return t.generate(ctx)
}
