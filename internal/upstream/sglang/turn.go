package sglang

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

const (
	// decoderContextTokens of the prompt precede the output when it is decoded, which keeps the space before its first word.
	decoderContextTokens  = 5
	progressCheckInterval = upstream.DefaultProgressTimeout / 6
)

// errAnswerStarts ends the text completion of a constrained turn.
var errAnswerStarts = errors.New("the answer starts")

// turn is one call of Generate. Its Chunk.State is textSize.
type turn struct {
	*driver
	server  *server
	request *upstream.Request
	emit    func(upstream.Chunk)
	tools   []engine.Tool
	// isConstrained reports that a chat completion generates the answer.
	isConstrained      bool
	skipsControlTokens bool

	// tokens is the context. Its last tokens are not yet emitted if they are in pending.
	tokens   []uint32
	pending  upstream.Chunk
	splitter splitter
	// textSize is the number of bytes that splitter has read.
	textSize int
	// isMisaligned reports that the stream started inside a character, so its text is wrong up to the end of one.
	isMisaligned bool
}

func (t *turn) generate(ctx context.Context) error {
	parameters, format := t.request.Parameters, t.server.format
	t.splitter.phase, t.skipsControlTokens = phaseAnswer, true
	if !t.request.IsRaw {
		t.tools = chat.ListCallableTools(parameters)
		if t.server.ReasoningParser != "" && !format.hasReasoningTags {
			return t.completeChat(ctx)
		}
		t.isConstrained = t.server.needsGrammar(parameters)
		t.splitter.phase, t.skipsControlTokens = format.findInitialPhase(t.tokens[:t.request.OutputStart]), len(t.tools) == 0 && !format.hasReasoningTags
		if len(t.tools) > 0 {
			t.splitter.callStart = format.callStart
		}
	}
	if len(t.tokens) > t.request.OutputStart {
		if err := t.restoreSplitter(ctx); err != nil {
			return err
		}
	}
	if !t.isConstrained || t.splitter.phase != phaseAnswer {
		if err := t.completeText(ctx); !errors.Is(err, errAnswerStarts) {
			return err
		}
	}
	return t.completeChat(ctx)
}

// decodeOutput returns the text of the output in tokens.
func (t *turn) decodeOutput(ctx context.Context, tokens []uint32) (string, error) {
	start := max(t.request.OutputStart-decoderContextTokens, 0)
	prefix, err := t.DecodeTokens(ctx, "", tokens[start:t.request.OutputStart], t.skipsControlTokens)
	if err != nil {
		return "", err
	}
	text, err := t.DecodeTokens(ctx, "", tokens[start:], t.skipsControlTokens)
	return strings.TrimPrefix(text, prefix), err
}

func endsInsideCharacter(text string) bool { return strings.HasSuffix(text, string(utf8.RuneError)) }

func (t *turn) restoreSplitter(ctx context.Context) error {
	text, err := t.decodeOutput(ctx, t.tokens)
	size, _ := binary.Uvarint(t.request.State)
	t.textSize = int(min(size, uint64(len(text))))
	t.splitter.addText(&upstream.Chunk{}, text[:t.textSize])
	t.isMisaligned = t.textSize < len(text)
	return err
}

func (t *turn) createBody() chat.Object {
	request := t.request
	body := chat.NewSamplingOptions(request.Parameters, len(t.tokens)-request.OutputStart, request.MaxTokens-(len(t.tokens)-len(request.Tokens)))
	body["model"], body["stream"], body["cache_salt"] = t.server.model, true, request.CacheScope
	body["return_cached_tokens_details"] = true
	if request.Model != t.server.model {
		body["lora_path"] = request.Model
	}
	// One seed moves the whole batch to a slower sampler, which a deterministic server always uses.
	if t.server.IsDeterministic {
		body["seed"] = request.Seed
	}
	return body
}

// extension is the field sglext of the events at the end of a stream.
type extension struct {
	Tokens [][]uint32 `json:"output_ids"`
	// Cached is absent if no token was cached.
	Cached struct {
		Device  int `json:"device"`
		Host    int `json:"host"`
		Storage int `json:"storage"`
	} `json:"cached_tokens_details"`
}

