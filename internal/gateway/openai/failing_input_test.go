package openai_test

import (
	"fmt"
	"net/http"
	"strconv"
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
	for attemptCount := 1; reply.Header.Get("Retry-After") == "1" && attemptCount < 5; attemptCount++ {
		reply.readBody()
		reply = client.createResponse(fields)
	}
	if body := reply.readBody(); reply.StatusCode != http.StatusServiceUnavailable || !strings.Contains(body, "failed repeatedly") {
		t.Fatalf("status is %d with %s, expected 503 for the engine's failures", reply.StatusCode, body)
	}
	expectEqual(t, "X-Should-Retry", reply.Header.Get("X-Should-Retry"), "false")
	if seconds, _ := strconv.Atoi(reply.Header.Get("Retry-After")); seconds < 500 || seconds > 601 {
		t.Errorf("Retry-After is %d, expected the rest of ten minutes", seconds)
	}
	expectEqual(t, "failed renderings", cluster.FailedRenderCount.Load(), 3)
}
