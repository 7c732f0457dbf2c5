package openai_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestRefusedInputIsNotSentAgainWithItsHistory(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 4, 0)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	previous := client.createResponse(`"input":"Hello"`).readResult(200)
	fields := fmt.Sprintf(`"previous_response_id":%q,"input":%q`, previous.ID, gatewaytest.FailingMessage)

	reply := client.createResponse(fields)
	for attemptCount := 1; reply.StatusCode == http.StatusServiceUnavailable && attemptCount < 5; attemptCount++ {
		reply.readBody()
		reply = client.createResponse(fields)
	}
	if body := reply.readBody(); reply.StatusCode != http.StatusBadRequest || !strings.Contains(body, "failed repeatedly") {
		t.Fatalf("status is %d with %s, expected 400 for the engine's failures", reply.StatusCode, body)
	}
	expectEqual(t, "failed renderings", cluster.FailedRenderCount.Load(), 3)
}