func (e *extension) countCachedTokens() int {
	return e.Cached.Device + e.Cached.Host + e.Cached.Storage
}

// reportPrefill follows a complete stream, for which the server has found cachedCount tokens in its cache.
func (t *turn) reportPrefill(cachedCount int) {
	t.emit(upstream.Chunk{PrefilledTokens: max(len(t.request.Tokens)-cachedCount, 0)})
}

// completeText streams the rest of the turn, or the reasoning of a constrained one.
func (t *turn) completeText(ctx context.Context) error {
	body := t.createBody()
	body["prompt"], body["return_token_ids"], body["skip_special_tokens"] = t.tokens, true, t.skipsControlTokens
	hasRawSchema := t.request.IsRaw && len(t.request.Parameters.Schema) > 0
	if hasRawSchema {
		body["json_schema"] = string(t.request.Parameters.Schema)
	}
	if t.isConstrained {
		body["stop_token_ids"] = append([]uint32{t.server.format.endToken}, t.request.Parameters.StopTokens...)
	}
	// An event's token IDs can be ahead of its text and its finish_reason, but its count of tokens is not.
	body["stream_options"] = chat.Object{"continuous_usage_stats": true}
	type textEvent struct {
		chat.Event
		Usage struct {
			TokenCount int `json:"completion_tokens"`
		} `json:"usage"`
		Extension extension `json:"sglext"`
	}
	var tokens []uint32
	var lastError error
	usedCount, cachedCount := 0, 0
	err := upstream.PostStream(ctx, t.client, "/v1/completions", body, func(event *textEvent) error {
		cachedCount += event.Extension.countCachedTokens()
		chunk, isLast, err := event.ConvertChoice()
		if err != nil || len(event.Choices) == 0 {
			return err
		}
		tokens = append(tokens, chunk.Tokens...)
		count := min(max(event.Usage.TokenCount-usedCount, 0), len(tokens))
		if isLast {
			count = len(tokens)
		}
		chunk.Tokens, tokens, usedCount = tokens[:count], tokens[count:], usedCount+count
		t.pending.IsHeld = hasRawSchema
		if err := t.addChunk(ctx, chunk, isLast); !isLast || !errors.Is(err, errAnswerStarts) {
			return err
		}
		lastError = errAnswerStarts // The count of cached tokens follows.
		return nil
	})
	if err != nil {
		return err
	}
	t.reportPrefill(cachedCount)
	return lastError
}

func (t *turn) addChunk(ctx context.Context, chunk upstream.Chunk, isLast bool) error {
	t.tokens, t.pending.Tokens = append(t.tokens, chunk.Tokens...), append(t.pending.Tokens, chunk.Tokens...)
	text := string(chunk.Text)
	if t.isMisaligned {
		tokens := t.tokens
		if chunk.Finish != engine.FinishNone {
			tokens = tokens[:len(tokens)-1]
		}
		output, err := t.decodeOutput(ctx, tokens)
		if err != nil {
			return err
		}
		text, t.isMisaligned = "", endsInsideCharacter(output) && !isLast
		if !t.isMisaligned {
			text = output[min(t.textSize, len(output)):]
		}
	}
	t.textSize += len(text)
	t.splitter.addText(&t.pending, text)

	switch {
	case t.isConstrained && t.splitter.phase != phaseReasoning && (t.splitter.phase == phaseAnswer || isLast):
		// The model does not reason, so the grammar applies from its first token.
		t.tokens, t.pending, t.splitter = t.tokens[:len(t.tokens)-len(t.pending.Tokens)], upstream.Chunk{}, splitter{}
		return errAnswerStarts
	case t.isConstrained && chunk.Finish != engine.FinishNone && len(chunk.Tokens) > 0 && t.tokens[len(t.tokens)-1] == t.server.format.endToken:
		// The server starts a grammar when it generates this token, so it has to do that again.
		t.tokens, t.pending.Tokens = t.tokens[:len(t.tokens)-1], t.pending.Tokens[:len(t.pending.Tokens)-1]
		chat.AddDelta(&t.pending, engine.DeltaReasoning, string(t.splitter.withheld))
		return errAnswerStarts
	case isLast:
		if err := t.parseWithheld(ctx); err != nil {
			return err
		}
		t.finishTurn(chunk.Finish)
	case t.splitter.phase == phaseUndecided:
		t.emit(upstream.Chunk{})
	case len(t.pending.Tokens) > 0:
		t.pending.State = binary.AppendUvarint(nil, uint64(t.textSize))
		t.emit(t.pending)
		t.pending = upstream.Chunk{}
	}
	return nil
}

