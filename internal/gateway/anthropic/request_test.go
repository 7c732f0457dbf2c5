package anthropic

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
)

// parseFields validates a request in which fields are added or replaced.
func parseFields(fields string) (*completion.Plan, *api.Error) {
	request, err := parseRequest(fmt.Appendf(nil, `{"model":"m","max_tokens":4.0,"messages":[{"role":"user","content":"Hi"}],%s}`, fields))
	if err != nil {
		return nil, err
	}
	return request.options.Validate(request.items, api.Model{})
}

func listMessages(t *testing.T, fields string) []engine.Message {
	t.Helper()
	plan, err := parseFields(fields)
	if err != nil {
		t.Fatal(err)
	}
	operation, err := plan.NewOperation()
	if err != nil {
		t.Fatal(err)
	}
	return operation.Messages
}

const conversation = `"system":[{"type":"text","text":"Be brief.","cache_control":{"type":"ephemeral"}}],"metadata":{"user_id":"u"},
	"tools":[{"name":"ls","input_schema":{"type":"object"}},{"type":"web_search_20250305","name":"web_search"}],
	"tool_choice":{"type":"tool","name":"ls","disable_parallel_tool_use":true},
	"thinking":{"type":"adaptive"},"output_config":{"effort":"high","format":{"type":"json_schema","schema":{"type":"string"}}},
	"messages":[{"role":"user","content":[{"type":"document","title":"T","source":{"type":"text","data":"a"}},{"type":"text","text":"b"}]},
	{"role":"assistant","content":[{"type":"redacted_thinking","data":"x"},{"type":"thinking","thinking":"Hm.","signature":"s"},
		{"type":"server_tool_use","id":"2","name":"web_search","input":{}},{"type":"web_search_tool_result","tool_use_id":"2"},
		{"type":"text","text":"Wait.","citations":null},{"type":"tool_use","id":"1","name":"ls","input":{"b": 1,"a":2}}]},
	{"role":"user","content":[{"type":"tool_result","tool_use_id":"1","is_error":true,"content":[{"type":"text","text":"no"}]},{"type":"text","text":"Go on."}]}]`

func TestConversation(t *testing.T) {
	plan, err := parseFields(conversation)
	if err != nil {
		t.Fatal(err)
	}
	expectedMessages := []engine.Message{
		{Role: engine.RoleSystem, Text: "Be brief.\n\n[These tools are not available, so do not claim to have used them: web_search.]"},
		{Role: engine.RoleUser, Text: "T\na\nb"},
		{Role: engine.RoleAssistant, Reasoning: "Hm.", ToolCalls: []engine.ToolCall{{ID: "2", Name: "web_search", Arguments: "{}"}}},
		{Role: engine.RoleTool, ToolCallID: "2", Text: "[The result was omitted here, because this model cannot read it.]\n"},
		{Role: engine.RoleAssistant, Text: "Wait.", ToolCalls: []engine.ToolCall{{ID: "1", Name: "ls", Arguments: `{"b":1,"a":2}`}}},
		{Role: engine.RoleTool, ToolCallID: "1", Text: "Error: no"},
		{Role: engine.RoleUser, Text: "Go on."},
	}
	if difference := cmp.Diff(expectedMessages, listMessages(t, conversation)); difference != "" {
		t.Error(difference)
	}
	expectedParameters := engine.Parameters{
		Tools: []engine.Tool{{Name: "ls", Parameters: []byte(`{"type":"object"}`)}}, Schema: []byte(`{"type":"string"}`),
		ToolChoice: engine.ToolChoiceRequired, AllowedTools: []string{"ls"}, SingleToolCall: true, Reasoning: "high",
	}
	if difference := cmp.Diff(expectedParameters, plan.Parameters); difference != "" {
		t.Error(difference)
	}
}

func TestToolResultStatus(t *testing.T) {
	for status, expected := range map[string]string{"failed": "Error: no\nway", "running": "Still running: no\nway", "completed": "no\nway"} {
		messages := listMessages(t, `"messages":[{"role":"assistant","content":[{"type":"tool_use","id":"1","name":"ls","input":{}}]},`+
			`{"role":"user","content":[{"type":"tool_result","tool_use_id":"1","status":"`+status+`","content":[{"type":"text","text":"no"},{"type":"text","text":"way"}]}]}]`)
		if actual := messages[1].Text; actual != expected {
			t.Errorf("status %s: text is %q, expected %q", status, actual, expected)
		}
	}
}

