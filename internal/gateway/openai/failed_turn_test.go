package openai_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestFailedTurnKeepsEarlierResponses(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	stored := client.createResponse(`"input":"Hello"`).readResult(200)
	poison := fmt.Sprint(`"seed":`, gatewaytest.PoisonSeed)

	events := client.createResponse(poison + `,"stream":true,` + formatPrevious(stored.ID)).readBody()
	if !strings.Contains(events, "event: response.failed") || !strings.Contains(events, `"code":"restore_failed"`) {
		t.Fatalf("events are %s, expected response.failed with restore_failed", events)
	}
	failedID := regexp.MustCompile(`"id":"(resp[^"]+)"`).FindStringSubmatch(events)[1]
	expectEqual(t, "status of the failed response", client.sendRequest("GET /v1/responses/"+failedID, "").readResult(200).Status, "failed")
	expectEqual(t, "text of the earlier response", client.sendRequest("GET /v1/responses/"+stored.ID, "").readResult(200).getText(), stored.getText())
	expectEqual(t, "output tokens of another continuation", client.createResponse(formatPrevious(stored.ID)).readResult(200).getText() != "", true)
	client.createChat(poison).readResult(410) // The SDKs would repeat it after a 503.
}

// Only a failed session passes its idempotency key on to a retry.
func TestFailedOnlyTurnEndsItsSession(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	response := client.createResponse(fmt.Sprint(`"stream":true,"seed":`, gatewaytest.PoisonSeed))
	response.readBody()
	if status := client.sendRequest("GET "+response.getSessionPath(), "").readBody(); !strings.Contains(status, `"failed"`) {
		t.Errorf("status is %s, expected the state failed", status)
	}
}
