package llamaserver

import (
	"context"
	"errors"
	"fmt"

	"github.com/caldera-inference/tandem/internal/upstream"
)

// Only an unstreamed response has the IDs of tokens that end inside a character. These errors end a stream that lacks some.
var (
	errIncomplete = errors.New("the stream has ended inside a character")
	errAmbiguous  = errors.New("several sequences of tokens spell a character of the stream")
)

// fetchTokens generates after the context, and reports whether the last token has ended the output.
func (g *generation) fetchTokens(ctx context.Context, client *upstream.Client, body completionRequest) (tokens []uint32, isEnd bool, _ error) {
	body.Prompt, body.UsesCache = g.tokens, nil
	body.IsStreamed, body.ReturnsTokens, body.TopLogprobCount, body.FinalFields = false, true, 0, []string{"stop_type", "tokens"}
	var response completionEvent
	if err := client.PostJSON(ctx, "/completion", &body, &response); err != nil {
		return nil, false, err
	}
	if !g.vocabulary.ContainsAll(response.Tokens) {
		return nil, false, fmt.Errorf("/completion has returned the tokens %v, expected those of the vocabulary", response.Tokens)
	}
	return response.Tokens, response.StopType == "eos", nil
}

// fetchRest follows errIncomplete, and generates the tokens up to the limit again.
func (g *generation) fetchRest(ctx context.Context, client *upstream.Client, body completionRequest) (err error) {
	if body.Grammar, err = g.turn.FormatGBNF(ctx); err != nil {
		return err
	}
	var isEnd bool
	body.MaxTokens = g.remainingCount
	if g.pending, isEnd, err = g.fetchTokens(ctx, client, body); err != nil {
		return err
	}
	return g.releasePending(ctx, g.cutAtStopToken() || isEnd)
}

// respellPending follows errAmbiguous, and lets the model choose its likeliest tokens for the same text.
func (g *generation) respellPending(ctx context.Context, client *upstream.Client, body completionRequest) error {
	text := g.vocabulary.Decode(g.pending)
	body.Grammar, body.Temperature, body.MaxTokens = "root ::=", 0, len(g.pending)
	for _, character := range text {
		body.Grammar += fmt.Sprintf(` [\U%08x]`, character)
	}
	tokens, _, err := g.fetchTokens(ctx, client, body)
	if err != nil {
		return err
	}
	if g.vocabulary.Decode(tokens) == text { // Otherwise the model has sampled an unlikely spelling, and any is as good.
		g.pending = tokens
	}
	return g.releasePending(ctx, g.cutAtStopToken())
}
