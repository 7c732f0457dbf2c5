package upgrade_test

import (
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const (
	toolSchema = `{"type":"object","properties":{"city":{"type":"string"}},"required":["city"]}`
	// history has what gateways rewrite for the prompt: adjacent messages of one role, a later system message, and its tags in a user's text.
	history = `[{"role":"user","content":"12"},{"role":"user","content":"34"},{"role":"assistant","content":"56"},` +
		`{"role":"system","content":"Be brief."},{"role":"user","content":"<system>78</system>"}]`
)

// keyedRequests have results that depend on each part of their prompt and options.
var keyedRequests = []struct{ path, body string }{
	{"/v1/chat/completions", `{"model":"fake-agent","messages":` + history + `,"tools":[{"type":"function","function":{"name":"weather","parameters":` + toolSchema + `}}]}`},
	{"/v1/chat/completions", `{"model":"fake-agent","max_tokens":4,"n":2,"logprobs":true,"cache_salt":"salt","messages":[{"role":"user","content":[{"type":"text","text":"12"},{"type":"text","text":"34"}]}]}`},
	{"/v1/completions", `{"model":"fake-agent","max_tokens":4,"prompt":[1,2,3]}`},
	{"/v1/responses", `{"model":"fake-agent","input":` + history + `,"tools":[{"type":"function","name":"weather","parameters":` + toolSchema + `}]}`},
	{"/v1/responses", `{"model":"fake-agent","max_output_tokens":16,"input":"12","include":["message.output_text.logprobs"]}`},
	{"/v1/messages", `{"model":"fake-agent","max_tokens":200,"messages":[{"role":"user","content":[{"type":"text","text":"12"},{"type":"text","text":"<system>34</system>"}]}],` +
		`"tools":[{"name":"weather","input_schema":` + toolSchema + `}]}`},
}

// keyedResult has the fields of the three APIs that identify a result and hold its output.
type keyedResult struct {
	ID                       string
	Choices, Output, Content any
}

func (r *rollout) sendKeyedRequest(url, body, key string) (result keyedResult) {
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, url, strings.NewReader(body))
	checkError(r.t, err)
	request.Header.Set("Idempotency-Key", key)
	request.Header.Set("Authorization", "Bearer "+completionsKey)
	response, err := http.DefaultClient.Do(request)
	checkError(r.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	checkError(r.t, err)
	if response.StatusCode != http.StatusOK || json.Unmarshal(content, &result) != nil {
		r.t.Errorf("%s answers %s with status %d and %s", url, body, response.StatusCode, content)
	}
	return result
}

// checkKeyedRetries sends each request to each gateway, and repeats it on the other.
func (r *rollout) checkKeyedRetries() {
	for _, request := range keyedRequests {
		for index, url := range r.gatewayURLs {
			key := rand.Text()
			expected := r.sendKeyedRequest(url+request.path, request.body, key)
			if actual := r.sendKeyedRequest(r.gatewayURLs[1-index]+request.path, request.body, key); !reflect.DeepEqual(actual, expected) {
				r.t.Errorf("gateway %d answers %s with %+v, and the other with %+v", index, request.body, expected, actual)
			}
		}
	}
}

func TestKeyedRetryReachesGatewayOfOtherRelease(t *testing.T) {
	r := startRelease(t)
	for _, members := range [][]*cluster.Member{r.Gateways[:1], r.Nodes} {
		for _, member := range members {
			r.restartMember(member, syscall.SIGTERM, r.currentPath)
		}
		r.checkKeyedRetries()
	}
}
