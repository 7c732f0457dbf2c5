package openai

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
)

func TestResultsArePairedWithTheirCalls(t *testing.T) {
	for endpoint, fields := range map[string]string{
		"chat": `"messages":[{"role":"assistant","tool_calls":[{"id":"a","function":{"name":"age"}},{"id":"b","function":{"name":"age"}}]},
			{"role":"tool","tool_call_id":"b","content":"70"},{"role":"tool","tool_call_id":"a","content":"30"}]`,
		"response": `"input":[{"type":"function_call","call_id":"a","name":"age"},{"type":"function_call","call_id":"b","name":"age"},
			{"type":"function_call_output","call_id":"b","output":"70"},{"type":"function_call_output","call_id":"a","output":"30"}]`,
	} {
		expectMessages(t, endpoint, fields,
			engine.Message{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{{ID: "a", Name: "age"}, {ID: "b", Name: "age"}}},
			engine.Message{Role: engine.RoleTool, ToolCallID: "a", Text: "30"},
			engine.Message{Role: engine.RoleTool, ToolCallID: "b", Text: "70"})
	}
}

func TestModelReadsCallsOfBuiltInTools(t *testing.T) {
	const patch = `{"type":"apply_patch_call","call_id":"1","operation":{}},{"type":"apply_patch_call_output","call_id":"1",`
	for _, test := range []struct{ items, name, arguments, result string }{
		{patch + `"status":"failed","output":"a.txt"}`, "apply_patch", `{}`, "Error: a.txt"},
		{patch + `"status":"completed","output":"a.txt"}`, "apply_patch", `{}`, "a.txt"},
		{`{"type":"function_call","call_id":"1","name":"f","arguments":"{}"},{"type":"function_call_output","call_id":"1","status":"error","output":"a"}`, "f", `{}`, "Error: a"},
		{patch + `"status":"completed"}`, "apply_patch", `{}`, "completed"},
		{`{"type":"program","call_id":"1","code":"f()"},{"type":"program_output","call_id":"1","result":"7"}`, "program", `{"code":"f()"}`, "7"},
		{`{"type":"mcp_call","id":"1","name":"ask","arguments":"{}","status":"failed","error":"no"}`, "ask", `{}`, "Error: no"},
		{
			`{"type":"computer_call","call_id":"1","actions":[{"type":"type","text":"a"}]},{"type":"computer_call_output","call_id":"1","output":{}}`,
			"computer", `{"actions":[{"type":"type","text":"a"}]}`, "[An image was omitted here, because this model cannot read it.]\n",
		},
	} {
		expectMessages(t, "response", `"input":[`+test.items+`]`,
			engine.Message{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{{ID: "1", Name: test.name, Arguments: test.arguments}}},
			engine.Message{Role: engine.RoleTool, ToolCallID: "1", Text: test.result})
	}
}

func TestModelReadsItemsOfAgents(t *testing.T) {
	const unreadableSummary = "[A summary of the earlier conversation was omitted here, because this model cannot read it.]\n"
	for item, expected := range map[string]string{
		`{"type":"agent_message","author":"/a","recipient":"/a/b","content":[{"type":"input_text","text":"Measure it."}]}`: `[Message from the agent "/a" to the agent "/a/b"]` + "\nMeasure it.",
		`{"type":"agent_message","content":[{"type":"encrypted_content","encrypted_content":"Go."},{"type":"encrypted_content","encrypted_content":"gAAAAAB"}]}`: `[Message from the agent "" to the agent ""]` +
			"\nGo.\n[Encrypted content was omitted here, because this model cannot read it.]\n",

		`{"type":"function_call_output","name":"timer","namespace":"app","output":"It is noon."}`: `<tool_result name="app.timer" call_id="">` + "\nIt is noon.\n</tool_result>",
		`{"type":"current_time_reminder","id":"t1","current_time":"2027-01-10T00:00:00Z"}`:        "[The current time is 2027-01-10T00:00:00Z.]",
		`{"type":"context_compaction","encrypted_content":"abcd"}`:                                unreadableSummary,
		`{"type":"context_compaction"}`:                                                           unreadableSummary,
	} {
		expectMessages(t, "response", `"input":[`+item+`]`, engine.Message{Role: engine.RoleUser, Text: expected})
	}
}

