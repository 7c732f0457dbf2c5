// Package vllm drives a stock `vllm serve --enable-scale-out`.
//
// The server renders a request's prompt and grammar, and streams token IDs together with its parsers' output.
// It has no field for a turn's earlier output, so gate withholds what a grammar constrains, and replay
// corrects the parsers of a continued turn. answerCheck adds what those parsers lose in any stream.
package vllm

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

const (
	renderPath       = "/v1/chat/completions/render"
	generatePath     = "/inference/v1/generate"
	chatDerenderPath = "/v1/chat/completions/derender"
	textDerenderPath = "/v1/completions/derender"

	// planCacheSize is the number of combinations of tools and schemas whose turns start without a further request.
	planCacheSize = 256
)

type driver struct {
	client   *upstream.Client
	renderer atomic.Pointer[chat.Renderer]
	speller  atomic.Pointer[chat.Speller]
	// imageMark is nil for a model without vision.
	imageMark atomic.Pointer[imageMark]
	plans     *lru.Cache[[sha256.Size]byte, *plan]
	// validToken and all lower IDs are in the vocabulary.
	validToken atomic.Uint32
}

// New returns the driver for the server of client.
func New(client *upstream.Client) upstream.Driver {
	plans, _ := lru.New[[sha256.Size]byte, *plan](planCacheSize) // The size is positive.
	return &driver{client: client, plans: plans}
}

func (d *driver) Describe(ctx context.Context, models []upstream.Model) (upstream.Description, error) {
	// The route exists in every version that can stream its parsers' output with token IDs.
	err := d.client.GetJSON(ctx, "/inference/v1/render_fingerprint", nil)
	if status, _ := errors.AsType[*upstream.StatusError](err); status != nil && (status.Status == http.StatusForbidden || status.Status == http.StatusNotFound) {
		return upstream.Description{}, fmt.Errorf("%w; Tandem needs vLLM 0.36 or later, started with --enable-scale-out", err)
	}
	renderer, err := chat.NewRenderer(ctx, d.client, d, models[0].ID)
	if err != nil {
		return upstream.Description{}, err
	}
	speller, err := renderer.NewSpeller(ctx, func(ctx context.Context, sequences ...[]uint32) ([]string, error) {
		return decodeSequences(ctx, d.client, models[0].ID, false, sequences...)
	})
	if err != nil {
		return upstream.Description{}, err
	}
	mark, err := d.probeImageMark(ctx, models[0].ID)
	if err != nil {
		return upstream.Description{}, err
	}
	d.imageMark.Store(mark)
	d.renderer.Store(renderer)
	d.speller.Store(speller)
	d.plans.Purge()
	description := upstream.Description{
		Vocabulary: renderer.Vocabulary, MaxContextTokens: models[0].MaxModelLength, HasVision: mark != nil,
		LimitedOptions: []string{"frequency_penalty.failover", "presence_penalty.failover"}, Features: engine.AllFeatures,
	}
	for _, model := range models {
		description.Models = append(description.Models, model.ID)
	}
	return description, nil
}

func (d *driver) CheckHealth(ctx context.Context) error {
	return d.client.CheckHealth(ctx, "/health")
}

func (d *driver) Render(ctx context.Context, input engine.Input) ([]uint32, error) {
	tokens, err := d.renderer.Load().Render(ctx, input)
	if mark := d.imageMark.Load(); err == nil && mark != nil && !input.KeepsPlaceholders {
		err = mark.insertDigests(tokens, input.Messages)
	}
	return tokens, err
}

// renderedChat is a response of renderPath.
type renderedChat struct {
	Tokens   []uint32 `json:"token_ids"`
	Features struct {
		Placeholders struct {
			Images []struct {
				Offset uint `json:"offset"`
			} `json:"image"`
		} `json:"mm_placeholders"`
	} `json:"features"`
}

func (d *driver) renderChat(ctx context.Context, request chat.Object) (response renderedChat, err error) {
	request["mm_payload"] = "none" // Otherwise the response has each image's pixels.
	err = d.client.PostJSON(ctx, renderPath, request, &response)
	return response, err
}

func (d *driver) TokenizeChat(ctx context.Context, request chat.Object) ([]uint32, error) {
	response, err := d.renderChat(ctx, request)
	return response.Tokens, err
}

