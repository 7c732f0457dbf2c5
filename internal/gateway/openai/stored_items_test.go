package openai_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func (r result) getLastType() string { return r.Output[len(r.Output)-1].Type }

// listRawItems returns the JSON of the elements of the field called name, between commas.
func (r *testReply) listRawItems(name string) string {
	r.t.Helper()
	var fields map[string]json.RawMessage
	if body := r.readBody(); r.StatusCode != 200 || json.Unmarshal([]byte(body), &fields) != nil {
		r.t.Fatalf("status is %d: %s", r.StatusCode, body)
	}
	return string(fields[name][1 : len(fields[name])-1])
}

func TestConfigurationUpdateOutlastsItsRequest(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const tools = `"tools":[{"type":"function","name":"erase"}],`
	const input = `"input":[{"type":"configuration_update","tools":{"remove":[{"type":"function","name":"erase"}]}},` + riverQuestion + `]`
	first := client.sendAgentRequest("responses", tools+input).readResult(200)
	expectEqual(t, "type of the first answer", first.getLastType(), "message")
	listed := client.sendRequest("GET /v1/responses/"+first.ID+"/input_items?order=asc", "").listRawItems("data")
	compacted := client.sendAgentRequest("responses/compact", tools+input).listRawItems("output")
	for name, fields := range map[string]string{
		"previous response": `"input":"Go on.",` + formatPrevious(first.ID),
		"listed items":      `"input":[` + listed + `]`,
		"compacted items":   `"input":[` + compacted + `]`,
	} {
		expectEqual(t, "type of the answer to the "+name, client.sendAgentRequest("responses", tools+fields).readResult(200).getLastType(), "message")
	}
}

func TestAppendedAndWholeTurnsGetOnePrompt(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const tools = `"seed":1,"tools":[{"type":"function","name":"a"},{"type":"function","name":"b"}],`
	const result = `{"type":"function_call_output","call_id":"%s","output":"%s"}`
	for _, items := range []string{
		fmt.Sprintf(result+`,{"role":"developer","content":"Be brief."},`+result, "SECOND", "70", "FIRST", "30"),
		fmt.Sprintf(result, "unknown", "30"),
		`{"role":"assistant","content":"Well."},` + riverQuestion,
	} {
		first := client.sendAgentRequest("responses", tools+`"input":"Work in parallel."`).readResult(200)
		fields := tools + `"input":[` + strings.NewReplacer("FIRST", first.Output[0].CallID, "SECOND", first.Output[1].CallID).Replace(items) + `],` + formatPrevious(first.ID)
		appended := client.sendAgentRequest("responses", fields).readResult(200)
		whole := client.sendAgentRequest("responses/input_tokens", fields).readResult(200)
		expectEqual(t, "input tokens of "+items, appended.Usage.InputTokens, whole.InputTokens)
	}
}

func TestLaterInstructionKeepsCache(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const messages = `"messages":[{"role":"system","content":"Be brief."},` + longQuestion + `%s]`
	first := client.sendAgentRequest("chat/completions", fmt.Sprintf(messages, "")).readResult(200)
	minCount := first.Usage.TotalTokens - 250 // An answer and a block are shorter.
	gatewaytest.WaitUntil(t, "the start is cached", func() bool {
		later := fmt.Sprintf(`,{"role":"assistant","content":"No."},{"role":"developer","content":"%p"},`+riverQuestion, new(int))
		return client.sendAgentRequest("chat/completions", fmt.Sprintf(messages, later)).readResult(200).Usage.PromptDetails.CachedTokens > max(minCount, 0)
	})
}

func TestClientRunsBuiltInTools(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	for toolType, expected := range map[string]string{"shell": `"action":{"commands":[`, "local_shell": `"action":{"type":"exec"`, "apply_patch": `"operation":{"type":`} {
		tools := fmt.Sprintf(`"tools":[{"type":%q}],`, toolType)
		first := client.sendAgentRequest("responses", tools+fmt.Sprintf(`"input":"Hi","tool_choice":{"type":%q}`, toolType)).readResult(200)
		expectEqual(t, "type of the call", first.getLastType(), toolType+"_call")
		stream := client.sendRequest("GET /v1/responses/"+first.ID+"?stream=true", "").readBody()
		expectEqual(t, "count of events with the arguments in "+stream, strings.Count(stream, expected), 3)

		output := fmt.Sprintf(`"input":[{"type":"%s_call_output","call_id":%q,"status":"completed","output":"ok"}],`, toolType, first.Output[0].CallID)
		expectEqual(t, "type of the answer", client.sendAgentRequest("responses", tools+output+formatPrevious(first.ID)).readResult(200).getLastType(), "message")
		cut := client.sendAgentRequest("responses", tools+`"input":"Hi","max_output_tokens":3`).readResult(200)
		expectEqual(t, "a call that is cut off", cut.Status+" "+cut.getLastType(), "incomplete function_call")
	}
	client.sendAgentRequest("responses", `"input":"Hi","tools":[{"type":"shell","environment":{"type":"container_auto"}}]`).expectRefusal(400, "tools[0]")
	client.sendAgentRequest("responses", `"input":"Hi","tools":[{"type":"shell"},{"type":"function","name":"shell"}]`).expectRefusal(400, "tools")
}

func TestPrewarmOnlyFillsCache(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const prewarm = `"seed":1,"input":[` + longQuestion + `],"prompt_cache_options":{"prewarm":true}`
	_, last := client.sendAgentRequest("responses", prewarm+`,"stream":true`).readStream()
	expectEqual(t, "last event", fmt.Sprint(last.Type, last.SequenceNumber, last.Response.Output), "response.completed2 []")

	continued := client.sendAgentRequest("responses", `"input":[`+riverQuestion+`],`+formatPrevious(last.Response.ID)).readResult(200)
	whole := client.sendAgentRequest("responses", `"seed":1,"input":[`+longQuestion+`,`+riverQuestion+`]`).readResult(200)
	expectEqual(t, "text after a prewarm", continued.getText(), whole.getText())
	expectEqual(t, "the input is cached", continued.Usage.Details.CachedTokens > 0, true)
}

func TestNullMetadataValueIsOmitted(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	expectEqual(t, "metadata", fmt.Sprint(client.createResponse(`"metadata":{"a":null,"b":""}`).readResult(200).Metadata), "map[b:]")
}

func TestWebSocketIsRefusedWithUpgradeRequired(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	for name, expected := range map[string]int{"Upgrade": 426, "Sec-Websocket-Key": 426, "Other": 405} {
		newTestReply(t, gatewaytest.SendRequest(t, url, "GET /v1/responses", "", http.Header{name: {"websocket"}})).readResult(expected)
	}
}
