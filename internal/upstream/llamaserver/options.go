package llamaserver

import (
	"context"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
)

// forcingBias decides the choice of a token. Unlike an infinite bias, it lets a complete grammar end the turn.
const forcingBias = 10_000

// usualRank is the number of likeliest tokens among which a generated one is looked for first.
const usualRank = 256

func (g *generation) lacksMinTokens() bool {
	return len(g.tokens)-g.request.OutputStart < g.request.Parameters.MinTokens
}

func (g *generation) isStopToken(token uint32) bool {
	return slices.Contains(g.request.Parameters.StopTokens, token)
}

// listBiases returns the biases of the next stream. The server has no minimum of tokens, and does not
// tell which control tokens end a turn, so all without text are excluded while the turn must continue.
func (g *generation) listBiases() (biases [][2]any) {
	parameters := &g.request.Parameters
	for token, bias := range parameters.LogitBias {
		biases = append(biases, [2]any{token, bias})
	}
	for _, token := range g.rejected {
		biases = append(biases, [2]any{token, -forcingBias})
	}
	if g.isEarly || parameters.IgnoresEOS {
		for token := range uint32(len(g.vocabulary.Tokens)) {
			if isStop := g.isStopToken(token); isStop && g.isEarly || !isStop && !g.turns.HasText(token) {
				biases = append(biases, [2]any{token, -forcingBias})
			}
		}
	}
	return biases
}

// tokenLogprobs is an element of completion_probabilities. The values precede all samplers.
type tokenLogprobs struct {
	ID    uint32          `json:"id"`
	Value float32         `json:"logprob"`
	Top   []tokenLogprobs `json:"top_logprobs"`
}

func (g *generation) convertLogprobs(generated tokenLogprobs, top []tokenLogprobs) (row []engine.Logprob) {
	for _, entry := range append([]tokenLogprobs{generated}, top[:min(len(top), *g.request.Parameters.Logprobs)]...) {
		if int(entry.ID) < len(g.vocabulary.Tokens) {
			row = append(row, engine.Logprob{Token: entry.ID, Value: entry.Value, Bytes: []byte(g.vocabulary.Tokens[entry.ID].Text)})
		}
	}
	return row
}

// convertEventLogprobs returns nil unless event has the log probabilities of all pending tokens. The
// server sends none for a token that ends inside a character, and a constant for a drafter's.
func (g *generation) convertEventLogprobs(event *completionEvent) [][]engine.Logprob {
	if g.request.Parameters.Logprobs == nil || !slices.Equal(g.pending, event.Tokens) || len(event.Logprobs) != 1 || len(event.Logprobs[0].Top) == 0 {
		return nil
	}
	return [][]engine.Logprob{g.convertLogprobs(event.Logprobs[0], event.Logprobs[0].Top)}
}

// unscoredError ends a stream that lacks the log probabilities of the pending tokens, which frees its slot for scorePending.
type unscoredError struct{ isEnd bool }

func (*unscoredError) Error() string { return "the server sent no log probabilities" }

// scorePending asks for the distribution at each pending token, and then releases them.
func (g *generation) scorePending(ctx context.Context, client *upstream.Client, isEnd bool) error {
	g.pendingLogprobs = nil
	for index, token := range g.pending {
		row, err := g.scoreToken(ctx, client, slices.Concat(g.tokens, g.pending[:index]), token)
		if err != nil {
			return err
		}
		g.pendingLogprobs = append(g.pendingLogprobs, row)
	}
	return g.releasePending(ctx, isEnd)
}

func (g *generation) scoreToken(ctx context.Context, client *upstream.Client, prompt []uint32, token uint32) ([]engine.Logprob, error) {
	// The end token is a whole character, so the server reports the distribution from which it has drawn that.
	body := completionRequest{
		Prompt: prompt, MaxTokens: 1, Parser: emptyParser, TopP: 1, RepetitionPenalty: 1,
		Biases: [][2]any{{g.vocabulary.EndID, forcingBias}}, FinalFields: []string{"completion_probabilities"},
	}
	for _, body.TopLogprobCount = range []int{usualRank, len(g.vocabulary.Tokens)} {
		var response completionEvent
		if err := client.PostJSON(ctx, "/completion", &body, &response); err != nil {
			return nil, err
		}
		for _, drawn := range response.Logprobs {
			if index := slices.IndexFunc(drawn.Top, func(entry tokenLogprobs) bool { return entry.ID == token }); index >= 0 {
				return g.convertLogprobs(drawn.Top[index], drawn.Top), nil
			}
		}
	}
	return nil, fmt.Errorf("the server reports no log probability for the token %d", token)
}