func (d *driver) DecodeTokens(ctx context.Context, model string, tokens []uint32, skipsControlTokens bool) (string, error) {
	texts, err := decodeSequences(ctx, d.client, model, skipsControlTokens, tokens)
	if err != nil {
		return "", err
	}
	return texts[0], nil
}

// decodeSequences returns the text of each of sequences.
func decodeSequences(ctx context.Context, client *upstream.Client, model string, skipsControlTokens bool, sequences ...[]uint32) (texts []string, err error) {
	var chunks []chat.Object
	for _, tokens := range sequences {
		chunks = append(chunks, newTokenChunk(tokens, "length"))
	}
	var response chat.Event
	err = client.PostJSON(ctx, textDerenderPath, chat.Object{
		"model": model, "generate_responses": chunks,
		"completion_request": chat.Object{"prompt": ".", "skip_special_tokens": skipsControlTokens, "spaces_between_special_tokens": false},
	}, &response)
	if err == nil && len(response.Choices) != len(sequences) {
		err = fmt.Errorf("%s returned %d texts, expected %d", textDerenderPath, len(response.Choices), len(sequences))
	}
	for _, choice := range response.Choices {
		texts = append(texts, choice.Text)
	}
	return texts, err
}

func (d *driver) SpellTokens(ctx context.Context, preceding, tokens []uint32) ([][]byte, error) {
	return d.speller.Load().SpellTokens(ctx, preceding, tokens)
}

// CheckToken generates after token, because only that endpoint checks IDs.
func (d *driver) CheckToken(ctx context.Context, model string, token uint32) error {
	validToken := d.validToken.Load()
	if token <= validToken {
		return nil
	}
	err := d.client.PostJSON(ctx, generatePath, chat.Object{"model": model, "token_ids": []uint32{token}, "sampling_params": chat.Object{"max_tokens": 1}}, nil)
	if err == nil {
		d.validToken.CompareAndSwap(validToken, token)
	}
	return err
}

// plan is the part of a rendered request that does not depend on its messages or sampling options.
type plan struct {
	SamplingOptions       map[string]jsontext.Value `json:"sampling_params"`
	ParseContext          map[string]jsontext.Value `json:"parse_context"`
	ReasoningParserKwargs jsontext.Value            `json:"reasoning_parser_kwargs"`
	// IsReasoningEnded reports that a grammar applies from the first token. Otherwise the server looks for the end of reasoning.
	IsReasoningEnded bool `json:"reasoning_ended"`

	chatRequest jsontext.Value
	grammar     grammarScope
}

func (d *driver) getPlan(ctx context.Context, request *upstream.Request) (*plan, error) {
	if request.IsRaw {
		return newRawPlan(request.Parameters)
	}
	body, err := json.Marshal(chat.NewRequest(request.Model, request.Parameters, chat.ListCallableTools(request.Parameters), chat.PlaceholderMessage),
		append([]json.Options{json.Deterministic(true)}, chat.JSONOptions...)...)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", engine.ErrInvalidInput, err)
	}
	key := sha256.Sum256(body)
	if cached, isCached := d.plans.Get(key); isCached {
		return cached, nil
	}
	result := &plan{chatRequest: body}
	if err := d.client.PostJSON(ctx, renderPath, result.chatRequest, result); err != nil {
		return nil, err
	}
	result.grammar = findGrammarScope(result)
	d.plans.Add(key, result)
	return result, nil
}

func newRawPlan(parameters engine.Parameters) (*plan, error) {
	if len(parameters.Schema) == 0 {
		return &plan{}, nil
	}
	outputs, err := json.Marshal(chat.Object{"json": jsontext.Value(parameters.Schema)}, chat.JSONOptions...)
	return &plan{SamplingOptions: map[string]jsontext.Value{"structured_outputs": outputs}, IsReasoningEnded: true, grammar: grammarAll}, err
}

// lacksText reports whether the stream has only tokens. With raw text, it would lack the IDs of the likeliest ones.
func lacksText(request *upstream.Request) bool {
	return request.IsRaw && request.Parameters.Logprobs != nil
}

