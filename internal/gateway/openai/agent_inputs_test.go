package openai_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// longText takes longTextTokens tokens. It replaces <long> in the fields of sendAgentRequest.
var longText = strings.Repeat("The river is wide. ", 400)

const longTextTokens = 1900

func (c testClient) sendAgentRequest(path, fields string) *testReply {
	return c.sendRequest("POST /v1/"+path, `{"model":"fake-agent",`+strings.ReplaceAll(fields, "<long>", longText)+`}`)
}

const (
	riverQuestion = `{"role":"user","content":"Name a river."}`
	longQuestion  = `{"role":"user","content":"<long>"}`
	findTool      = `{"name":"find","input_schema":{"type":"object"}}`
	findCall      = `{"role":"assistant","content":[{"type":"tool_use","id":"c1","name":"find","input":{}}]}`
	searchTool    = `{"type":"tool_search","execution":"client","parameters":{"type":"object"}}`
	searchItems   = `{"type":"tool_search_call","call_id":"s1","execution":"client","arguments":{"query":"depth"}},
		{"type":"tool_search_output","call_id":"s1","execution":"client","tools":[{"type":"function","name":"depth"}]}`
)

func formatAttributedFields(hash string) string {
	return `"system":[{"type":"text","text":"x-anthropic-billing-header: cch=` + hash + `;"},{"type":"text","text":"<long>"}],"messages":[` + riverQuestion + `]`
}

// agentInputs holds requests as agents send them to each API.
var agentInputs = map[string]struct {
	path, fields string
	// cachedFields, if set, is an earlier request, whose longText must stay cached.
	cachedFields string
	// status is 200 by default.
	status int
	// The response's body must match expected, and must not contain unexpected.
	expected, unexpected string
	ignoredOptions       string
}{
	"tool loaded in a message": {
		path: "messages", cachedFields: `"tools":[` + findTool + `],"messages":[` + longQuestion + `]`,
		fields: `"tools":[{"name":"depth","defer_loading":true},` + findTool + `],"tool_choice":{"type":"tool","name":"depth"},
			"messages":[` + longQuestion + `,` + findCall + `,
			{"role":"user","content":[{"type":"tool_result","tool_use_id":"c1","content":[{"type":"tool_reference","tool_name":"depth"}]}]}]`,
		expected: `"name":"depth"`,
	},
	"tool loaded in a response": {
		path: "responses", cachedFields: `"tools":[` + searchTool + `],"input":[` + longQuestion + `]`,
		fields:   `"tools":[` + searchTool + `],"tool_choice":{"type":"function","name":"depth"},"input":[` + longQuestion + `,` + searchItems + `]`,
		expected: `"type":"function_call".*"name":"depth"`,
	},
	"tool search by the client": {
		path: "responses", fields: `"tools":[` + searchTool + `],"input":"Hi","stream":true`,
		expected: `output_item.done.*"type":"tool_search_call".*"arguments":\{`, unexpected: "function_call",
	},
	"deferred tool": {
		path: "messages/count_tokens", expected: `"input_tokens":\d\d}`,
		fields: `"tools":[` + findTool + `,{"name":"depth","description":"<long>","defer_loading":true}],"messages":[` + riverQuestion + `]`,
	},
	"deferred tool with a hosted search": {
		path: "messages", expected: `"name":"depth"`, ignoredOptions: "tools[0]",
		fields: `"tools":[{"type":"tool_search_tool_regex_20251119"},{"name":"depth","defer_loading":true},` + findTool + `],"messages":[` + riverQuestion + `]`,
	},
	"attribution line": {path: "messages", cachedFields: formatAttributedFields("11111"), fields: formatAttributedFields("22222")},
	"uploaded image from a tool in a message": {
		path: "messages", expected: `"type":"text"`, ignoredOptions: "messages[2].content[0].content[0]",
		fields: `"messages":[` + riverQuestion + `,` + findCall + `,
			{"role":"user","content":[{"type":"tool_result","tool_use_id":"c1","content":[{"type":"image","source":{"type":"file","file_id":"f1"}}]}]}]`,
	},
	"remote image from a tool in a response": {
		path: "responses", expected: `"output_text"`, ignoredOptions: "input[2].output[0]",
		fields: `"input":[` + riverQuestion + `,{"type":"function_call","call_id":"c1","name":"view","arguments":"{}"},
			{"type":"function_call_output","call_id":"c1","output":[{"type":"input_image","image_url":"http://127.0.0.1:1/a.png"}]}]`,
	},
	"custom tool in a chat": {
		path: "chat/completions", fields: `"tools":[{"type":"custom","custom":{"name":"patch"}}],"messages":[` + riverQuestion + `]`,
		expected: `"type":"custom","custom":\{"name":"patch","input":"[^{]`,
	},
	"custom tool in a streamed chat": {
		path: "chat/completions", fields: `"stream":true,"tools":[{"type":"custom","custom":{"name":"patch"}}],"messages":[` + riverQuestion + `]`,
		expected: `"custom":\{"input":"\w`, unexpected: "function",
	},
	"only a hosted search": {
		path: "messages", fields: `"tools":[{"type":"web_search_20250305","name":"web_search"}],"messages":[` + riverQuestion + `]`,
		status: 400, expected: `tools\[0\].*web_search`,
	},
	"cache retention": {path: "responses", fields: `"input":"Hi","prompt_cache_retention":"24h"`, ignoredOptions: "prompt_cache_retention"},
	"thinking off in the template": {
		path: "chat/completions", unexpected: "reasoning_content",
		fields: `"messages":[` + riverQuestion + `],"reasoning_effort":"high","chat_template_kwargs":{"enable_thinking":false}`,
	},
	"thinking off": {
		path: "chat/completions", unexpected: "reasoning_content",
		fields: `"messages":[` + riverQuestion + `],"reasoning_effort":"high","enable_thinking":false`,
	},
	"context overflow": {
		path: "messages", fields: `"max_tokens":500,"messages":[{"role":"user","content":"<long><long><long>"}]`,
		status: 400, expected: "prompt is too long.*5000 tokens", unexpected: "max_tokens",
	},
	"item after a compaction trigger": {
		path: "responses", fields: `"input":[{"type":"compaction_trigger"},` + riverQuestion + `]`, status: 400, expected: "compaction",
	},
}