func TestModelReadsPlainResultsOfHostedTools(t *testing.T) {
	for content, expected := range map[string]string{
		`{"type":"bash_code_execution_result","stdout":"7"}`:                                                      `{"type":"bash_code_execution_result","stdout":"7"}`,
		`{"type":"web_fetch_result","url":"u","content":{"type":"document","source":{"type":"text","data":"a"}}}`: "u\na\n",
		`{"type":"advisor_redacted_result","encrypted_content":"x"}`:                                              "[The result was omitted here, because this model cannot read it.]\n",
	} {
		messages := listMessages(t, `"messages":[{"role":"assistant","content":[{"type":"server_tool_use","id":"1","name":"n","input":{}},`+
			`{"type":"hosted_tool_result","tool_use_id":"1","content":`+content+`},{"type":"tool_result","tool_use_id":"2","toolset_name":"s"}]}]`)
		if actual := messages[1].Text; actual != expected {
			t.Errorf("%s: text is %q, expected %q", content, actual, expected)
		}
	}
}

func TestSystemBlocksAreSeparated(t *testing.T) {
	messages := listMessages(t, `"system":[{"type":"text","text":"x-anthropic-billing-header: 1"},{"type":"text","text":"12"},{"type":"text","text":"34"}]`)
	if actual := messages[0].Text; actual != "12\n34" {
		t.Errorf("the system message is %q, expected two lines", actual)
	}
}

func TestSystemMessageChangesEffort(t *testing.T) {
	const messages = `"messages":[{"role":"user","content":"Hi"},{"role":"system","output_config":{"effort":"low"}}]`
	plan, err := parseFields(`"thinking":{"type":"adaptive"},"output_config":{"effort":"high"},` + messages)
	if err != nil || plan.Parameters.Reasoning != "low" {
		t.Errorf("error is %v and the plan %+v, expected the effort low", err, plan)
	}
	if difference := cmp.Diff([]engine.Message{{Role: engine.RoleUser, Text: "Hi"}}, listMessages(t, messages)); difference != "" {
		t.Error(difference)
	}
}

func TestUserMessageClearsSystemMessage(t *testing.T) {
	messages := listMessages(t, `"messages":[{"role":"user","content":"a"},{"role":"system","content":"b","clear_at":"next_user_message"},
		{"role":"system","content":"c","clear_at":"never"},{"role":"user","content":"d"},{"role":"system","content":"e","clear_at":"next_user_message"}]`)
	expected := []engine.Message{
		{Role: engine.RoleUser, Text: "a"}, {Role: engine.RoleSystem, Text: "c"}, {Role: engine.RoleUser, Text: "d"}, {Role: engine.RoleSystem, Text: "e"},
	}
	if difference := cmp.Diff(expected, messages); difference != "" {
		t.Error(difference)
	}
}

func TestThinkingBetweenToolsIsIgnored(t *testing.T) {
	plan, err := parseFields(`"thinking":{"type":"between_tools"}`)
	if err != nil {
		t.Fatal(err)
	}
	header := http.Header{}
	plan.ReportIgnored(header)
	ignored := header.Get(completion.IgnoredOptionsHeader)
	if ignored != "thinking" || plan.Parameters.Reasoning != "none" {
		t.Errorf("ignored options are %q and the effort is %q, expected thinking and none", ignored, plan.Parameters.Reasoning)
	}
}

