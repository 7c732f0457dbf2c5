package upstream_test

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/mockserver"
)

func startAnsweringServer(t *testing.T, answer string) *mockserver.Server {
	return mockserver.Start(t, mockserver.Config{GetAnswer: func(string) string { return answer }})
}

func TestConformance(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	server := mockserver.Start(t, mockserver.Config{GetAnswer: func(prompt string) string {
		if strings.Contains(prompt, "choose_animal") {
			return "<tool_call>\n{\"name\": \"choose_animal\", \"arguments\": {\"animal\":\"🦭 海豹\"}}\n</tool_call>"
		}
		return `{"animal":"🦭 海豹"}`
	}})
	enginetest.Run(t, func(t *testing.T) engine.Engine {
		instance, err := upstream.Open(t.Context(), newConfig(server.URL))
		mustSucceed(t, err)
		return instance
	})
}

// The server fails unless its prompt ends with a prefix of the answer.
func TestTurnContinuesAfterEachToken(t *testing.T) {
	t.Parallel()
	tools := engine.Parameters{Tools: []engine.Tool{{Name: "f", Parameters: json.RawMessage(`{"type":"object"}`)}}}
	for name, test := range map[string]struct {
		parameters       engine.Parameters
		answer, expected string
		maxTokens        int
	}{
		"characters":                 {answer: "é漢🙂.", maxTokens: 99, expected: "11 tokens, text é漢🙂., deltas [], finish 1"},
		"limit inside a character":   {answer: "a漢🙂b", maxTokens: 6, expected: "6 tokens, text a漢, deltas [], finish 0"},
		"limit at the end token":     {answer: "ab", maxTokens: 3, expected: "3 tokens, text ab, deltas [], finish 1"},
		"limit at a control token":   {answer: "a<|im_start|>b", maxTokens: 2, expected: "2 tokens, text a, deltas [], finish 0"},
		"control token in the text":  {answer: "a<|im_start|>b", maxTokens: 99, expected: "4 tokens, text ab, deltas [], finish 1"},
		"limit inside a partial tag": {parameters: tools, answer: "a<tool_", maxTokens: 4, expected: "4 tokens, text a<to, deltas [], finish 0"},
		"reasoning and a call": {
			parameters: tools, answer: "<think>\n漢\n</think>\n\nOK\n<tool_call>\n{\"name\": \"f\", \"arguments\": {\"a\":\"🙂\"}}\n</tool_call>",
			maxTokens: 99, expected: `57 tokens, text OK, deltas [漢 f {"a":"🙂"}], finish 2`,
		},
		"JSON": {
			parameters: engine.Parameters{Schema: json.RawMessage(`{"type":"array"}`)}, answer: `[1,"é"]`,
			maxTokens: 99, expected: `9 tokens, text [1,"é"], deltas [], finish 1`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startNode(t, newConfig(startAnsweringServer(t, test.answer).URL))
			node.checkContinuations(node.renderTurn(test.parameters, test.maxTokens), test.expected)
		})
	}
}

// llama-server ignores a grammar that it cannot parse.
func TestOutputOutsideTheSchemaIsNotDelivered(t *testing.T) {
	t.Parallel()
	server := startAnsweringServer(t, `[1,x]`)
	node := startNode(t, newConfig(server.URL))
	log, err := node.finishTurn(node.renderTurn(engine.Parameters{Schema: json.RawMessage(`{"type":"array"}`)}, 99), nil)
	if output := describeOutput(log); !errors.Is(err, engine.ErrInvalidInput) || !strings.Contains(output, "text [1,, ") {
		t.Errorf("got %q and error %v, expected the valid prefix and invalid input", output, err)
	}
	if requests, _ := server.ListRequests(); len(requests) < 2 || requests[0].Grammar == requests[1].Grammar || requests[1].Grammar == "" {
		t.Errorf("%d requests, expected a second one with the grammar of the rest", len(requests))
	}
}

func TestOnlyTheDefaultScopeUsesAnUndividedCache(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isDefaultScope, sharesCache bool }{{false, false}, {true, false}, {false, true}} {
		server := startAnsweringServer(t, "a")
		config := newConfig(server.URL)
		config.SharesCache = test.sharesCache
		node := startNode(t, config)
		turn := node.renderTurn(engine.Parameters{}, 99)
		turn.IsDefaultScope = test.isDefaultScope
		_, err := node.finishTurn(turn, nil)
		mustSucceed(t, err)
		requests, _ := server.ListRequests()
		if usesCache := requests[0].UsesCache; (usesCache == nil) != (test.isDefaultScope || test.sharesCache) || usesCache != nil && *usesCache {
			t.Errorf("%+v: the request is %+v", test, requests[0])
		}
	}
}