func (p *plan) createBody(request *upstream.Request) chat.Object {
	options := chat.Object{}
	for name, value := range p.SamplingOptions {
		options[name] = value
	}
	maps.Copy(options, chat.NewSamplingOptions(request.Parameters, len(request.Tokens)-request.OutputStart, request.MaxTokens))
	var formatStopTokens []uint32
	if json.Unmarshal(p.SamplingOptions["stop_token_ids"], &formatStopTokens) == nil {
		options["stop_token_ids"] = append(formatStopTokens, request.Parameters.StopTokens...)
	}
	options["seed"] = request.Seed
	body := chat.Object{
		"model": request.Model, "token_ids": request.Tokens, "sampling_params": options, "stream": true, "stream_options": chat.Object{"include_usage": true},
		"output_mode": "derender", "parse_context": p.ParseContext, "reasoning_parser_kwargs": p.ReasoningParserKwargs,
	}
	if request.IsRaw {
		body["output_mode"] = "text"
	}
	if count := request.Parameters.Logprobs; count != nil {
		// The server counts the generated token among the likeliest, even if it is not.
		options["logprobs"] = min(*count+1, engine.MaxTopLogprobs)
		parseContext := map[string]jsontext.Value{"return_tokens_as_token_ids": jsontext.Value("true")}
		maps.Copy(parseContext, p.ParseContext)
		body["parse_context"] = parseContext
	}
	if lacksText(request) {
		body["output_mode"] = "tokens"
	}
	if p.IsReasoningEnded {
		body["reasoning_ended"] = true
	}
	if request.CacheScope != "" {
		body["cache_salt"] = request.CacheScope
	}
	return body
}

// generateEvent is an event of generatePath. The last has no choice, and the whole Usage.
type generateEvent struct {
	chat.Event
	Usage *struct {
		// Details is absent without --enable-prompt-tokens-details. No token then counts as cached, as in the server's own API.
		Details struct {
			CachedTokens int `json:"cached_tokens"`
		} `json:"prompt_tokens_details"`
	} `json:"usage"`
}

func (d *driver) Generate(ctx context.Context, request *upstream.Request, emit func(upstream.Chunk)) error {
	request = chat.SkipParsers(request)
	plan, err := d.getPlan(ctx, request)
	if err != nil {
		return err
	}
	body := plan.createBody(request)
	if mark := d.imageMark.Load(); mark != nil && len(request.Images) > 0 {
		request.Tokens = slices.Clone(request.Tokens)
		if body["token_ids"], body["content_parts"], err = mark.extractImages(request.Tokens, request.Images, request.CacheScope); err != nil {
			return err
		}
	}
	gate := &gate{emit: emit, grammar: plan.grammar, hasToolCall: len(request.State) > 0}
	speller, output := d.speller.Load(), slices.Clip(request.Tokens[request.OutputStart:])
	replay := &replay{
		client: d.client, speller: speller, request: request, plan: plan, gate: gate, passChunk: gate.passChunk,
		tokens: slices.Clip(request.Tokens), replayedCount: len(request.Tokens), isComplete: len(output) == 0 && !lacksText(request),
	}
	if !request.IsRaw && request.Parameters.ToolChoice == engine.ToolChoiceAuto && len(chat.ListCallableTools(request.Parameters)) > 0 {
		replay.passChunk = (&answerCheck{replay: replay, output: output, outputEnd: len(output)}).addChunk
	}
	return upstream.PostStream(ctx, d.client, generatePath, body, func(event *generateEvent) error {
		if event.Usage != nil && len(event.Choices) == 0 {
			emit(upstream.Chunk{PrefilledTokens: len(request.Tokens) - event.Usage.Details.CachedTokens})
		}
		chunk, isLast, err := event.ConvertChoice()
		if count := request.Parameters.Logprobs; count != nil && len(chunk.Tokens) > 0 {
			output = append(output, chunk.Tokens...)
			chunk.Logprobs, err = convertLogprobs(ctx, speller, output, &event.Choices[0], *count)
		}
		switch {
		case err != nil || len(event.Choices) == 0:
			return err
		case !replay.isComplete:
			return replay.addChunk(ctx, chunk, isLast)
		default:
			return replay.passChunk(ctx, chunk, isLast)
		}
	})
}
