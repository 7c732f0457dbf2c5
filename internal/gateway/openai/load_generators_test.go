package openai_test

import (
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

// The bodies are those of aiperf 0.13.0 and guidellm 0.8.1 with a fixed output length, apart from their prompts.
func TestLoadGeneratorsGetTheirOutputLength(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const (
		aiperfFields   = `"model":"fake-agent","stream":true,"ignore_eos":true,"min_tokens":250,"stream_options":{"include_usage":true}`
		guidellmFields = `"model":"fake-agent","stream":true,"ignore_eos":true`
		continuous     = `,"stream_options":{"include_usage":true,"continuous_usage_stats":true}`
		responseRoute  = "POST /v1/responses"
	)
	expectEqual(t, "status of /health", client.sendRequest("GET /health", "").StatusCode, 200)
	for fields, route := range map[string]string{
		aiperfFields + `,"max_completion_tokens":250,"messages":[{"role":"user","content":"Hi"}]`:                                         chatRoute,
		aiperfFields + `,"max_tokens":250,"prompt":"Hi"`:                                                                                  textRoute,
		aiperfFields + `,"max_output_tokens":250,"input":[{"role":"user","content":"Hi","type":"message"}]`:                               responseRoute,
		guidellmFields + continuous + `,"max_completion_tokens":250,"messages":[{"role":"user","content":[{"type":"text","text":"Hi"}]}]`: chatRoute,
		guidellmFields + continuous + `,"max_tokens":250,"prompt":"Hi"`:                                                                   textRoute,
		guidellmFields + `,"max_output_tokens":250,"input":[{"role":"user","content":[{"type":"input_text","text":"Hi"}]}]`:               responseRoute,
	} {
		reply := client.sendRequest(route, "{"+fields+"}")
		body := reply.readBody()
		hasLength := strings.Contains(body, `"completion_tokens":250,`) || strings.Contains(body, `"output_tokens":250,`)
		hasContinuousUsage := strings.Contains(body, `"completion_tokens":100,`)
		if !hasLength || hasContinuousUsage != strings.Contains(fields, continuous) || reply.Header.Get(completion.IgnoredOptionsHeader) != "" {
			t.Errorf("%s gets the headers %v, and a body that ends with %s", fields, reply.Header, body[max(len(body)-500, 0):])
		}
	}
}
