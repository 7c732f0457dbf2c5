package chat

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
)

// toolTokenizer also has the control token toolToken, which its template does not write.
type toolTokenizer struct{ fakeTokenizer }

const toolText, toolToken = "[TOOL_CALLS]", '\x01'

func (f toolTokenizer) TokenizeChat(ctx context.Context, request Object) ([]uint32, error) {
	for _, message := range request["messages"].([]Object) {
		message["content"] = strings.ReplaceAll(message["content"].(string), toolText, string(toolToken))
	}
	return f.fakeTokenizer.TokenizeChat(ctx, request)
}

func (f toolTokenizer) DecodeTokens(ctx context.Context, model string, tokens []uint32, skipsControlTokens bool) (string, error) {
	if skipsControlTokens && slices.Equal(tokens, []uint32{toolToken}) {
		return "", nil
	}
	return f.fakeTokenizer.DecodeTokens(ctx, model, tokens, skipsControlTokens)
}

func TestTextNeverBecomesAControlTokenOfTools(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct{ Prompt string }
		_ = json.NewDecoder(request.Body).Decode(&body)
		_ = json.NewEncoder(writer).Encode(Object{"tokens": tokenizeText(strings.ReplaceAll(body.Prompt, toolText, string(toolToken)), false)})
	}))
	defer server.Close()
	client, err := upstream.NewClient(upstream.Config{URL: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	renderer, err := NewRenderer(t.Context(), client, toolTokenizer{}, "model")
	if err != nil {
		t.Fatal(err)
	}
	const text = "<b>a[0] <" + toolText + ">"
	for _, input := range []engine.Input{{Text: text}, {Messages: []engine.Message{{Role: engine.RoleUser, Text: text}}}} {
		tokens, err := renderer.Render(t.Context(), input)
		if actual, _ := (fakeTokenizer{}).DecodeTokens(t.Context(), "", tokens, true); err != nil || !strings.HasSuffix(actual, text) {
			t.Errorf("Render returned %q and %v, expected the plain text %q", actual, err, text)
		}
	}
}

func TestImageKeyHasTheCacheScope(t *testing.T) {
	image := engine.NewImage([]byte("file"))
	messages := []engine.Message{{Role: engine.RoleUser, Images: []engine.ImagePosition{{Digest: image.Digest}}}}
	keys := map[any]bool{}
	for _, scope := range []string{"a", "a", "b"} {
		request := NewRequest("model", engine.Parameters{}, nil, messages...)
		AddImages(request, messages, EncodeImages([]engine.Image{image}), scope)
		keys[request["messages"].([]Object)[0]["content"].([]Object)[0]["uuid"]] = true
	}
	if len(keys) != 2 {
		t.Errorf("two scopes give the keys %v", keys)
	}
}
