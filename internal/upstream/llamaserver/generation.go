package llamaserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/turn"
	"github.com/caldera-inference/tandem/internal/upstream"
)

const (
	// maxFutileCount requests in a row may add no token before the turn fails.
	maxFutileCount = 8
	// maxRejectedCount tokens may be excluded at one position.
	maxRejectedCount = 64
	// penaltyTokens is the server's default. Its penalties also count the prompt's tokens, so a larger window would be no closer to the APIs.
	penaltyTokens = 64
	// emptyParser replaces the server's default parser, which reads the whole output again for each
	// token, and fails the request if that is not valid UTF-8.
	emptyParser = `{"parsers":[{"type":"epsilon"}],"rules":{},"root":0}`
)

// errRestart ends a stream whose further tokens are of no use.
var errRestart = errors.New("the stream must be restarted")

// completionRequest is the body for /completion. It sets each sampling option that the APIs
// have a default for, because the server has other defaults.
type completionRequest struct {
	Prompt            []uint32 `json:"prompt"`
	MaxTokens         int      `json:"n_predict"`
	Grammar           string   `json:"grammar"`
	Parser            string   `json:"chat_parser"`
	Seed              uint32   `json:"seed"`
	Temperature       float64  `json:"temperature"`
	TopP              float64  `json:"top_p"`
	TopK              int      `json:"top_k"`
	MinP              float64  `json:"min_p"`
	RepetitionPenalty float64  `json:"repeat_penalty"`
	FrequencyPenalty  float64  `json:"frequency_penalty"`
	PresencePenalty   float64  `json:"presence_penalty"`
	// The server's flags could otherwise turn on further samplers, or change these.
	Samplers         []string `json:"samplers,omitempty"`
	Mirostat         int      `json:"mirostat"`
	TemperatureRange float64  `json:"dynatemp_range"`
	PenaltyTokens    int      `json:"repeat_last_n"`
	IgnoresEOS       bool     `json:"ignore_eos"`
	// Biases has pairs of a token and its bias. Those of one token add up.
	Biases          [][2]any `json:"logit_bias,omitempty"`
	TopLogprobCount int      `json:"n_probs,omitzero"`
	IsStreamed      bool     `json:"stream"`
	ReportsProgress bool     `json:"return_progress"`
	ReturnsTokens   bool     `json:"return_tokens,omitzero"`
	// UsesCache is nil for the server's own setting.
	UsesCache *bool `json:"cache_prompt,omitempty"`
	// FinalFields keeps the whole prompt out of the last event.
	FinalFields []string `json:"response_fields"`
}

// completionEvent is an event of /completion.
type completionEvent struct {
	Content        string          `json:"content"`
	Tokens         []uint32        `json:"tokens"`
	GeneratedCount int             `json:"tokens_predicted"`
	Progress       *progress       `json:"prompt_progress"`
	StopType       string          `json:"stop_type"`
	Logprobs       []tokenLogprobs `json:"completion_probabilities"`
}

// progress describes the prefill of a prompt.
type progress struct {
	TokenCount  int `json:"total"`
	CachedCount int `json:"cache"`
}

// generation is the state of one Generate.
type generation struct {
	*model
	turn    *turn.Turn
	emit    func(upstream.Chunk)
	request *upstream.Request
	// isEarly reports that the current stream has started before the turn had its minimum of tokens.
	isEarly bool
	// tokens is the context, and remainingCount more may follow.
	tokens         []uint32
	remainingCount int
	// generatedCount is the last completionEvent.GeneratedCount of the current stream.
	generatedCount int
	// isRepeated reports that the current stream is not the first, whose prefill alone counts for the usage.
	isRepeated bool
	// rejected has the tokens that the server's grammar admits at the next position, but the turn does not.
	rejected []uint32
	// pending ends with a control token, which may have ended the turn. Only the next event tells.
	pending []uint32
	// pendingLogprobs has an element for each of pending if the server has sent those.
	pendingLogprobs [][]engine.Logprob
}

