package openai_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func (c testClient) createKeyedResponse(fields string) *testReply {
	body := `{"model":"fake-agent",` + strings.ReplaceAll(fields, "LONG", longText) + `}`
	return newTestReply(c.t, gatewaytest.SendRequest(c.t, c.url, "POST /v1/responses", body, http.Header{"Idempotency-Key": {c.t.Name()}}))
}

func TestRetriesOfStoredResponses(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	for name, check := range map[string]func(*testing.T, testClient){
		"without its previous response": checkRetryWithoutPrevious,
		"without its summary":           checkRetryWithoutSummary,
		"after its deletion":            checkRetryAfterDeletion,
	} {
		t.Run(name, func(t *testing.T) { check(t, testClient{t: t, url: url}) })
	}
}

func checkRetryWithoutPrevious(t *testing.T, client testClient) {
	previous := client.sendAgentRequest("responses", `"input":"Hi"`).readResult(200)
	fields := `"input":"Go on.","stream":true,` + formatPrevious(previous.ID)
	first := client.createKeyedResponse(fields).readBody()
	client.sendRequest("DELETE /v1/responses/"+previous.ID, "").readResult(200)
	expectEqual(t, "repeated response", client.createKeyedResponse(fields).readBody(), first)
	expectEqual(t, "code for another body", client.createKeyedResponse(fields+`,"seed":1`).readResult(409).Error.Code, "conflict")
}

func checkRetryWithoutSummary(t *testing.T, client testClient) {
	first := client.createKeyedResponse(compactingFields)
	expected := first.readBody()
	expectEqual(t, "status of deleting the summary's session", client.sendRequest("DELETE "+first.getSessionPath(), "").StatusCode, 204)
	expectEqual(t, "repeated response", client.createKeyedResponse(compactingFields).readBody(), expected)
}

func checkRetryAfterDeletion(_ *testing.T, client testClient) {
	first := client.createKeyedResponse(`"input":"Hi"`).readResult(200)
	client.sendAgentRequest("responses", `"input":"Go on.",`+formatPrevious(first.ID)).readResult(200)
	client.sendRequest("DELETE /v1/responses/"+first.ID, "").readResult(200)
	client.createKeyedResponse(`"input":"Hi"`).readResult(404)
}
