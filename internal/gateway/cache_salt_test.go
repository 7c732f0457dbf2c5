package gateway_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

// TestCacheSaltSeparatesCaches has two nodes, so that each holds the blocks of every session.
func TestCacheSaltSeparatesCaches(t *testing.T) {
	t.Parallel()
	client := newClient(t, gatewaytest.StartCluster(t, 2, 0).StartGateway(nil))
	for route, inputFormat := range map[string]string{
		"POST /v1/completions":      `"max_tokens":300,"prompt":%q`,
		"POST /v1/chat/completions": `"max_tokens":300,"messages":[{"role":"user","content":%q}]`,
		"POST /v1/messages":         `"max_tokens":300,"messages":[{"role":"user","content":%q}]`,
		"POST /v1/responses":        `"max_output_tokens":300,"input":%q`,
	} {
		input, isCached := fmt.Sprintf(inputFormat, strings.Repeat(route, 200)), map[string]bool{}
		for _, salt := range []string{"a", "", "b", "a", "b", ""} {
			body := client.sendRequest(route, fmt.Sprintf(`{"model":"fake","cache_salt":%q,%s}`, salt, input)).expectStatus(200).readBody()
			if cachedCount := decodeCachedTokens(t, body); (cachedCount > 0) != isCached[salt] {
				t.Errorf("%s with cache_salt %q has %d cached tokens, expected a hit: %t", route, salt, cachedCount, isCached[salt])
			}
			isCached[salt] = true
		}
	}
}

func TestNextResponseWithAnotherSaltMissesCache(t *testing.T) {
	t.Parallel()
	client := newClient(t, gatewaytest.StartCluster(t, 2, 0).StartGateway(nil))
	var previous struct{ ID *string }
	for _, step := range []struct {
		salt     string
		isCached bool
	}{{"a", false}, {"a", true}, {"b", false}, {"b", true}} {
		request, _ := json.Marshal(map[string]any{
			"model": "fake", "max_output_tokens": 4, "cache_salt": step.salt, "input": strings.Repeat("text ", 200), "previous_response_id": previous.ID,
		})
		body := client.sendRequest("POST /v1/responses", string(request)).expectStatus(200).readBody()
		if cachedCount := decodeCachedTokens(t, body); (cachedCount > 0) != step.isCached {
			t.Errorf("step %+v has %d cached tokens", step, cachedCount)
		}
		if err := json.Unmarshal([]byte(body), &previous); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRepeatedCreateWithAnotherSaltConflicts(t *testing.T) {
	t.Parallel()
	client := newClient(t, gatewaytest.StartCluster(t, 2, 0).StartGateway(nil))
	for _, step := range []struct {
		salt   string
		status int
	}{{"a", 200}, {"b", 409}, {"", 409}, {"a", 200}} {
		body := fmt.Sprintf(`{"id":"s","model":"fake","prompt":"text","max_tokens":2,"cache_salt":%q}`, step.salt)
		client.sendRequest("POST /v1/sessions", body).expectStatus(step.status).readBody()
	}
}

func decodeCachedTokens(t *testing.T, body string) int {
	type details struct {
		CachedTokens int `json:"cached_tokens"`
	}
	var result struct {
		Usage struct {
			Prompt       details `json:"prompt_tokens_details"`
			Input        details `json:"input_tokens_details"`
			CachedTokens int     `json:"cache_read_input_tokens"`
		}
	}
	if err := json.Unmarshal([]byte(body), &result); err != nil {
		t.Fatal(err)
	}
	return result.Usage.Prompt.CachedTokens + result.Usage.Input.CachedTokens + result.Usage.CachedTokens
}
