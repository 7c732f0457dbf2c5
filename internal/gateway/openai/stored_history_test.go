package openai_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

func TestImageAfterStoredToolResult(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const image = `"input":[{"role":"user","content":[{"type":"input_image","image_url":"data:image/png;base64,AA=="}]}],`
	const call = `{"type":"function_call","call_id":"c1","name":"read","arguments":"{}"},{"type":"function_call_output","call_id":"c1","output":"text"}`
	withResult := client.sendAgentRequest("responses", `"input":[`+riverQuestion+`,`+call+`]`).readResult(200)
	reply := client.sendAgentRequest("responses", image+formatPrevious(withResult.ID))
	reply.readResult(200)
	expectEqual(t, "ignored options", reply.Header.Get("Tandem-Ignored-Options"), "input[0].content[0]")
	withoutResult := client.sendAgentRequest("responses", `"input":"Hi"`).readResult(200)
	client.sendAgentRequest("responses", image+formatPrevious(withoutResult.ID)).expectRefusal(400, "input[0].content[0].type")
}

// listRefusals returns a violation if reply is no success.
func listRefusals(reply *testReply) []string {
	if reply.StatusCode == http.StatusOK {
		return nil
	}
	return []string{fmt.Sprintf("%d %s", reply.StatusCode, reply.readResult(reply.StatusCode).Error.Code)}
}

func TestItemWithClientIDCanBeReferenced(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	client.sendAgentRequest("responses", `"input":[{"id":"msg_client","role":"user","content":"Hi"}]`).readResult(200)
	reply := client.sendAgentRequest("responses", `"input":[{"type":"item_reference","id":"msg_client"}]`)
	knownissue.Issue{Violation: `^404 not_found$`}.CheckViolations(t, listRefusals(reply)...)
}

func TestCompactionIsRetriedWithoutItsPreviousResponse(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	previous := client.sendAgentRequest("responses", `"input":"Hi"`).readResult(200)
	sendCompaction := func() *testReply {
		body, header := "{"+formatPrevious(previous.ID)+"}", http.Header{"Idempotency-Key": {t.Name()}}
		return newTestReply(t, gatewaytest.SendRequest(t, client.url, "POST /v1/responses/compact", body, header))
	}
	sendCompaction().readResult(200)
	client.sendRequest("DELETE /v1/responses/"+previous.ID, "").readResult(200)
	knownissue.Issue{Violation: `^400 previous_response_not_found$`}.CheckViolations(t, listRefusals(sendCompaction())...)
}