var cachedTokensPattern = regexp.MustCompile(`"(?:cached_tokens|cache_read_input_tokens)":(\d+)`)

func TestAgentInputs(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0, func(config *nodeconfig.Config) { config.MaxContextTokens = 5000 }).StartGateway(nil).URL
	for name, test := range agentInputs {
		t.Run(name, func(t *testing.T) {
			client := testClient{t: t, url: url}
			if test.cachedFields != "" {
				client.sendAgentRequest(test.path, test.cachedFields).readBody()
			}
			reply := client.sendAgentRequest(test.path, test.fields)
			body := reply.readBody()
			hasUnexpected := test.unexpected != "" && strings.Contains(body, test.unexpected)
			if reply.StatusCode != cmp.Or(test.status, 200) || !regexp.MustCompile(test.expected).MatchString(body) || hasUnexpected {
				t.Fatalf("status is %d and body is %s, expected %+v", reply.StatusCode, body, test)
			}
			expectEqual(t, "ignored options", reply.Header.Get("Tandem-Ignored-Options"), test.ignoredOptions)
			if test.cachedFields != "" {
				if cachedTokens, _ := strconv.Atoi(cachedTokensPattern.FindStringSubmatch(body)[1]); cachedTokens < longTextTokens {
					t.Errorf("%d tokens are cached, expected at least %d", cachedTokens, longTextTokens)
				}
			}
		})
	}
	for name, check := range map[string]func(*testing.T, testClient){
		"required fields":    checkRequiredFields,
		"context length":     checkContextLength,
		"custom tool":        checkCustomTool,
		"inherited tool":     checkInheritedTool,
		"compaction trigger": checkCompactionTrigger,
		"compact endpoint":   checkCompactEndpoint,
	} {
		t.Run(name, func(t *testing.T) { check(t, testClient{t: t, url: url}) })
	}
}

// checkRequiredFields checks the fields that the Open Responses schema requires even if they are null.
func checkRequiredFields(t *testing.T, client testClient) {
	body := client.sendAgentRequest("responses", `"input":"Hi","tools":[{"type":"function","name":"a"}],"text":{},"reasoning":{}`).readBody()
	for name := range strings.FieldsSeq(`completed_at truncation presence_penalty frequency_penalty top_logprobs effort summary
		max_tool_calls service_tier safety_identifier prompt_cache_key description parameters strict format`) {
		expectEqual(t, "the response has "+name, strings.Contains(body, `"`+name+`":`), true)
	}
}

func checkCustomTool(t *testing.T, client testClient) {
	const tools = `"tools":[{"type":"custom","name":"patch","format":{"type":"grammar","syntax":"lark","definition":"start: /.+/"}}]`
	reply := client.sendAgentRequest("responses", tools+`,"tool_choice":{"type":"custom","name":"patch"},"input":"Hi","stream":true`)
	input, last := reply.readStream()
	expectEqual(t, "ignored options", reply.Header.Get("Tandem-Ignored-Options"), "tools[0].format")
	expectEqual(t, "the input is plain text", input != "" && !strings.Contains(input, `"input"`), true)
	call := client.waitForStatus(last.Response.ID, "completed").Output[0]
	expectEqual(t, "type", call.Type, "custom_tool_call")
	expectEqual(t, "stored input", call.Input, input)
}

