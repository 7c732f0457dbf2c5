package openai_test

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestTokenLimitOfTextCompletionMayExceedContext(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	for _, limit := range []string{"1048576", "2000000"} {
		client.sendRequest("POST /v1/completions", `{"model":"fake-agent","prompt":"Hi","max_tokens":`+limit+`}`).readResult(200)
		refusal := client.sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":`+limit+`}`).readResult(400)
		expectEqual(t, "code for a model that never ends its turn", refusal.Error.Code, "context_length_exceeded")
	}
}
