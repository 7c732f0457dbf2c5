package vllm

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/internal/upstream"
)

func startServer(t *testing.T, handler http.HandlerFunc) *upstream.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client, err := upstream.NewClient(upstream.Config{URL: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestDescribeNamesTheMissingFlag(t *testing.T) {
	client := startServer(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) })
	_, err := New(client).Describe(t.Context(), []upstream.Model{{ID: "model"}})
	if !errors.Is(err, upstream.ErrUnsupported) || !strings.Contains(err.Error(), "--enable-scale-out") {
		t.Errorf("error is %v, expected ErrUnsupported with the flag", err)
	}
}

func TestAbortIsNoFinish(t *testing.T) {
	client := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `data: {"choices":[{"token_ids":[1],"text":"a","finish_reason":"abort"}]}`+"\n\n")
	})
	request := &upstream.Request{IsRaw: true, Tokens: []uint32{1}, OutputStart: 1, MaxTokens: 5}
	err := New(client).Generate(t.Context(), request, func(chunk upstream.Chunk) { t.Errorf("got the chunk %+v", chunk) })
	if err == nil || errors.Is(err, engine.ErrInvalidInput) {
		t.Errorf("error is %v, expected a failure of the server", err)
	}
}

// The server has no chat template.
func TestPlainPromptGetsNoParser(t *testing.T) {
	client := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		var body struct {
			Mode string `json:"output_mode"`
		}
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil || body.Mode != "text" {
			writer.WriteHeader(http.StatusBadRequest)
		}
	})
	request := &upstream.Request{IsPlainText: true, Tokens: []uint32{1}, OutputStart: 1, MaxTokens: 5}
	if err := New(client).Generate(t.Context(), request, func(upstream.Chunk) {}); err != nil {
		t.Error(err)
	}
}

// listChunks returns those of a turn with a prompt of ten tokens, whose stream ends with usage.
func listChunks(t *testing.T, usage string) (chunks []upstream.Chunk) {
	client := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `data: {"choices":[{"token_ids":[1],"text":"a"}]}`+"\n\n", `data: {"choices":[{"token_ids":[2],"finish_reason":"stop"}]}`+"\n\n",
			`data: {"choices":[],"usage":`+usage+"}\n\n")
	})
	request := &upstream.Request{IsRaw: true, Tokens: make([]uint32, 10), OutputStart: 10, MaxTokens: 5}
	if err := New(client).Generate(t.Context(), request, func(chunk upstream.Chunk) { chunks = append(chunks, chunk) }); err != nil {
		t.Fatal(err)
	}
	return chunks
}

func TestServerDecidesPrefilledTokens(t *testing.T) {
	for usage, expected := range map[string]int{`{"prompt_tokens_details":{"cached_tokens":4}}`: 6, `{"prompt_tokens":10}`: 10} {
		if chunks := listChunks(t, usage); chunks[len(chunks)-1].PrefilledTokens != expected {
			t.Errorf("the usage %s gives the chunks %+v, expected %d prefilled tokens", usage, chunks, expected)
		}
	}
}

// A cancel, a stop string or a failover can end the stream after any token, and the node then keeps its own estimate.
func TestInterruptedTurnHasTheServersCachedTokens(t *testing.T) {
	var violations []string
	if first := listChunks(t, `{"prompt_tokens_details":{"cached_tokens":4}}`)[0]; first.PrefilledTokens != 6 {
		violations = append(violations, "the first token lacks the count of prefilled tokens")
	}
	knownissue.Issue{Violation: "lacks the count of prefilled tokens$"}.CheckViolations(t, violations...)
}

// In each text, r is a token of reasoning, t of text, c of a call, and _ one without output. A capital is held.
func TestGateHoldsFromTheLastChunkThatMayBeInsideTheGrammar(t *testing.T) {
	for _, test := range []struct {
		grammar  grammarScope
		expected string
	}{
		{grammarNone, "rr_tt_cc"}, {grammarToolCalls, "rr_t_tT_CC"}, {grammarToolCalls, "ttTT"}, {grammarAnswer, "r_rR_TT"}, {grammarAll, "RR_TT"},
	} {
		var actual string
		g := &gate{grammar: test.grammar, emit: func(chunk upstream.Chunk) {
			for _, token := range chunk.Tokens {
				if text := string(rune(token)); chunk.IsHeld {
					actual += strings.ToUpper(text)
				} else {
					actual += text
				}
			}
		}}
		for index, kind := range strings.ToLower(test.expected) {
			chunk := map[rune]upstream.Chunk{
				'r': {Deltas: []engine.Delta{{Kind: engine.DeltaReasoning}}}, 't': {Text: []byte("t")}, 'c': {Deltas: []engine.Delta{{Kind: engine.DeltaToolName}}},
			}[kind]
			chunk.Tokens = []uint32{uint32(kind)}
			g.addChunk(chunk, index == len(test.expected)-1)
		}
		if actual != test.expected {
			t.Errorf("grammar %d gives %q, expected %q", test.grammar, actual, test.expected)
		}
	}
}

// newTestReplay returns a replay whose endpoint gives "a" for each token, and the count of its requests for them.
func newTestReplay(t *testing.T, emit func(upstream.Chunk)) (*replay, *atomic.Int64) {
	var replayCount atomic.Int64
	client := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		var body struct {
			Chunk struct {
				Choices []struct {
					Tokens []uint32 `json:"token_ids"`
				}
			} `json:"generate_chunk"`
		}
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
			t.Error(err)
			return
		}
		replayCount.Add(1)
		fmt.Fprintf(writer, `{"stream_state":{},"chunk":{"choices":[{"text":%q}]}}`, strings.Repeat("a", len(body.Chunk.Choices[0].Tokens)))
	})
	request, g := &upstream.Request{Tokens: []uint32{1, 2}, OutputStart: 1, IsRaw: true}, &gate{emit: emit}
	return &replay{client: client, request: request, gate: g, passChunk: g.passChunk, tokens: request.Tokens, replayedCount: 2, stateCount: 2}, &replayCount
}

func TestReplayEndsWhenTheStreamAgrees(t *testing.T) {
	var actual upstream.Chunk
	r, _ := newTestReplay(t, actual.Append)
	for index, text := range []string{"", "wrong", "a"} {
		r.nextAt = time.Time{}
		if err := r.addChunk(t.Context(), upstream.Chunk{Tokens: []uint32{1}, Text: []byte(text)}, false); err != nil || r.isComplete != (index == 2) {
			t.Fatalf("after %q, error is %v and isComplete %v", text, err, r.isComplete)
		}
	}
	if string(actual.Text) != "aaa" || actual.IsHeld {
		t.Errorf("output is %+v, expected aaa", actual)
	}
}

func TestReplayThatFallsBehindWaitsForTheEnd(t *testing.T) {
	const chunkCount = 5
	var actual upstream.Chunk
	r, replayCount := newTestReplay(t, actual.Append)
	tokens := slices.Repeat([]uint32{1}, maxBatchTokens+1)
	for index := range chunkCount {
		r.nextAt = time.Time{}
		if err := r.addChunk(t.Context(), upstream.Chunk{Tokens: tokens}, index == chunkCount-1); err != nil {
			t.Fatal(err)
		}
	}
	if len(actual.Text) != chunkCount*len(tokens) || !actual.IsHeld || replayCount.Load() != 2 {
		t.Errorf("%d replays gave %d bytes with IsHeld %v, expected 2 and %d held bytes", replayCount.Load(), len(actual.Text), actual.IsHeld, chunkCount*len(tokens))
	}
}
