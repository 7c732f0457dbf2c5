package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestHTTPConventions(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0)
	origins := []string{"HTTPS://App.Example:443/", "app://notes.example", "chrome-extension://abcdef", "vscode-webview://*", "https://*.example.com"}
	apiKey := gatewaytest.GetAPIKey("a")
	anonymous := newClient(t, cluster.StartGateway(func(config *gateway.Config) { config.AllowedOrigins = origins }))
	unauthorized := newClient(t, cluster.StartGateway(func(config *gateway.Config) {
		config.AllowedOrigins = origins
		config.APIKeysPath = gatewaytest.WriteKeyFile(t, "a")
	}))
	authorized := unauthorized.withHeader("X-Api-Key", apiKey)

	t.Run("origins", func(t *testing.T) {
		for _, client := range []testClient{anonymous, authorized} {
			for _, origin := range []string{
				"https://app.example", "app://notes.example", "chrome-extension://abcdef", "vscode-webview://abc123", "https://a.example.com", "http://localhost:5173",
			} {
				page := client.withHeader("Origin", origin)
				preflight := page.withHeader("X-Api-Key", "").withHeader("Access-Control-Request-Headers", "authorization,x-stainless-os").
					sendRequest("OPTIONS /v1/chat/completions", "").expectStatus(204)
				expectEqualText(t, preflight.Header.Get("Access-Control-Allow-Headers"), "authorization,x-stainless-os")
				for _, response := range []*testResponse{preflight, page.createSession("a", 1).expectStatus(200), page.createSession("a", -5).expectStatus(400)} {
					expectEqualText(t, response.Header.Get("Access-Control-Allow-Origin"), origin)
				}
			}
			for _, origin := range []string{"null", "http://app.example", "https://app.example.org", "https://a.example.com.org", "https://aexample.com"} {
				page := client.withHeader("Origin", origin)
				page.sendRequest("OPTIONS /v1/sessions", "").expectRefusal(403, "forbidden_origin")
				expectEqualText(t, page.sendRequest("GET /v1/models", "").Header.Get("Access-Control-Allow-Origin"), "")
			}
		}
	})

	t.Run("either header authenticates", func(*testing.T) {
		authorized.withHeader("Authorization", "Bearer other").sendRequest("GET /v1/models", "").expectStatus(200)
		invalid := unauthorized.withHeader("X-Api-Key", "other")
		invalid.sendRequest("GET /v1/models", "").expectStatus(401)
		invalid.withHeader("Authorization", "Bearer "+apiKey).sendRequest("GET /v1/models", "").expectStatus(200)
	})

	t.Run("request IDs", func(t *testing.T) {
		expectEqualText(t, anonymous.withHeader("X-Request-Id", "run 7/a").createSession("a", 1).Header.Get("X-Request-Id"), "run 7/a")
		seen := map[string]bool{}
		for _, client := range []testClient{anonymous, unauthorized, anonymous.withHeader("X-Request-Id", "é"), anonymous.withHeader("X-Request-Id", strings.Repeat("a", 201))} {
			id := client.createSession("a", 1).Header.Get("X-Request-Id")
			if !strings.HasPrefix(id, "req_") || seen[id] {
				t.Errorf("request ID is %q, expected a new one", id)
			}
			seen[id] = true
		}
	})

	t.Run("path spellings", func(t *testing.T) {
		events := predictEvents(t, testPrompt, 1)
		body := fmt.Sprintf(`{"id":"a","model":"fake","prompt":%q,"max_tokens":1}`, testPrompt)
		for _, path := range []string{"/v1/sessions/", "/sessions", "/v1/v1/sessions", "//v1//sessions", "/V1/sessions"} {
			anonymous.sendRequest("POST "+path, body).expectEvents(joinEvents(events))
			anonymous.sendRequest("GET "+path+"/a/events/?after=1", "").expectEvents(events[1])
		}
		expectEqualText(t, anonymous.sendRequest("GET /v1/models/", "").readBody(), anonymous.sendRequest("GET /v1/models", "").readBody())
		anonymous.sendRequest("GET /sessions", "").expectRefusal(405, "method_not_allowed")
		for _, path := range []string{"/openai/v1/chat/completions", "/v1/Chat/Completions", "/v2/chat/completions"} {
			if text := anonymous.sendRequest("POST "+path, "").expectStatus(404).readBody(); !strings.Contains(text, `did you mean \"/v1/chat/completions\"`) {
				t.Errorf("refusal of %s lacks a suggestion: %s", path, text)
			}
		}
	})
}
