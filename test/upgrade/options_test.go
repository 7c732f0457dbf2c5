package upgrade_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

// checkNewOptionsAreRefused needs an upgraded first gateway, and a node of the release.
func (r *rollout) checkNewOptionsAreRefused(t *testing.T) {
	for name, value := range map[string]string{
		"logprobs": "1", "n": "2", "return_token_ids": "true", "min_tokens": "1", "stop_token_ids": "[1]", "logit_bias": `{"1":1}`, "ignore_eos": "true", "/tokenize": "null",
	} {
		path := "/v1/completions"
		if name == "/tokenize" {
			path = name
		}
		body := `{"model":"fake-agent","prompt":"Hi","` + name + `":` + value + `}`
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, r.Gateways[0].URL+path, strings.NewReader(body))
		checkError(t, err)
		response, err := http.DefaultClient.Do(request)
		checkError(t, err)
		content, err := io.ReadAll(response.Body)
		response.Body.Close()
		checkError(t, err)
		if response.StatusCode != http.StatusBadRequest || !strings.Contains(string(content), `"param":"`+name+`"`) {
			t.Errorf("%s gets status %d and %.300s, expected a refusal by name", name, response.StatusCode, content)
		}
	}
}
