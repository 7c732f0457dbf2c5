package openai_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

// TestSummaryOfRefusedAnswerIsNotBilled uses the tenant's only stream through another gateway while the summary runs.
func TestSummaryOfRefusedAnswerIsNotBilled(t *testing.T) {
	t.Parallel()
	for name, streamField := range map[string]string{"streamed": `"stream":true`, "not streamed": `"stream":false`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := gatewaytest.StartCluster(t, 3, 10)
			startGateway := func(tenant string) *gatewaytest.Gateway {
				return cluster.StartGateway(func(config *gateway.Config) { config.APIKeysPath = gatewaytest.WriteKeyFile(t, tenant) })
			}
			limited, unlimited := startGateway("acme streams=1"), startGateway("acme")
			header := http.Header{"X-Api-Key": {gatewaytest.GetAPIKey("acme")}}
			responses := make(chan *http.Response, 1)
			go func() {
				body := `{"model":"fake-agent","seed":1,` + streamField + "," + strings.ReplaceAll(compactingFields, "LONG", longText) + `}`
				responses <- gatewaytest.SendRequest(t, limited.URL, "POST /v1/responses", body, header) //nolint:bodyclose // newTestReply closes it.
			}()
			gatewaytest.WaitUntil(t, "the summary has a token", func() bool { return limited.GetStats().EventsDelivered > 0 })
			other := newTestReply(t, gatewaytest.SendRequest(t, unlimited.URL, "POST /v1/sessions", `{"model":"fake","prompt":"Hi","max_tokens":1000}`, header))
			expectEqual(t, "status of the other stream", other.StatusCode, http.StatusOK)

			if body := newTestReply(t, <-responses).readBody(); !strings.Contains(body, "quota_exceeded") {
				t.Fatalf("the response is %s, expected quota_exceeded", body)
			}
			cluster.WaitForLog(`"outcome":"stop"`)
			gatewaytest.WaitUntil(t, "no turn is billed", func() bool { return len(cluster.ListBilledTurns()) == 0 })
		})
	}
}
