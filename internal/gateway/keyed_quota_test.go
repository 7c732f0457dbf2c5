package gateway_test

import (
	"net/http"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestRetryAtQuotaFindsReplacementOfFailedSession repeats a key whose second session takes the tenant's only stream.
func TestRetryAtQuotaFindsReplacementOfFailedSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const route, body = "POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":10000,"stream":true}`
	cluster, keysPath := gatewaytest.StartCluster(t, 5, 40), gatewaytest.WriteKeyFile(t, "acme streams=1")
	member := cluster.StartGateway(func(config *gateway.Config) { config.APIKeysPath = keysPath })
	client := newClient(t, member).withHeader("Authorization", "Bearer "+gatewaytest.GetAPIKey("acme"))
	keyed := client.withHeader("Idempotency-Key", "key")
	first := keyed.sendRequest(route, body).expectStatus(http.StatusOK)
	first.readEvent()
	status := client.getStatus(first.Header.Get("Tandem-Session-Id"))
	cluster.CrashNodes(append(status.Buddies, status.Owner)...)

	gatewaytest.WaitUntil(t, "a retry starts another session", func() bool {
		response := keyed.sendRequest(route, body)
		return response.StatusCode == http.StatusOK && client.getStatus(response.Header.Get("Tandem-Session-Id")).Owner != status.Owner
	})
	client.sendRequest(route, body).expectStatus(http.StatusTooManyRequests)
	keyed.sendRequest(route, body).expectStatus(http.StatusOK).readEvent()
}