func checkInheritedTool(t *testing.T, client testClient) {
	first := client.sendAgentRequest("responses", `"input":[`+riverQuestion+`,`+searchItems+`]`).readResult(200)
	second := client.sendAgentRequest("responses", `"input":"How deep?",`+formatPrevious(first.ID)).readResult(200)
	expectEqual(t, "type", second.Output[0].Type, "function_call")
}

const longConversation = riverQuestion + `,{"role":"assistant","content":"<long>"}`

// expectSummaryAsInput checks that the model reads a summary of summaryTokens in place of longConversation.
func expectSummaryAsInput(client testClient, fields string, summaryTokens int) {
	client.t.Helper()
	inputTokens := client.sendAgentRequest("responses", fields).readResult(200).Usage.InputTokens
	if inputTokens < summaryTokens || inputTokens > longTextTokens/4 {
		client.t.Errorf("%s: the input has %d tokens, expected a few more than the summary's %d", fields, inputTokens, summaryTokens)
	}
}

func checkCompactionTrigger(t *testing.T, client testClient) {
	reply := client.sendAgentRequest("responses",
		`"stream":true,"reasoning":{"effort":"low"},"tools":[{"name":"a"}],"input":[`+longConversation+`,{"type":"compaction_trigger"}]`)
	text, last := reply.readStream()
	compacted := last.Response
	expectEqual(t, "streamed text", text, "")
	expectEqual(t, "finished items", strings.Count(reply.readBody(), "event: response.output_item.done"), 1)
	expectEqual(t, "item count", len(compacted.Output), 1)
	expectEqual(t, "type", compacted.Output[0].Type, "compaction")
	for _, fields := range []string{
		fmt.Sprintf(`"input":[%s,{"type":"compaction","encrypted_content":%q}]`, longConversation, compacted.Output[0].EncryptedContent),
		`"input":"Hi",` + formatPrevious(compacted.ID),
		formatReference(compacted.Output[0].ID),
	} {
		expectSummaryAsInput(client, fields, compacted.Usage.OutputTokens)
	}
}

func checkCompactEndpoint(t *testing.T, client testClient) {
	var compacted struct {
		Object string
		Output json.RawMessage
		Usage  struct {
			OutputTokens int `json:"output_tokens"`
		}
	}
	body := client.sendAgentRequest("responses/compact", `"input":[`+longConversation+`]`).readBody()
	expectEqual(t, "error", json.Unmarshal([]byte(body), &compacted), nil)
	expectEqual(t, "object", compacted.Object, "response.compaction")
	expectEqual(t, "the user's message is retained", strings.Contains(body, "Name a river."), true)
	expectSummaryAsInput(client, `"input":`+string(compacted.Output), compacted.Usage.OutputTokens)
}

func TestResponsesOfLostSessionAreGone(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 0)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	first := client.createResponse(`"store":true`).readResult(200)
	second := client.createResponse(formatPrevious(first.ID)).readResult(200)
	deleted := client.createResponse(formatPrevious(second.ID)).readResult(200)
	client.sendRequest("DELETE /v1/responses/"+deleted.ID, "").readResult(200)
	cluster.CrashNodes("node-0", "node-1", "node-2")
	gatewaytest.WaitUntil(t, "the session is lost", func() bool {
		return strings.Contains(client.sendRequest("GET /v1/responses/"+first.ID, "").readBody(), "session_lost")
	})
	for _, id := range []string{deleted.ID, first.ID, second.ID} {
		for _, route := range []string{"GET %s", "GET %s/input_items", "POST %s/cancel", "DELETE %s"} {
			reply := client.sendRequest(fmt.Sprintf(route, "/v1/responses/"+id), "")
			expectEqual(t, route, reply.readResult(410).Error.Code, "session_lost")
		}
	}
}

func checkContextLength(t *testing.T, client testClient) {
	body := client.sendRequest("GET /v1/models/fake-agent", "").readBody()
	for _, field := range []string{`"context_length":5000`, `"max_input_tokens":5000`, `"lifecycle":"active"`} {
		expectEqual(t, "the model has "+field, strings.Contains(body, field), true)
	}
}

func TestReferencesKeepItemAlive(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const idleTimeout = 4 * time.Second
	cluster := gatewaytest.StartCluster(t, 4, 0, func(config *nodeconfig.Config) { config.IdleTimeout = idleTimeout })
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	reply := client.createResponse(`"store":true`)
	fields := formatReference(reply.readResult(200).Output[0].ID)
	sendReferences := func(duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; time.Sleep(idleTimeout / 20) {
			client.createResponse(fields).readResult(200)
		}
	}
	sendReferences(idleTimeout + time.Second)
	cluster.CrashNodes(listReplicas(client, reply)[0])
	time.Sleep(idleTimeout / 4) // A new owner that missed the references would delete the session now.
	sendReferences(idleTimeout / 20)
	client.waitForDeletion(reply)
}
