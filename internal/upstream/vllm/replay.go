package vllm

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

const (
	// replayPauseFactor times the duration of a replay passes before the turn's next one.
	// A replay costs the server's only interpreter about 0.1 ms for each token of the turn.
	replayPauseFactor = 4
	// maxBatchTokens is the size of a batch above which the replays have fallen behind the stream.
	maxBatchTokens = 100
	// decoderContextTokens covers a character that is split over several tokens, and the space before a word.
	decoderContextTokens = 8
)

// replay parses a continued turn with the stateless derender endpoint, which reads the turn's whole output each time.
//
// The stream's own parsers have seen the earlier output only as a part of the prompt. They are wrong inside a
// character, a tag or a tool call, and may strip whitespace. Once both give the same text or reasoning
// for the same tokens, the stream's parsers have caught up. A stream without text never does.
type replay struct {
	client  *upstream.Client
	request *upstream.Request
	plan    *plan
	gate    *gate
	// state is the endpoint's stream_state, which precedes batch.
	state chat.Object
	// batch has the stream's chunks that are not yet replayed.
	batch      []upstream.Chunk
	nextAt     time.Time
	isComplete bool
}

func newReplay(client *upstream.Client, request *upstream.Request, plan *plan, gate *gate) *replay {
	return &replay{client: client, request: request, plan: plan, gate: gate}
}

func newTokenChunk(tokens []uint32, finishReason any) chat.Object {
	choice := chat.Object{"index": 0, "token_ids": tokens, "finish_reason": finishReason}
	if finishReason == "stop" && len(tokens) > 0 { // The server omits that token's text.
		choice["stop_reason"] = tokens[len(tokens)-1]
	}
	return chat.Object{"choices": []chat.Object{choice}}
}

// derenderTokens returns the output of tokens, and advances the state.
func (r *replay) derenderTokens(ctx context.Context, path string, prompt, tokens []uint32, finishReason any) (upstream.Chunk, error) {
	body := chat.Object{"stream": true, "model": r.request.Model, "prompt_token_ids": prompt, "generate_chunk": newTokenChunk(tokens, finishReason)}
	if r.state != nil {
		body["stream_state"] = r.state
	}
	if path == chatDerenderPath {
		body["chat_request"] = r.plan.chatRequest
	}
	var response struct {
		Chunk chat.Event  `json:"chunk"`
		State chat.Object `json:"stream_state"`
	}
	if err := r.client.PostJSON(ctx, path, body, &response); err != nil {
		return upstream.Chunk{}, err
	}
	r.state = response.State
	chunk, _, err := response.Chunk.ConvertChoice()
	chunk.Tokens = tokens
	return chunk, err
}

// restoreState computes the state after the earlier output. A server with parsers reads that output from it,
// and one without reads the position of its decoder.
func (r *replay) restoreState(ctx context.Context) error {
	tokens, output := r.request.Tokens, r.request.Tokens[r.request.OutputStart:]
	start := max(len(tokens)-decoderContextTokens, r.request.OutputStart)
	if _, err := r.derenderTokens(ctx, textDerenderPath, tokens[max(start-decoderContextTokens, 0):start], tokens[start:], nil); err != nil {
		return err
	}
	state := chat.Object{}
	maps.Copy(state, r.state)
	state["output_token_ids"], state["output_chunk_lens"] = output, slices.Repeat([]int{1}, len(output))
	r.state = state
	return nil
}

func (r *replay) addChunk(ctx context.Context, chunk upstream.Chunk, isLast bool) error {
	r.batch = append(r.batch, chunk)
	if !isLast && (r.gate.isHolding || time.Now().Before(r.nextAt)) {
		r.gate.reportProgress()
		return nil
	}
	var streamed upstream.Chunk
	for _, chunk := range r.batch {
		streamed.Append(chunk)
	}
	startedAt := time.Now()
	replayed, err := r.replayBatch(ctx, streamed, isLast)
	if err != nil {
		return err
	}
	replayed.Logprobs = streamed.Logprobs
	r.nextAt = time.Now().Add(replayPauseFactor * time.Since(startedAt))

	r.isComplete = !isLast && !r.gate.hasToolCall && !chat.HasToolCall(replayed) && hasEqualOutput(streamed, replayed)
	if r.isComplete {
		for _, chunk := range r.batch {
			r.gate.addChunk(chunk, false)
		}
	} else {
		// Replays that cannot keep up would only slow the server further. One at the end of the turn suffices.
		r.gate.isHolding = r.gate.isHolding || len(replayed.Tokens) > maxBatchTokens
		r.gate.addChunk(replayed, isLast)
	}
	r.batch = nil
	return nil
}

func (r *replay) replayBatch(ctx context.Context, streamed upstream.Chunk, isLast bool) (upstream.Chunk, error) {
	if r.state == nil {
		if err := r.restoreState(ctx); err != nil {
			return upstream.Chunk{}, err
		}
	}
	var finishReason any
	if streamed.Finish != engine.FinishNone {
		finishReason = "stop"
	} else if isLast {
		finishReason = "length"
	}
	if r.request.IsRaw {
		return r.derenderTokens(ctx, textDerenderPath, nil, streamed.Tokens, finishReason)
	}
	return r.derenderTokens(ctx, chatDerenderPath, r.request.Tokens[:r.request.OutputStart], streamed.Tokens, finishReason)
}

// hasEqualOutput is false for chunks without output.
func hasEqualOutput(a, b upstream.Chunk) bool {
	return len(a.Text)+len(a.Deltas) > 0 && bytes.Equal(a.Text, b.Text) &&
		slices.EqualFunc(a.Deltas, b.Deltas, func(a, b engine.Delta) bool { return a.Kind == b.Kind && bytes.Equal(a.Text, b.Text) })
}
