package openai_test

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestImageAfterStoredToolResult(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: startClusterWithoutVision(t).StartGateway(nil).URL}
	const image = `"input":[{"role":"user","content":[{"type":"input_image","image_url":"data:image/png;base64,AA=="}]}],`
	const call = `{"type":"function_call","call_id":"c1","name":"read","arguments":"{}"},{"type":"function_call_output","call_id":"c1","output":"text"}`
	withResult := client.sendAgentRequest("responses", `"input":[`+riverQuestion+`,`+call+`]`).readResult(200)
	reply := client.sendAgentRequest("responses", image+formatPrevious(withResult.ID))
	reply.readResult(200)
	expectEqual(t, "ignored options", reply.Header.Get("Tandem-Ignored-Options"), "input[0].content[0]")
	withoutResult := client.sendAgentRequest("responses", `"input":"Hi"`).readResult(200)
	client.sendAgentRequest("responses", image+formatPrevious(withoutResult.ID)).expectRefusal(400, "input[0].content[0].type")
}

func TestReferenceToClientIDNamesItsCause(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	message := client.sendAgentRequest("responses", `"input":[{"type":"item_reference","id":"msg_client"}]`).readResult(404).Error.Message
	if !strings.Contains(message, "an ID that a client chose") {
		t.Errorf("the message is %q", message)
	}
}

func TestCompactionIsRetriedWithoutItsPreviousResponse(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	sendCompaction := func(key, fields string) *testReply {
		header := http.Header{"Idempotency-Key": {key}}
		return newTestReply(t, gatewaytest.SendRequest(t, client.url, "POST /v1/responses/compact", `{"model":"fake-agent",`+fields+"}", header))
	}
	for _, key := range []string{"previous", "reference"} {
		previous := client.sendAgentRequest("responses", `"input":[{"role":"developer","content":"Be brief."}]`).readResult(200)
		fields := formatPrevious(previous.ID)
		if key == "reference" {
			itemID := client.sendRequest("GET /v1/responses/"+previous.ID+"/input_items", "").readResult(200).Data[0].ID
			fields = fmt.Sprintf(`"input":[{"type":"item_reference","id":%q}]`, itemID)
		}
		first := sendCompaction(key, fields).readResult(200)
		client.sendRequest("DELETE /v1/responses/"+previous.ID, "").readResult(200)
		if retry := sendCompaction(key, fields).readResult(200); !reflect.DeepEqual(retry, first) || retry.getText() != "Be brief." {
			t.Errorf("the retry with the key %q has %+v, expected %+v with the developer's message", key, retry, first)
		}
		client.sendRequest("GET /v1/responses/"+first.ID, "").readResult(404)
		sendCompaction(key, fields+" ").readResult(409)
		sendCompaction("new "+key, fields).readResult(map[string]int{"previous": 400, "reference": 404}[key])
	}
}