// parseWithheld adds the end of the turn to pending.
func (t *turn) parseWithheld(ctx context.Context) (err error) {
	var reasoning string
	answer := string(t.splitter.withheld)
	if t.splitter.phase == phaseReasoning {
		if reasoning, answer = answer, ""; t.splitter.hasCall {
			if reasoning, answer, err = t.separateReasoning(ctx, t.server, reasoningStart+reasoning); err != nil {
				return err
			}
		}
	}
	chat.AddDelta(&t.pending, engine.DeltaReasoning, reasoning)
	parsed := upstream.Chunk{Text: []byte(answer)}
	if t.splitter.hasCall {
		parsed, err = t.parseCalls(ctx, t.server, t.tools, answer)
	}
	t.pending.Append(parsed)
	return err
}

// completeChat generates the rest of the turn with the server's grammar and parsers.
func (t *turn) completeChat(ctx context.Context) error {
	messages := []engine.Message{chat.PlaceholderMessage}
	if len(t.tokens) > t.request.OutputStart {
		// The server ignores the messages for input_ids, but reads from the last one that reasoning is open.
		messages = append(messages, engine.Message{Role: engine.RoleAssistant, Text: reasoningStart})
	}
	body := chat.NewRequest(t.server.model, t.request.Parameters, t.tools, messages...)
	maps.Copy(body, t.createBody())
	body["input_ids"], body["return_output_ids_in_sglext"], body["continue_final_message"] = t.tokens, true, len(messages) > 1
	type chatEvent struct {
		chat.Event
		Extension extension `json:"sglext"`
	}
	defer t.startProgressChecks(ctx)()
	var finish engine.Finish
	cachedCount := 0
	err := upstream.PostStream(ctx, t.client, "/v1/chat/completions", body, func(event *chatEvent) error {
		cachedCount += event.Extension.countCachedTokens()
		chunk, isLast, err := event.ConvertChoice()
		if err != nil {
			return err
		}
		if isLast {
			finish = chunk.Finish
		}
		if t.pending.Append(chunk); len(event.Extension.Tokens) == 0 {
			t.emit(upstream.Chunk{})
			return nil
		}
		t.pending.Tokens = append(t.pending.Tokens, event.Extension.Tokens[0]...)
		t.finishTurn(finish)
		return nil
	})
	if err == nil {
		t.reportPrefill(cachedCount)
	}
	return err
}

// startProgressChecks reports progress while the server generates, because a parser may send nothing during
// a long tool call. /health succeeds once the server's scheduler has sent output for any request.
func (t *turn) startProgressChecks(ctx context.Context) (stopChecks func()) {
	ctx, cancel := context.WithCancel(ctx)
	var mutex sync.Mutex
	emit := t.emit
	t.emit = func(chunk upstream.Chunk) {
		mutex.Lock()
		defer mutex.Unlock()
		emit(chunk)
	}
	var checks sync.WaitGroup
	checks.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(progressCheckInterval):
			}
			if t.client.CheckHealth(ctx, "/health") == nil {
				t.emit(upstream.Chunk{IsPrefilling: true}) // The phase is unknown, and this one is the earlier.
			}
		}
	})
	return func() {
		cancel()
		checks.Wait()
	}
}

// finishTurn emits pending as the last chunk.
func (t *turn) finishTurn(finish engine.Finish) {
	chunk := t.pending
	if chunk.Finish = finish; finish != engine.FinishNone && chat.HasToolCall(chunk) {
		chunk.Finish = engine.FinishToolCalls
	}
	if t.request.Parameters.SingleToolCall { // The server applies parallel_tool_calls only with some grammars.
		chunk.Deltas = chat.CutAfterFirstCall(chunk.Deltas)
	}
	chunk.IsHeld = true // The server may have cut the turn short, and textSize does not cover this output.
	t.emit(chunk)
}
