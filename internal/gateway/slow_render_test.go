package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

func TestSmallInputWithSlowRenderSucceeds(t *testing.T) {
	t.Parallel()
	client := newClient(t, gatewaytest.StartCluster(t, 2, 0).StartGateway(nil))
	response := client.sendRequest("POST /v1/sessions", fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":1}`, gatewaytest.SlowPrompt))
	var violations []string
	if response.StatusCode != http.StatusOK {
		violations = append(violations, response.Status+" "+response.readBody())
	}
	knownissue.Issue{Violation: `^503 .*"session_unavailable"`}.CheckViolations(t, violations...)
}
