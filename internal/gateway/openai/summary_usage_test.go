package openai_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// compactedRequest is a request with a compaction, and the gateways of its tenant.
type compactedRequest struct {
	cluster            *gatewaytest.Cluster
	limited, unlimited *gatewaytest.Gateway
	header             http.Header
	body               string
}

func (r compactedRequest) sendRequest(t *testing.T, member *gatewaytest.Gateway) string {
	return newTestReply(t, gatewaytest.SendRequest(t, member.URL, "POST /v1/responses", r.body, r.header.Clone())).readBody()
}

// exhaustQuotaDuringSummary returns the response to a request with a compaction. While its summary
// runs, a gateway without quota starts a turn of the same tenant with a prompt of 100,000 tokens.
func exhaustQuotaDuringSummary(t *testing.T, quota string, isStreamed bool, idempotencyKeys ...string) (request compactedRequest, responseBody string) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 10)
	startGateway := func(tenant string) *gatewaytest.Gateway {
		return cluster.StartGateway(func(config *gateway.Config) { config.APIKeysPath = gatewaytest.WriteKeyFile(t, tenant) })
	}
	request = compactedRequest{
		cluster: cluster, limited: startGateway("acme " + quota), unlimited: startGateway("acme"),
		header: http.Header{"X-Api-Key": {gatewaytest.GetAPIKey("acme")}, "Idempotency-Key": idempotencyKeys},
		body:   fmt.Sprintf(`{"model":"fake-agent","seed":1,"max_output_tokens":2,"stream":%t,%s}`, isStreamed, strings.ReplaceAll(compactingFields, "<long>", longText)),
	}
	bodies := make(chan string, 1)
	go func() {
		defer close(bodies)
		bodies <- request.sendRequest(t, request.limited)
	}()
	gatewaytest.WaitUntil(t, "the summary has a token", func() bool { return request.limited.GetStats().EventsDelivered > 0 })
	body := fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":1000}`, strings.Repeat("word", 100_000))
	other := newTestReply(t, gatewaytest.SendRequest(t, request.unlimited.URL, "POST /v1/sessions", body, request.header.Clone()))
	expectEqual(t, "status of the other stream", other.StatusCode, http.StatusOK)
	return request, <-bodies
}

func expectQuotaRefusal(t *testing.T, body string) {
	t.Helper()
	if !strings.Contains(body, "quota_exceeded") {
		t.Fatalf("the response is %s, expected quota_exceeded", body)
	}
}

func waitForBilledTurns(t *testing.T, cluster *gatewaytest.Cluster, expectedCount int) {
	t.Helper()
	gatewaytest.WaitUntil(t, fmt.Sprintf("%d turns are billed", expectedCount), func() bool { return len(cluster.ListBilledTurns()) == expectedCount })
}

func TestKeyedSummaryOfRefusedAnswerIsBilledOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, isStreamed := range []bool{false, true} {
		t.Run(fmt.Sprint("stream=", isStreamed), func(t *testing.T) {
			request, body := exhaustQuotaDuringSummary(t, "context-bytes=400K", isStreamed, "key")
			expectQuotaRefusal(t, body)
			request.cluster.WaitForLog(`"outcome":"stop"`)
			waitForBilledTurns(t, request.cluster, 1)

			expectQuotaRefusal(t, request.sendRequest(t, request.limited))
			waitForBilledTurns(t, request.cluster, 1)

			if body := request.sendRequest(t, request.unlimited); !strings.Contains(body, `"compaction"`) {
				t.Fatalf("the response is %s, expected a summary", body)
			}
			waitForBilledTurns(t, request.cluster, 2)
		})
	}
}

// TestSavedSummaryIsBilledOnce lets later requests get the summary from the answer's session.
func TestSavedSummaryIsBilledOnce(t *testing.T) {
	t.Parallel()
	const messageFields = `"max_tokens":2,"messages":[` + longQuestion + `],` +
		`"context_management":{"edits":[{"type":"compact_20260112","trigger":{"type":"input_tokens","value":1000}}]}`
	for name, test := range map[string]struct {
		route, fields string
		isRetrieved   bool
	}{
		"retry of a message":            {route: "POST /v1/messages", fields: messageFields},
		"retry of a streamed message":   {route: "POST /v1/messages", fields: messageFields + `,"stream":true`},
		"retry of a response":           {route: "POST /v1/responses", fields: compactingFields},
		"retry of an unstored response": {route: "POST /v1/responses", fields: compactingFields + `,"store":false`},
		"retrieval of a response":       {route: "POST /v1/responses", fields: compactingFields, isRetrieved: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := gatewaytest.StartCluster(t, 2, 0)
			first := cluster.StartGateway(nil)
			second := cluster.StartGateway(nil)
			sendRequest := func(member *gatewaytest.Gateway, route, body string) *testReply {
				return newTestReply(t, gatewaytest.SendRequest(t, member.URL, route, body, http.Header{"Idempotency-Key": {"key"}}))
			}
			body := `{"model":"fake-agent",` + strings.ReplaceAll(test.fields, "<long>", longText) + `}`
			reply := sendRequest(first, test.route, body)
			route := test.route
			if test.isRetrieved {
				route, body = "GET /v1/responses/"+reply.readResult(http.StatusOK).ID, ""
			} else {
				reply.readBody()
			}
			waitForBilledTurns(t, cluster, 2)
			reply = sendRequest(second, route, body)
			expectEqual(t, "status of the second request", reply.StatusCode, http.StatusOK)
			reply.readBody()
			waitForBilledTurns(t, cluster, 2)
		})
	}
}

func TestAnswerKeepsTheStreamOfItsSummary(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if _, body := exhaustQuotaDuringSummary(t, "streams=1", true); !strings.Contains(body, "response.incomplete") {
		t.Errorf("the response is %s, expected an answer", body)
	}
}
