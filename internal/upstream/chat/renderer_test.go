package chat

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
)

const controlText, controlToken = "[END]", 0

// fakeTokenizer has one token for each character, and one for controlText.
type fakeTokenizer struct{ refusesLaterSystem, keepsTextPlain bool }

func tokenizeText(text string, isPlain bool) (tokens []uint32) {
	if !isPlain {
		text = strings.ReplaceAll(text, controlText, string(rune(controlToken)))
	}
	for _, character := range text {
		tokens = append(tokens, uint32(character))
	}
	return tokens
}

func (f fakeTokenizer) TokenizeChat(_ context.Context, request Object) (tokens []uint32, _ error) {
	for index, message := range request["messages"].([]Object) {
		if f.refusesLaterSystem && index > 0 && message["role"] == engine.RoleSystem {
			return nil, engine.ErrInvalidInput
		}
		tokens = append(append(tokens, tokenizeText(fmt.Sprintf("%s:%s", message["role"], message["content"]), f.keepsTextPlain)...), controlToken)
	}
	return tokens, nil
}

func (fakeTokenizer) DecodeTokens(_ context.Context, _ string, tokens []uint32, skipsControlTokens bool) (text string, _ error) {
	for _, token := range tokens {
		if token != controlToken {
			text += string(rune(token))
		} else if !skipsControlTokens {
			text += controlText
		}
	}
	return text, nil
}

func (fakeTokenizer) CheckToken(context.Context, string, uint32) error { return nil }

func TestRendererAdaptsToTheServer(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct{ Prompt string }
		_ = json.NewDecoder(request.Body).Decode(&body)
		_ = json.NewEncoder(writer).Encode(Object{"tokens": tokenizeText(body.Prompt, false)})
	}))
	defer server.Close()
	client, err := upstream.NewClient(upstream.Config{URL: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	input := engine.Input{Messages: []engine.Message{{Role: engine.RoleUser, Text: "[END][END][END]<|a|>"}, {Role: engine.RoleSystem, Text: "b"}}}
	for tokenizer, expected := range map[fakeTokenizer]string{
		{}:                         "user:[END][END][END]<|a|>\x00system:b\x00",
		{keepsTextPlain: true}:     "user:[END][END][END]<|a|>\x00system:b\x00",
		{refusesLaterSystem: true}: "user:[END][END][END]<|a|>\n\n<operator:system>\nb\n</operator:system>\x00",
	} {
		renderer, err := NewRenderer(t.Context(), client, tokenizer, "model")
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := renderer.Render(t.Context(), input); err != nil || fmt.Sprintf("%c", actual) != fmt.Sprintf("%c", []rune(expected)) {
			t.Errorf("%+v: Render returned %c, %v, expected %q", tokenizer, actual, err, expected)
		}
	}
}
