package vllm

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

const (
	// replayPauseFactor times the duration of a replay passes before the turn's next one.
	// A step costs the server's only interpreter about 0.1 ms for each token of the turn.
	replayPauseFactor = 4
	// maxBatchTokens is the size of a batch above which the replays have fallen behind the stream.
	maxBatchTokens = 100
	// decoderContextTokens covers a character that is split over several tokens, and the space before a word.
	decoderContextTokens = 8
	// minSpan is the fewest tokens for which one step saves requests.
	minSpan = 4
)

// replay parses a continued turn with the stateless derender endpoint, which reads the turn's whole output each time.
//
// The stream's own parsers have seen the earlier output only as a part of the prompt. They are wrong inside a
// character, a tag or a tool call, and may strip whitespace. Once both give the same text or reasoning
// for the same tokens, the stream's parsers have caught up. A stream without text never does.
//
// Several parsers lose output if a step has more than one token and enters or leaves a call. So a step has several
// tokens only if the parser passes them through unchanged, as it does with the single tokens before and after them.
type replay struct {
	client  *upstream.Client
	speller *chat.Speller
	request *upstream.Request
	plan    *plan
	gate    *gate
	// passChunk leads to gate.
	passChunk func(ctx context.Context, chunk upstream.Chunk, isLast bool) error
	// tokens is the context, of which the first replayedCount precede batch.
	tokens        []uint32
	replayedCount int
	// state is the endpoint's stream_state after stateCount of tokens.
	state      chat.Object
	stateCount int
	// batch has the stream's chunks that are not yet replayed.
	batch      []upstream.Chunk
	nextAt     time.Time
	isComplete bool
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
	chunk.Tokens = slices.Clip(tokens)
	return chunk, err
}

// runStep returns the output of the tokens from start to end, as one step after a step for each earlier token. A server
// with parsers reads the earlier output from the state, and one without reads the position of its decoder.
func (r *replay) runStep(ctx context.Context, start, end int, finishReason any) (upstream.Chunk, error) {
	outputStart := r.request.OutputStart
	if r.stateCount != start {
		first := max(start-decoderContextTokens, outputStart)
		r.state = nil
		if _, err := r.derenderTokens(ctx, textDerenderPath, r.tokens[max(first-decoderContextTokens, 0):first], r.tokens[first:start], nil); err != nil {
			return upstream.Chunk{}, err
		}
	}
	if r.stateCount = end; r.request.IsRaw {
		return r.derenderTokens(ctx, textDerenderPath, nil, r.tokens[start:end], finishReason)
	}
	state := chat.Object{}
	maps.Copy(state, r.state)
	state["output_token_ids"], state["output_chunk_lens"] = r.tokens[outputStart:start], slices.Repeat([]int{1}, start-outputStart)
	r.state = state
	r.gate.reportProgress()
	return r.derenderTokens(ctx, chatDerenderPath, r.tokens[:outputStart], r.tokens[start:end], finishReason)
}

func (r *replay) addChunk(ctx context.Context, chunk upstream.Chunk, isLast bool) error {
	r.batch, r.tokens = append(r.batch, chunk), append(r.tokens, chunk.Tokens...)
	if !isLast && (r.gate.isHolding || time.Now().Before(r.nextAt)) {
		r.gate.reportProgress()
		return nil
	}
	var streamed, replayed upstream.Chunk
	for _, chunk := range r.batch {
		streamed.Append(chunk)
	}
	var finishReason any
	if streamed.Finish != engine.FinishNone {
		finishReason = "stop"
	} else if isLast {
		finishReason = "length"
	}
	startedAt := time.Now()
	steps, err := r.replayBatch(ctx, finishReason)
	if err != nil {
		return err
	}
	r.nextAt = time.Now().Add(replayPauseFactor * time.Since(startedAt))
	for index := range steps {
		if count := len(replayed.Tokens); len(streamed.Logprobs) > 0 {
			steps[index].Logprobs = streamed.Logprobs[count:][:len(steps[index].Tokens)]
		}
		replayed.Append(steps[index])
	}

	r.isComplete = !isLast && !r.gate.hasToolCall && !chat.HasToolCall(replayed) && hasEqualOutput(streamed, replayed)
	if r.isComplete {
		steps = r.batch
	} else {
		// Replays that cannot keep up would only slow the server further. One at the end of the turn suffices.
		r.gate.isHolding = r.gate.isHolding || len(replayed.Tokens) > maxBatchTokens
	}
	r.batch, r.replayedCount = nil, len(r.tokens)
	for index, step := range steps {
		if err := r.passChunk(ctx, step, isLast && index == len(steps)-1); err != nil {
			return err
		}
	}
	return nil
}