func getFactor(value *float64) float64 {
	if value == nil {
		return 1
	}
	return *value
}

func (d *driver) Generate(ctx context.Context, request *upstream.Request, emit func(upstream.Chunk)) (err error) {
	g := &generation{model: d.model.Load(), emit: emit, request: request, tokens: slices.Clip(request.Tokens), remainingCount: request.MaxTokens}
	turns, parameters := g.turns, request.Parameters
	if request.IsRaw {
		turns = turns.WithoutReasoning()
	}
	if err := turns.CheckTokens(request.Tokens); err != nil {
		return fmt.Errorf("%w: %w", engine.ErrInvalidInput, err)
	}
	input, output := request.Tokens[:request.OutputStart], request.Tokens[request.OutputStart:]
	if g.turn, err = turns.NewTurn(ctx, parameters, 0, len(output)+request.MaxTokens, input, output); err != nil {
		return err
	}
	body := completionRequest{
		Seed: request.Seed, Temperature: getFactor(parameters.Temperature), TopP: getFactor(parameters.TopP), TopK: parameters.TopK, MinP: parameters.MinP,
		RepetitionPenalty: getFactor(parameters.RepetitionPenalty), FrequencyPenalty: parameters.FrequencyPenalty, PresencePenalty: parameters.PresencePenalty,
		Samplers: []string{"penalties", "top_k", "top_p", "min_p", "temperature"}, PenaltyTokens: penaltyTokens,
		MaxTokens: g.remainingCount, Parser: emptyParser, IsStreamed: true, ReportsProgress: true, FinalFields: []string{"stop_type", "tokens_predicted"},
	}
	if parameters.Logprobs != nil {
		body.TopLogprobCount = max(*parameters.Logprobs, 1)
	}
	overflow, isPromptCached := overflowWait{slot: d.overflowSlot}, false
	defer overflow.releaseSlot()
	for futileCount := 0; futileCount < maxFutileCount; futileCount++ {
		body.Prompt, g.generatedCount, g.pending, g.pendingLogprobs = g.tokens, 0, nil, nil
		g.isEarly = g.lacksMinTokens()
		body.Biases = g.listBiases()
		rejectedCount := len(g.rejected)
		if body.UsesCache = nil; !request.MayShareCache && !isPromptCached {
			body.UsesCache = new(false)
		}
		if body.Grammar, err = g.turn.FormatGBNF(ctx); err != nil {
			return err
		}
		startedAt := time.Now()
		err = upstream.PostStream(ctx, d.client, "/completion", &body, func(event *completionEvent) error { return g.handleEvent(ctx, event) })
		if _, isUnscored := errors.AsType[*unscoredError](err); isUnscored || errors.Is(err, errAmbiguous) || errors.Is(err, errRestart) && !g.isComplete() {
			d.waitForRelease(ctx, &body)
		}
		if errors.Is(err, errIncomplete) {
			err = cmp.Or(g.fetchRest(ctx, d.client, body), errRestart)
		} else if errors.Is(err, errAmbiguous) {
			err = cmp.Or(g.respellPending(ctx, d.client, body), errRestart)
		}
		if unscored, isUnscored := errors.AsType[*unscoredError](err); isUnscored {
			err = cmp.Or(g.scorePending(ctx, d.client, unscored.isEnd), errRestart)
		}
		if g.isComplete() {
			return nil
		}
		if !errors.Is(err, errRestart) && !isOverflow(err) {
			return err
		}
		isPromptCached = !isOverflow(err) // The turn's own last request has computed it, so a hit reveals nothing.
		if isOverflow(err) {
			if err := overflow.waitForAttempt(ctx, time.Since(startedAt), emit); err != nil {
				return err
			}
		}
		if len(g.tokens) > len(body.Prompt) || len(g.rejected) > rejectedCount || isOverflow(err) {
			futileCount = -1
		}
		emit(upstream.Chunk{IsPrefilling: true})
		body.Seed, body.MaxTokens, g.isRepeated = body.Seed+1, g.remainingCount, true
	}
	return fmt.Errorf("%w: the model does not continue the requested format in valid UTF-8", engine.ErrInvalidInput)
}