func TestConfigurationUpdatesOverrideOptions(t *testing.T) {
	const (
		request  = `"reasoning":{"effort":"none"},"tools":[{"name":"a"},{"type":"namespace","name":"n","tools":[{"name":"b"},{"name":"c","defer_loading":true}]}],"input":[%s,{"role":"user","content":"Hi"}]`
		update   = `{"type":"configuration_update",`
		removeA  = update + `"tools":{"remove":[{"type":"function","name":"a"}]}}`
		format   = update + `"text":{"format":{"type":"json_schema","name":"s","schema":{"type":"string"}}}}`
		summary  = `{"type":"compaction","encrypted_content":"tandem-full-summary:SGk="}`
		defaults = `{"tools":[{"name":"a"},{"name":"n.b"}],`
	)
	for items, expected := range map[string]string{
		update + `"reasoning":{"effort":"high"}}`: defaults + `"reasoning":"high"}`,
		format: defaults + `"schema":{"type":"string"},"reasoning":"none"}`,
		format + "," + update + `"text":{"format":{"type":"text"}}}`: defaults + `"reasoning":"none"}`,
		removeA:                 defaults + `"allowed_tools":["n.b"],"reasoning":"none"}`,
		removeA + "," + summary: defaults + `"allowed_tools":["n.b"],"reasoning":"none"}`,
		removeA + "," + update + `"tools":{"add":[{"reference":{"type":"function","name":"a"}}]}}`: defaults + `"reasoning":"none"}`,
		update + `"tools":{"remove":[{"type":"namespace","name":"n"}]}}`:                           defaults + `"allowed_tools":["a"],"reasoning":"none"}`,
		update + `"tools":{"replace":[]}}`:                                                         defaults + `"tool_choice":"none","reasoning":"none"}`,
		update + `"tools":{"add":[{"definition":{"name":"a","description":"new"}}]}}`:              `{"tools":[{"name":"a","description":"new"},{"name":"n.b"}],"reasoning":"none"}`,
		update + `"tools":{"replace":[{"reference":{"type":"namespace","name":"n"}},{"definition":{"name":"d"}}]}}`: `{"tools":[{"name":"a"},{"name":"n.b"},` +
			`{"name":"n.c","in_messages":true},{"name":"d","in_messages":true}],"allowed_tools":["n.b","n.c","d"],"reasoning":"none"}`,
	} {
		if operation, err := parseResponseFields(fmt.Sprintf(request, items)); err != nil || string(operation.Parameters) != expected {
			t.Errorf("%s: error is %v and parameters are %s, expected %s", items, err, operation.Parameters, expected)
		}
	}
	expectRefusal(t, parseResponseFields, `"tool_choice":{"name":"a"},`+fmt.Sprintf(request, removeA), "tool_choice")
}

func TestIgnoredFieldsAreNamed(t *testing.T) {
	const tool = `"tools":[{"name":"a"}],`
	for fields, expected := range map[string]string{
		`"promptCacheKey":"k","service_tier":"auto","priority":0`:                      "",
		`"reasoningSummary":"auto"`:                                                    "reasoningSummary",
		`"priority":5,"service_tier":"scale"`:                                          "service_tier, priority",
		`"storage_routing":{"routing_key":"a"},"image":{"context_compression":"auto"}`: "image.context_compression, storage_routing",

		tool + `"tool_choice":{"type":"function","name":"a","other":1}`:                                  "tool_choice.other",
		tool + `"tool_choice":{"type":"allowed_tools","one":1,"tools":[{"name":"a","two":2}]}`:           "tool_choice.tools[0].two, tool_choice.one",
		`"tools":[{"type":"custom","name":"a","format":{"type":"grammar","grammar":{"other":"a"}}}]`:     "tools[0].format.grammar.other",
		`"input":[{"type":"reasoning","one":1},{"type":"shell_call","call_id":"1","action":{},"two":2}]`: "input[0].one, input[1].two",
	} {
		request, err := parseResponseRequest(formatResponseRequest(fields))
		if err != nil {
			t.Fatalf("%s: %v", fields, err)
		}
		header := http.Header{}
		request.options.ReportIgnored(header)
		if actual := header.Get(completion.IgnoredOptionsHeader); actual != expected {
			t.Errorf("%s: ignored options are %q, expected %q", fields, actual, expected)
		}
	}
}