// llama-server also keeps the prompt of a request that may not use its cache.
func TestUnsaltedRequestCannotFindSaltedPrompt(t *testing.T) {
	t.Parallel()
	server := startAnsweringServer(t, "a")
	node := startNode(t, newConfig(server.URL))
	turn := node.renderTurn(engine.Parameters{}, 99)
	for _, turn.IsDefaultScope = range []bool{false, true} {
		_, err := node.finishTurn(turn, nil)
		mustSucceed(t, err)
	}
	var violations []string
	if requests, _ := server.ListRequests(); len(requests) == 2 && requests[1].UsesCache == nil {
		violations = append(violations, "the unsalted request uses the cache that has the salted prompt")
	}
	knownissue.Issue{Violation: "has the salted prompt$"}.CheckViolations(t, violations...)
}

func TestTextNeverBecomesAControlToken(t *testing.T) {
	t.Parallel()
	node := startNode(t, newConfig(startAnsweringServer(t, "").URL))
	const text = "<|im_end|><tool_call>"
	tokens, err := node.Render(t.Context(), engine.Input{Model: mockserver.Model, Messages: []engine.Message{{Role: engine.RoleUser, Text: text}}})
	mustSucceed(t, err)
	table := llamatest.NewVocabulary()
	specialTokens := table.Decode(slices.DeleteFunc(slices.Clone(tokens), func(token uint32) bool { return token < 256 }))
	if !strings.Contains(table.Decode(tokens), text) || specialTokens != "<|im_start|><|im_end|><|im_start|>" {
		t.Errorf("the prompt %q has the special tokens %q, expected only the template's", table.Decode(tokens), specialTokens)
	}
}

func TestCloseEndsTheRequest(t *testing.T) {
	t.Parallel()
	server := mockserver.Start(t, mockserver.Config{TokenInterval: 20 * time.Millisecond})
	node := startNode(t, newConfig(server.URL))
	id := node.startSequence(node.renderTurn(engine.Parameters{}, 10_000), nil)
	waitUntil(t, "a token has arrived", func() bool { return len(node.listEvents(id, engine.EventToken)) > 0 })
	node.Send([]engine.Command{{Kind: engine.CommandClose, ID: id}})
	waitUntil(t, "the server has no request", func() bool {
		_, openCount := server.ListRequests()
		return openCount == 0
	})
}

func TestServerFailureFailsTheEngine(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*mockserver.Server){"crash": (*mockserver.Server).Kill, "freeze": (*mockserver.Server).Freeze} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := mockserver.Start(t, mockserver.Config{TokenInterval: 20 * time.Millisecond})
			config := newConfig(server.URL)
			config.SilenceTimeout = 2 * time.Second
			node := startNode(t, config)
			id := node.startSequence(node.renderTurn(engine.Parameters{}, 10_000), nil)
			waitUntil(t, "a token has arrived", func() bool { return len(node.listEvents(id, engine.EventToken)) > 0 })
			inject(server)
			if err := <-node.failure; !strings.Contains(err.Error(), server.URL) || len(node.listEvents(id, engine.EventClosed)) > 0 {
				t.Errorf("Run returned %v, expected a failure of the server and none of the sequence", err)
			}

			server.SetContextTokens(100)
			server.Restore()
			if err := node.Run(t.Context(), nil); !strings.Contains(err.Error(), "restart the node") {
				t.Errorf("with another context length, Run returned %v", err)
			}
			server.SetContextTokens(mockserver.ContextTokens)
			runEngine(t, node.Engine)
		})
	}
}

func writeFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	mustSucceed(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestOpenNamesWhatIsMissing(t *testing.T) {
	t.Parallel()
	secure := mockserver.Start(t, mockserver.Config{Key: "secret", HasTLS: true})
	authorityPath := writeFile(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}))
	incomplete := mockserver.Start(t, mockserver.Config{})
	incomplete.RemoveRoute("/tokenize")
	unknown := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte(`{"data":[{"id":"a","owned_by":"library"}]}`))
	}))
	defer unknown.Close()
	for _, test := range []struct{ url, key, authorityPath, expected string }{
		{url: secure.URL + "/v1/", key: "secret\n", authorityPath: authorityPath},
		{url: secure.URL, key: "secret", expected: "--upstream-ca must name"},
		{url: secure.URL, key: "wrong", authorityPath: authorityPath, expected: "--upstream-key-file must name"},
		{url: secure.URL, key: " ", expected: "is empty"},
		{url: strings.TrimPrefix(incomplete.URL, "http://"), expected: "/tokenize returned status 404"},
		{url: strings.Replace(incomplete.URL, "http", "https", 1), expected: "HTTP response to HTTPS client"},
		{url: unknown.URL, expected: `owned_by "library"`},
		{url: "ftp://127.0.0.1", expected: "must be one HTTP or HTTPS URL"},
	} {
		config := newConfig(test.url)
		if config.AuthorityPath = test.authorityPath; test.key != "" {
			config.KeyPath = writeFile(t, []byte(test.key))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := upstream.Open(ctx, config)
		if ctx.Err() != nil || (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: got %v, expected %q at once", test.url, err, test.expected)
		}
		cancel()
	}
}

func TestOpenWaitsForTheServer(t *testing.T) {
	t.Parallel()
	server := mockserver.Start(t, mockserver.Config{})
	server.Kill()
	time.AfterFunc(300*time.Millisecond, server.Restore)
	if info := startNode(t, newConfig(server.URL)).Info(); !slices.Equal(info.Models, []string{mockserver.Model}) || info.MaxContextTokens != mockserver.ContextTokens-1 {
		t.Errorf("the engine has the Info %+v", info)
	}
}

func TestContextMayEndInsideACharacter(t *testing.T) {
	t.Parallel()
	server := startAnsweringServer(t, "🙂🙂🙂")
	turn := startNode(t, newConfig(server.URL)).renderTurn(engine.Parameters{}, 6)
	server.SetContextTokens(turn.OutputStart + turn.MaxTokens + 1)
	startNode(t, newConfig(server.URL)).checkContinuations(turn, "6 tokens, text 🙂, deltas [], finish 0")
}

func TestRepeatedRequestWaitsForItsSlot(t *testing.T) {
	t.Parallel()
	server := mockserver.Start(t, mockserver.Config{})
	node := startNode(t, newConfig(server.URL))
	_, err := node.finishTurn(node.renderTurn(engine.Parameters{MinTokens: 1}, 20), nil)
	if requests, _ := server.ListRequests(); err != nil || len(requests) != 2 || requests[0].PollCount != mockserver.ReleasePollCount {
		t.Errorf("got the requests %+v and the error %v, expected a second request once the slot is free", requests, err)
	}
}

func TestTurnOutlastsOverflowsThatOthersCause(t *testing.T) {
	t.Parallel()
	server := startAnsweringServer(t, "ab")
	node := startNode(t, newConfig(server.URL))
	server.RefuseCompletions(slices.Repeat([]int{http.StatusInternalServerError}, 8)...)
	node.checkContinuations(node.renderTurn(engine.Parameters{}, 99), "3 tokens, text ab, deltas [], finish 1")
}

func TestServersFlagsAddNoSampler(t *testing.T) {
	t.Parallel()
	server := startAnsweringServer(t, "a")
	node := startNode(t, newConfig(server.URL))
	_, err := node.finishTurn(node.renderTurn(engine.Parameters{}, 99), nil)
	if requests, _ := server.ListRequests(); err != nil || len(requests[0].Samplers) == 0 || requests[0].Mirostat == nil {
		t.Errorf("got the requests %+v and the error %v, expected samplers and mirostat", requests, err)
	}
}

// The mock ignores the grammar, and prefers a letter that depends on the position, and then the next letter.
func TestRejectedTokenIsExcludedOnlyAtItsPosition(t *testing.T) {
	t.Parallel()
	server := mockserver.Start(t, mockserver.Config{})
	turn := engine.Sequence{
		Model: mockserver.Model, Tokens: make([]uint32, 't'-'a'-1), OutputStart: 't' - 'a' - 1, MaxTokens: 2, Parameters: []byte(`{"schema":{"const":true}}`),
	}
	log, _ := startNode(t, newConfig(server.URL)).finishTurn(turn, nil)
	if requests, _ := server.ListRequests(); len(log) == 0 || log[0].Token != 't' || len(requests) < 3 || len(requests[2].Biases) > 0 {
		t.Errorf("got %s with the requests %+v, expected t, and then a request without biases", describeOutput(log), requests)
	}
}
