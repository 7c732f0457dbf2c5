package openai_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// exhaustQuotaDuringSummary returns the response to a request with a compaction. While its summary
// runs, a gateway without quota starts a turn of the same tenant with a prompt of 100,000 tokens.
func exhaustQuotaDuringSummary(t *testing.T, quota string, isStreamed bool, idempotencyKeys ...string) (cluster *gatewaytest.Cluster, responseBody string) {
	t.Parallel()
	cluster = gatewaytest.StartCluster(t, 3, 10)
	startGateway := func(tenant string) *gatewaytest.Gateway {
		return cluster.StartGateway(func(config *gateway.Config) { config.APIKeysPath = gatewaytest.WriteKeyFile(t, tenant) })
	}
	limited, unlimited := startGateway("acme "+quota), startGateway("acme")
	header := http.Header{"X-Api-Key": {gatewaytest.GetAPIKey("acme")}, "Idempotency-Key": idempotencyKeys}
	bodies := make(chan string, 1)
	go func() {
		defer close(bodies)
		body := fmt.Sprintf(`{"model":"fake-agent","seed":1,"max_output_tokens":2,"stream":%t,%s}`, isStreamed, strings.ReplaceAll(compactingFields, "LONG", longText))
		bodies <- newTestReply(t, gatewaytest.SendRequest(t, limited.URL, "POST /v1/responses", body, header)).readBody()
	}()
	gatewaytest.WaitUntil(t, "the summary has a token", func() bool { return limited.GetStats().EventsDelivered > 0 })
	body := fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":1000}`, strings.Repeat("word", 100_000))
	other := newTestReply(t, gatewaytest.SendRequest(t, unlimited.URL, "POST /v1/sessions", body, header))
	expectEqual(t, "status of the other stream", other.StatusCode, http.StatusOK)
	return cluster, <-bodies
}

func TestSummaryOfRefusedAnswerIsNotBilled(t *testing.T) {
	t.Parallel()
	for _, isStreamed := range []bool{false, true} {
		t.Run(fmt.Sprint("stream=", isStreamed), func(t *testing.T) {
			cluster, body := exhaustQuotaDuringSummary(t, "context-bytes=400K", isStreamed)
			if !strings.Contains(body, "quota_exceeded") {
				t.Fatalf("the response is %s, expected quota_exceeded", body)
			}
			cluster.WaitForLog(`"outcome":"stop"`)
			gatewaytest.WaitUntil(t, "no turn is billed", func() bool { return len(cluster.ListBilledTurns()) == 0 })
		})
	}
}

func TestKeyedSummaryOfRefusedAnswerIsNotBilled(t *testing.T) {
	cluster, body := exhaustQuotaDuringSummary(t, "context-bytes=400K", false, "key")
	cluster.WaitForLog(`"outcome":"stop"`)
	time.Sleep(time.Second) // A retraction may follow the response.
	var violations []string
	if strings.Contains(body, "quota_exceeded") && len(cluster.ListBilledTurns()) > 0 {
		violations = append(violations, "the summary is billed")
	}
	knownissue.Issue{Violation: "^the summary is billed$", IsIntermittent: true}.CheckViolations(t, violations...)
}

func TestAnswerKeepsTheStreamOfItsSummary(t *testing.T) {
	if _, body := exhaustQuotaDuringSummary(t, "streams=1", true); !strings.Contains(body, "response.incomplete") {
		t.Errorf("the response is %s, expected an answer", body)
	}
}
