package gateway_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestRunningTurnThatTheEngineRefusesIsInvalid(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0)
	client := newClient(t, cluster.StartGateway(nil))
	const messages = `"messages":[{"role":"user","content":"Hi"}]`
	for _, test := range []struct {
		route, fields  string
		expectedStatus int
	}{
		{"POST /v1/chat/completions", messages, 400},
		{"POST /v1/chat/completions", messages + `,"stream":true`, 200},
		{"POST /v1/messages", messages + `,"max_tokens":9`, 400},
		{"POST /v1/responses", `"input":"Hi"`, 400},
		{"POST /v1/responses", `"input":"Hi","stream":true`, 200},
		{"POST /v1/sessions", `"id":"a","prompt":"Hi","max_tokens":9`, 200},
	} {
		request := fmt.Sprintf(`{"model":"fake","seed":%d,%s}`, gatewaytest.InvalidSeed, test.fields)
		body := client.sendRequest(test.route, request).expectStatus(test.expectedStatus).readBody()
		if !strings.Contains(body, "invalid_") || !strings.Contains(body, "decode parameters") {
			t.Errorf("%s %s gives %s, expected an invalid request with the engine's message", test.route, request, body)
		}
	}
	var response struct{ ID string }
	request := fmt.Sprintf(`{"model":"fake","seed":%d,"input":"Hi","background":true}`, gatewaytest.InvalidSeed)
	if err := json.Unmarshal([]byte(client.sendRequest("POST /v1/responses", request).expectStatus(200).readBody()), &response); err != nil {
		t.Fatal(err)
	}
	gatewaytest.WaitUntil(t, "the background response has failed", func() bool {
		return strings.Contains(client.sendRequest("GET /v1/responses/"+response.ID, "").expectStatus(200).readBody(), `"status":"failed"`)
	})
	if status := client.sendRequest("GET /v1/sessions/a", "").expectStatus(200).readBody(); !strings.Contains(status, `"state":"idle"`) {
		t.Errorf("the status is %s, expected an idle session", status)
	}
}