func TestRefusalsNameTheField(t *testing.T) {
	for _, test := range []struct{ fields, param string }{
		{`"model":null`, "model"},
		{`"system":"s","messages":[]`, "messages"},
		{`"thread":{"type":"continue","previous_message_id":"1"}`, "thread"},
		{`"stop":["a"]`, "stop"},
		{`"thinking":{"type":"deep"}`, "thinking.type"},
		{`"tool_choice":{"type":"any"}`, "tool_choice"},
		{`"tools":[{"type":"function","function":{"name":"ls"}}]`, "tools[0].type"},
		{`"tools":[{"name":"ls","parameters":{"type":"object"}}]`, "tools[0].parameters"},
		{`"messages":[{"role":"user","content":"a","clear_at":"next_user_message"}]`, "messages[0].clear_at"},
		{`"messages":[{"role":"system","content":"a","clear_at":"later"}]`, "messages[0].clear_at"},
		{`"messages":[{"role":"tool","content":"a"}]`, "messages[0].role"},
		{`"messages":[{"role":"user","Content":"a"}]`, "messages[0].Content"},
		{`"messages":[{"role":"assistant","content":"a","tool_calls":[{}]}]`, "messages[0].tool_calls"},
		{`"messages":[{"role":"user","content":[{"type":"image"}]}]`, "messages[0].content[0].type"},
		{`"messages":[{"role":"user","content":[{"type":"document","source":{"type":"base64"}}]}]`, "messages[0].content[0].source.type"},
		{`"messages":[{"role":"user","content":[{"type":"tool_result","tool_use_id":"1","output":"a"}]}]`, "messages[0].content[0].output"},
	} {
		_, err := parseFields(test.fields)
		if err == nil || !strings.HasPrefix(err.Message, test.param+" ") {
			t.Errorf("%s: error is %v, expected a refusal of %s", test.fields, err, test.param)
		}
	}
}

func FuzzParseRequest(f *testing.F) {
	f.Add(conversation)
	f.Fuzz(func(t *testing.T, fields string) {
		_, err := parseFields(fields)
		if err != nil && (err.Retryable || len(err.Message) > 2048 || !json.Valid(appendErrorBody(err, nil))) {
			t.Fatalf("error is %#v, expected a short and final one", err)
		}
	})
}

func TestRemovedToolIsNotCallable(t *testing.T) {
	const fields = `"tools":[{"name":"ls","input_schema":{}},{"name":"rm","input_schema":{}}],"tool_choice":%s,` +
		`"messages":[{"role":"user","content":"Hi"},{"role":"system","content":[%s]}]`
	const removeLs, removeRm = `{"type":"tool_removal","tool":{"type":"tool_reference","name":"ls"}}`, `{"type":"tool_removal","tool":{"type":"tool_reference","name":"rm"}}`
	const addRm = `{"type":"tool_addition","tool":{"type":"tool_reference","name":"rm"}}`
	for _, test := range []struct{ choice, blocks, expected string }{
		{`null`, removeRm, `"" ["ls"]`},
		{`{"type":"any"}`, removeRm, `"required" ["ls"]`},
		{`{"type":"tool","name":"ls"}`, removeRm, `"required" ["ls"]`},
		{`null`, removeRm + "," + addRm, `"" []`},
		{`null`, removeRm + `,{"type":"tool_reference","tool_name":"rm"}`, `"" []`},
		{`null`, removeRm + "," + removeLs, `"none" []`},
		{`{"type":"tool","name":"rm"}`, removeRm, "refusal of tool_choice"},
	} {
		var actual string
		if plan, err := parseFields(fmt.Sprintf(fields, test.choice, test.blocks)); err != nil {
			actual = "refusal of " + err.Param
		} else {
			actual = fmt.Sprintf("%q %q", plan.Parameters.ToolChoice, plan.Parameters.AllowedTools)
		}
		if actual != test.expected {
			t.Errorf("%+v gives %s", test, actual)
		}
	}
}

func TestRemovedToolGetsNewDefinition(t *testing.T) {
	const removal = `"messages":[{"role":"user","content":[{"type":"tool_removal","tool":{"type":"tool_reference","name":"ls"}}%s]}]`
	const addition = `,{"type":"tool_addition","tool":{"type":"tool_definition","definition":{"name":"ls","description":"new","input_schema":{}}}}`
	plan, err := parseFields(`"tools":[{"name":"ls","description":"old","input_schema":{}}],` + fmt.Sprintf(removal, addition))
	if err != nil || plan.Parameters.Tools[0].Description != "new" {
		t.Errorf("error is %v, expected the tool's new definition", err)
	}
	_, err = parseFields(`"tools":[{"type":"web_search_20250305","name":"web_search"}],` + fmt.Sprintf(removal, ""))
	if err == nil {
		t.Error("a removal hides that the request has only a hosted tool")
	}
}
