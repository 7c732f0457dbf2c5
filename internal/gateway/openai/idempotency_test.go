package openai_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func (c testClient) createKeyedResponse(fields string) *testReply {
	body := `{"model":"fake-agent",` + strings.ReplaceAll(fields, "<long>", longText) + `}`
	return newTestReply(c.t, gatewaytest.SendRequest(c.t, c.url, "POST /v1/responses", body, http.Header{"Idempotency-Key": {c.t.Name()}}))
}

func TestRetriesOfStoredResponses(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	for name, check := range map[string]func(*testing.T, testClient){
		"without its previous response": checkRetryWithoutPrevious,
		"without its summary":           checkRetryWithoutSummary,
		"after its session's deletion":  checkRetryAfterSessionDeletion,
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

func checkRetryAfterSessionDeletion(t *testing.T, client testClient) {
	var deleted []result
	for range 2 {
		first := client.createKeyedResponse(`"input":"Hi"`)
		stored := first.readResult(200)
		next := client.sendAgentRequest("responses", `"input":"Go on.",`+formatPrevious(stored.ID)).readResult(200)
		for _, old := range deleted {
			client.sendRequest("GET /v1/responses/"+old.ID, "").readResult(404)
			client.sendRequest("DELETE /v1/responses/"+old.ID, "").readResult(404)
			client.sendAgentRequest("responses", `"input":"Go on.",`+formatPrevious(old.ID)).readResult(400)
			client.sendAgentRequest("responses", `"input":[{"type":"item_reference","id":"`+old.Output[0].ID+`"}]`).readResult(404)
		}
		deleted = []result{stored, next}
		for _, live := range deleted {
			expectEqual(t, "ID of the stored response", client.sendRequest("GET /v1/responses/"+live.ID, "").readResult(200).ID, live.ID)
			client.sendAgentRequest("responses", `"input":[{"type":"item_reference","id":"`+live.Output[0].ID+`"}]`).readResult(200)
		}
		expectEqual(t, "status of deleting the session", client.sendRequest("DELETE "+first.getSessionPath(), "").StatusCode, 204)
	}
}

func TestRetriesOfUnstoredResponses(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	t.Run("without its previous response", func(t *testing.T) {
		client := testClient{t: t, url: url}
		previous := client.sendAgentRequest("responses", `"input":"Hi"`).readResult(200)
		fields := `"input":"Go on.","store":false,"instructions":"Be brief.",` + formatPrevious(previous.ID)
		first := client.createKeyedResponse(fields).readBody()
		client.sendRequest("DELETE /v1/responses/"+previous.ID, "").readResult(200)
		expectEqual(t, "repeated response", client.createKeyedResponse(fields).readBody(), first)
		client.sendRequest("GET /v1/responses/"+client.createKeyedResponse(fields).readResult(200).ID, "").readResult(404)
	})
	t.Run("without its summary", func(t *testing.T) {
		client := testClient{t: t, url: url}
		first := client.createKeyedResponse(compactingFields + `,"store":false`)
		expected := first.readBody()
		expectEqual(t, "status of deleting the summary's session", client.sendRequest("DELETE "+first.getSessionPath(), "").StatusCode, 204)
		expectEqual(t, "repeated response", client.createKeyedResponse(compactingFields+`,"store":false`).readBody(), expected)
	})
}
