package gateway_test

import (
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

// TestFinishedTurnHoldsNoStreamQuota starts a turn as soon as the gateway has reported the end of one without a reader.
func TestFinishedTurnHoldsNoStreamQuota(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ prefix, suffix, finishedText string }{
		"response": {"/v1/responses/resp_", "_0", `"status":"incomplete"`},
		"session":  {"/v1/sessions/", "", `"state":"idle"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			member := gatewaytest.StartCluster(t, 2, 0).StartGateway(func(config *gateway.Config) {
				config.APIKeysPath = gatewaytest.WriteKeyFile(t, "acme streams=1")
			})
			client := newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey("acme"))
			for range 5 {
				response := client.sendRequest("POST /v1/responses", `{"model":"fake","input":"Hi","max_output_tokens":500,"background":true}`).expectStatus(200)
				route := "GET " + test.prefix + response.Header.Get("Tandem-Session-Id") + test.suffix
				gatewaytest.WaitUntil(t, "the turn has ended", func() bool {
					return strings.Contains(client.sendRequest(route, "").expectStatus(200).readBody(), test.finishedText)
				})
			}
		})
	}
}