// cutAtStopToken drops the pending tokens after a stop token, and reports whether there is one.
func (g *generation) cutAtStopToken() bool {
	index := slices.IndexFunc(g.pending, g.isStopToken)
	if index >= 0 {
		g.pending = g.pending[:index+1]
	}
	return index >= 0
}

func (g *generation) isComplete() bool { return g.remainingCount == 0 || g.turn.IsFinished() }

func (g *generation) handleEvent(ctx context.Context, event *completionEvent) error {
	switch {
	case event.Progress != nil:
		chunk := upstream.Chunk{IsPrefilling: true}
		if !g.isRepeated {
			chunk.PrefilledTokens = event.Progress.TokenCount - event.Progress.CachedCount
		}
		g.emit(chunk)
		return nil
	case g.isComplete():
		return errRestart
	case event.StopType == "eos":
		if len(g.pending) == 0 || event.GeneratedCount > g.generatedCount { // It has followed an incomplete character.
			g.pending = append(g.pending, uint32(g.vocabulary.EndID))
		}
		return g.releasePending(ctx, true)
	}
	if err := g.releasePending(ctx, false); err != nil {
		return err
	}
	if event.StopType != "" && event.GeneratedCount > g.generatedCount && !g.isComplete() {
		return errIncomplete
	}
	if event.StopType != "" || g.isComplete() || g.isEarly != g.lacksMinTokens() {
		return errRestart // recoverTokens has changed the count, or the biases change.
	}
	if len(event.Tokens) != 1 || !g.vocabulary.ContainsAll(event.Tokens) {
		return fmt.Errorf("an event of /completion has the tokens %v, expected one of the vocabulary", event.Tokens)
	}
	var isAmbiguous bool
	if g.pending, isAmbiguous = g.speller.recoverTokens(event.Content, event.GeneratedCount-g.generatedCount, event.Tokens[0]); isAmbiguous {
		return errAmbiguous
	}
	g.generatedCount, g.pendingLogprobs = event.GeneratedCount, g.convertEventLogprobs(event)
	if g.cutAtStopToken() {
		return g.releasePending(ctx, true)
	}
	if token := g.vocabulary.Tokens[event.Tokens[0]]; token.IsControl || token.IsEnd {
		return nil
	}
	return g.releasePending(ctx, false)
}

// releasePending emits the pending tokens as one chunk. With isEnd, the last of them ends the turn.
func (g *generation) releasePending(ctx context.Context, isEnd bool) error {
	tokens := g.pending[:min(len(g.pending), g.remainingCount)]
	isEnd = isEnd && len(tokens) == len(g.pending)
	if g.request.Parameters.Logprobs != nil && len(g.pendingLogprobs) < len(tokens) {
		g.pending = tokens
		return &unscoredError{isEnd: isEnd}
	}
	chunk := upstream.Chunk{Logprobs: g.pendingLogprobs}
	if g.pending, g.pendingLogprobs = nil, nil; len(tokens) == 0 {
		return nil
	}
	events, err := g.turn.AddTokens(ctx, tokens, isEnd)
	if err != nil {
		return err
	}
	if len(events) == 0 { // The server's grammar also admits control tokens, some invalid UTF-8, and a superset of a large schema.
		if len(tokens) == 1 && len(g.rejected) < maxRejectedCount && !slices.Contains(g.rejected, tokens[0]) {
			g.rejected = append(g.rejected, tokens[0])
		}
		return errRestart
	}
	for _, event := range events {
		chunk.Append(upstream.Chunk{Tokens: []uint32{event.Token}, Text: event.Text, Deltas: event.Deltas, Finish: event.Finish})
	}
	g.tokens, g.remainingCount = append(g.tokens, tokens...), g.remainingCount-len(tokens)
	if g.emit(chunk); len(g.rejected) > 0 {
		g.rejected = nil
		return errRestart // The stream would exclude them at later positions too.
	}
	return nil
}