// replayBatch returns at least one step. finishReason applies to the last.
func (r *replay) replayBatch(ctx context.Context, finishReason any) (steps []upstream.Chunk, _ error) {
	start, end := r.replayedCount, len(r.tokens)
	if r.request.IsRaw {
		step, err := r.runStep(ctx, start, end, finishReason)
		return []upstream.Chunk{step}, err
	}
	for span := minSpan; start < end-1; {
		var next []upstream.Chunk
		var err error
		if spanEnd := min(start+span, end-2); len(steps) > 0 && spanEnd-start >= minSpan {
			if next, span, err = r.replaySpan(ctx, steps[len(steps)-1], start, spanEnd); err != nil {
				return nil, err
			}
		}
		if len(next) == 0 {
			step, err := r.runStep(ctx, start, start+1, nil)
			if err != nil {
				return nil, err
			}
			next = append(next, step)
		}
		for _, step := range next {
			steps, start = append(steps, step), start+len(step.Tokens)
		}
	}
	last, err := r.runStep(ctx, start, end, finishReason)
	return append(steps, last), err
}

// replaySpan returns a step for the tokens from start to end and one for the next token, if those and previous pass
// their tokens through. It also returns the size of the next span.
func (r *replay) replaySpan(ctx context.Context, previous upstream.Chunk, start, end int) (steps []upstream.Chunk, span int, _ error) {
	if !previous.HasOutput() {
		return nil, end - start, nil
	}
	texts, err := r.speller.SpellSequences(ctx, previous.Tokens, r.tokens[start:end], r.tokens[end:end+1])
	if err != nil {
		return nil, 0, err
	}
	kind, isUnchanged := findUnchangedKind(previous, texts[0])
	if !isUnchanged {
		return nil, end - start, nil
	}
	for index, bounds := range [][2]int{{start, end}, {end, end + 1}} {
		step, err := r.runStep(ctx, bounds[0], bounds[1], nil)
		if stepKind, isUnchanged := findUnchangedKind(step, texts[1+index]); err != nil || !isUnchanged || stepKind != kind {
			return nil, max((end-start)/2-1, minSpan), err
		}
		steps = append(steps, step)
	}
	return steps, 2 * (end - start), nil
}

// findUnchangedKind reports whether the only output of step is spelled, and returns its kind, which is 0 for text.
// A parser of another format escapes the text of an argument for JSON.
func findUnchangedKind(step upstream.Chunk, spelled string) (_ engine.DeltaKind, isUnchanged bool) {
	if len(step.Deltas) != 1 || len(step.Text) > 0 {
		return 0, len(step.Deltas) == 0 && spelled != "" && string(step.Text) == spelled
	}
	delta, unescaped := step.Deltas[0], ""
	isEscaped := delta.Kind == engine.DeltaToolArguments && json.Unmarshal([]byte(`"`+string(delta.Text)+`"`), &unescaped) == nil && unescaped == spelled
	return delta.Kind, delta.Kind != engine.DeltaToolName && (isEscaped || string(delta.Text) == spelled)
}

// hasEqualOutput is false for chunks without output, and for whitespace, after which a parser may still expect a call.
func hasEqualOutput(a, b upstream.Chunk) bool {
	return len(bytes.TrimSpace(a.Text))+len(a.Deltas) > 0 && bytes.Equal(a.Text, b.Text) &&
		slices.EqualFunc(a.Deltas, b.Deltas, func(a, b engine.Delta) bool { return a.Kind == b.Kind && bytes.Equal(a.Text, b.Text) })
}
