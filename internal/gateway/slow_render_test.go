package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func TestSmallInputWithSlowRenderSucceeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	client := newClient(t, gatewaytest.StartCluster(t, 2, 0).StartGateway(nil))
	response := client.sendRequest("POST /v1/sessions", fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":1}`, gatewaytest.SlowPrompt))
	if response.StatusCode != http.StatusOK {
		t.Errorf("status is %s with %s, expected 200", response.Status, response.readBody())
	}
}
