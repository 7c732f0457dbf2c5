package openai_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestHistoryIsKept(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	for name, check := range map[string]func(*testing.T, testClient){
		"truncated summary":        checkTruncatedSummary,
		"refusal before a summary": checkRefusalBeforeSummary,
		"tool after a compaction":  checkToolAfterCompaction,
		"items of a custom tool":   checkCustomToolItems,
		"unapplied fields":         checkUnappliedFields,
	} {
		t.Run(name, func(t *testing.T) { check(t, testClient{t: t, url: url}) })
	}
}

func checkTruncatedSummary(t *testing.T, client testClient) {
	const start = `"seed":1,"max_output_tokens":1,"input":[` + longConversation
	expectEqual(t, "code", client.sendAgentRequest("responses/compact", start+`]`).readResult(400).Error.Code, "context_length_exceeded")
	triggered := client.sendAgentRequest("responses", start+`,{"type":"compaction_trigger"}]`).readResult(200)
	for _, fields := range []string{
		`"input":"Hi",` + formatPrevious(triggered.ID),
		fmt.Sprintf(`"input":[%s,{"id":%q}]`, longConversation, triggered.Output[0].ID),
	} {
		if inputTokens := client.sendAgentRequest("responses", fields).readResult(200).Usage.InputTokens; inputTokens < longTextTokens {
			t.Errorf("%.80s: the input has %d tokens, expected at least %d", fields, inputTokens, longTextTokens)
		}
	}
}

func checkRefusalBeforeSummary(t *testing.T, client testClient) {
	reply := client.sendAgentRequest("responses", compactingFields+`,"metadata":{"note":"`+strings.Repeat("x", 70_000)+`"}`)
	reply.readResult(413)
	expectEqual(t, "session of the summary", reply.Header.Get("Tandem-Session-Id"), "")
}

func checkToolAfterCompaction(t *testing.T, client testClient) {
	const search = findCall + `,{"role":"user","content":[{"type":"tool_result","tool_use_id":"c1","content":[{"type":"tool_reference","tool_name":"depth"}]}]}`
	const compaction = `{"role":"assistant","content":[{"type":"compaction","content":"Rivers."}]}`
	fields := `"tools":[` + findTool + `,{"name":"depth","description":"<long>","defer_loading":true}],
		"messages":[` + strings.Join([]string{riverQuestion, search, compaction, search, compaction, search, search}, ",") + `]`
	expectEqual(t, "count of definitions", client.sendAgentRequest("messages/count_tokens", fields).readResult(200).InputTokens/longTextTokens, 1)
}

func checkCustomToolItems(t *testing.T, client testClient) {
	response := client.createResponse(`"input":[{"type":"custom_tool_call","name":"patch","call_id":"c1","input":"text"},
		{"type":"custom_tool_call_output","call_id":"c1","output":"Done"}]`).readResult(200)
	items := client.sendRequest("GET /v1/responses/"+response.ID+"/input_items?order=asc", "").readResult(200).Data
	expectEqual(t, "types", listTypes(items), "custom_tool_call custom_tool_call_output")
	expectEqual(t, "input", items[0].Input, "text")
}

func checkUnappliedFields(t *testing.T, client testClient) {
	for expected, reply := range map[string]*testReply{
		"tools[0].description":    client.sendAgentRequest("responses", `"input":"Hi","tools":[{"type":"namespace","name":"maps","description":"Text","tools":[{"name":"a"}]}]`),
		"tools[0].input_examples": client.sendAgentRequest("messages", `"messages":[`+riverQuestion+`],"tools":[{"name":"a","input_examples":[{"b":1}]},{"name":"c","input_examples":[{"b":1}]}]`),
		"input[0].context":        client.sendAgentRequest("responses", `"input":[{"role":"user","content":"Hi","context":"Text"}]`),
	} {
		reply.readResult(200)
		expectEqual(t, "ignored options", reply.Header.Get("Tandem-Ignored-Options"), expected)
	}
}
