package openai_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
)

func TestOnlyStoredMetadataIsLimited(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0, func(config *nodeconfig.Config) { config.MemoryBytes = 512 << 20 })
	url := cluster.StartGateway(nil).URL
	tools := make([]string, 1000)
	for index := range tools {
		tools[index] = fmt.Sprintf(`{"type":"custom","name":"t%063d"}`, index)
	}
	toolFields := `"input":"Hi","tools":[` + strings.Join(tools, ",") + `]`
	metadataFields := fmt.Sprintf(`"input":"Hi","metadata":{"note":%q}`, strings.Repeat("x", 70_000))
	expectText := func(t *testing.T, body, text string) {
		t.Helper()
		if !strings.Contains(body, text) {
			t.Fatalf("the body %.300s lacks %.40q", body, text)
		}
	}
	for name, test := range map[string]struct{ fields, expectedText string }{
		"unstored tools":    {toolFields + `,"store":false`, `"custom_tool_call"`},
		"unstored metadata": {metadataFields + `,"store":false`, strings.Repeat("x", 70_000)},
		"stored tools":      {toolFields, `"custom_tool_call"`},
	} {
		t.Run("retry with "+name, func(t *testing.T) {
			client := testClient{t: t, url: url}
			first := client.createKeyedResponse(test.fields).readBody()
			expectText(t, first, test.expectedText)
			expectEqual(t, "the retry gets the same body", client.createKeyedResponse(test.fields).readBody() == first, true)
			client.createKeyedResponse(test.fields + `,"seed":1`).readResult(409)
		})
	}
	t.Run("reads of stored tools", func(t *testing.T) {
		client := testClient{t: t, url: url}
		first := client.sendAgentRequest("responses", toolFields).readResult(200)
		expectText(t, client.sendRequest("GET /v1/responses/"+first.ID, "").readBody(), `"custom_tool_call"`)
		call := first.Output[len(first.Output)-1]
		input := fmt.Sprintf(`"input":[{"type":"item_reference","id":%q},{"type":"custom_tool_call_output","call_id":%q,"output":"ok"}]`, call.ID, call.CallID)
		second := client.sendAgentRequest("responses", input).readResult(200)
		expectText(t, client.sendRequest("GET /v1/responses/"+second.ID+"/input_items", "").readBody(), `"custom_tool_call"`)
	})
	t.Run("stored metadata", func(t *testing.T) {
		testClient{t: t, url: url}.sendAgentRequest("responses", metadataFields).readResult(413)
	})
}
