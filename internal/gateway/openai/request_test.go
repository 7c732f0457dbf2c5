package openai

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// parseChatFields returns the operation of a valid request in which fields are added
// or replaced. So do parseTextFields and parseResponseFields.
func parseChatFields(fields string) (wire.Request, *api.Error) {
	return fillOperation(parseChatRequest(fmt.Appendf(nil, `{"model":"m","messages":[{"role":"user","content":"Hi"}],%s}`, fields)))
}

func parseTextFields(fields string) (wire.Request, *api.Error) {
	return fillOperation(parseTextRequest(fmt.Appendf(nil, `{"model":"m","prompt":["Hi"],%s}`, fields)))
}

func fillOperation(request completionRequest, err *api.Error) (wire.Request, *api.Error) {
	if err != nil {
		return wire.Request{}, err
	}
	plan, err := request.options.Validate(request.items, api.Model{})
	if err != nil {
		return wire.Request{}, err
	}
	if request.items != nil {
		return plan.NewOperation()
	}
	err = plan.FillOperation(&request.input)
	return request.input, err
}

func formatResponseRequest(fields string) []byte {
	return fmt.Appendf(nil, `{"model":"m","input":"Hi",%s}`, fields)
}

func parseResponseFields(fields string) (wire.Request, *api.Error) {
	request, err := parseResponseRequest(formatResponseRequest(fields))
	if err != nil {
		return wire.Request{}, err
	}
	return request.newOperation(api.Model{})
}

var conversationParsers = map[string]func(string) (wire.Request, *api.Error){"chat": parseChatFields, "response": parseResponseFields}

func expectMessages(t *testing.T, endpoint, fields string, expected ...engine.Message) wire.Request {
	t.Helper()
	operation, err := conversationParsers[endpoint](fields)
	if err != nil {
		t.Fatalf("%s: %v", fields, err)
	}
	actual, decodeErr := wire.DecodeMessages(operation.Input)
	if difference := cmp.Diff(expected, actual); decodeErr != nil || difference != "" {
		t.Errorf("%s: error %v, difference %s", fields, decodeErr, difference)
	}
	return operation
}

const (
	chatConversation = `"tools":[{"type":"function","function":{"name":"ls","parameters":{"type": "object", "maximum":9007199254740993}}}],
		"messages":[{"role":"system","content":"Be brief."},
		{"role":"User","name":"Ada","timestamp":7,"content":[{"type":"text","text":"a"},{"type":"text","text":"b","cache_control":{"type":"ephemeral"}}]},
		{"role":"assistant","content":null,"refusal":null,"audio":null,"reasoning_content":"Hm.",
			"tool_calls":[{"id":"1","index":0,"type":"function","function":{"name":"ls","arguments":"{}","parsed_arguments":{"a":1}}},
			{"id":"2","function":{"name":"ls","arguments":{"a": 1}}}]},
		{"role":"tool","tool_call_id":"1","name":"ls","content":"etc"},
		{"role":"assistant","content":"Done.","parsed":{"a":1},"annotations":[]}]`
	responseConversation = `"tools":[{"type":"function","name":"ls","parameters":{"type":"object","maximum":9007199254740993}}],
		"instructions":"Be brief.",
		"input":[{"role":"user","name":"Ada","content":"a\nb"},
		{"type":"reasoning","id":"rs_1","summary":[{"type":"summary_text","text":"Hm."}]},
		{"type":"function_call","call_id":"1","name":"ls","arguments":"{}"},
		{"type":"function_call","call_id":"2","name":"ls","arguments":"{\"a\":1}"},
		{"type":"function_call_output","call_id":"1","output":[{"type":"input_text","text":"etc"}]},
		{"type":"message","id":"msg_1","status":"completed","role":"assistant","content":[{"type":"output_text","text":"Done."}]}]`
)

var greeting = engine.Message{Role: engine.RoleUser, Text: "Hi"}

func TestBothEndpointsSendTheSameConversation(t *testing.T) {
	for endpoint, fields := range map[string]string{"chat": chatConversation, "response": responseConversation} {
		operation := expectMessages(t, endpoint, fields,
			engine.Message{Role: engine.RoleSystem, Text: "Be brief."},
			engine.Message{Role: engine.RoleUser, Name: "Ada", Text: "a\nb"},
			engine.Message{Role: engine.RoleAssistant, Reasoning: "Hm.", ToolCalls: []engine.ToolCall{
				{ID: "1", Name: "ls", Arguments: "{}"}, {ID: "2", Name: "ls", Arguments: `{"a":1}`},
			}},
			engine.Message{Role: engine.RoleTool, ToolCallID: "1", Text: "etc"},
			engine.Message{Role: engine.RoleTool, ToolCallID: "2", Text: "[This call has no result.]"},
			engine.Message{Role: engine.RoleAssistant, Text: "Done."})
		const expected = `{"tools":[{"name":"ls","parameters":{"type":"object","maximum":9007199254740993}}]}`
		if string(operation.Parameters) != expected {
			t.Errorf("%s: parameters are %s, expected %s", endpoint, operation.Parameters, expected)
		}
	}
}

func TestCallsOfOtherToolsStayInTheHistory(t *testing.T) {
	for items, call := range map[string]engine.ToolCall{
		`{"type":"custom_tool_call","call_id":"1","name":"edit","input":"x"},{"type":"custom_tool_call_output","call_id":"1","output":"ok"}`:   {Name: "edit", Arguments: `{"input":"x"}`},
		`{"type":"function_call","call_id":"1","namespace":"maps","name":"depth"},{"type":"function_call_output","call_id":"1","output":"ok"}`: {Name: "maps.depth"},
		`{"type":"local_shell_call","id":"a","call_id":"1","action":{"a":1}},{"type":"local_shell_call_output","id":"1","output":"ok"}`:        {Name: "shell", Arguments: `{"a":1}`},
		`{"type":"shell_call","call_id":"1","action":{}},{"type":"shell_call_output","call_id":"1","output":"ok"}`:                             {Name: "shell", Arguments: `{}`},
		`{"type":"apply_patch_call","call_id":"1","operation":{}},{"type":"apply_patch_call_output","call_id":"1","output":"ok"}`:              {Name: "apply_patch", Arguments: `{}`},
		`{"type":"mcp_call","id":"1","name":"ask","arguments":"{}","server_label":"s","output":"ok"}`:                                          {Name: "ask", Arguments: `{}`},
	} {
		call.ID = "1"
		expectMessages(t, "response", `"input":[`+items+`]`,
			engine.Message{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{call}},
			engine.Message{Role: engine.RoleTool, ToolCallID: "1", Text: "ok"})
	}
}

func TestOmittedInputIsReportedToClientAndModel(t *testing.T) {
	const fields = `"tools":[{"type":"web_search"},{"type":"namespace","name":"maps","tools":[{"type":"function","name":"b"}]}],
		"instructions":"Be brief.",
		"input":[{"role":"user","content":"Hi"},{"type":"reasoning","summary":[],"encrypted_content":"x"},
		{"type":"web_search_call","id":"1","action":{"query":"Nile"}},
		{"type":"computer_call","call_id":"3","action":{"type":"screenshot"}},
		{"type":"computer_call_output","call_id":"3","output":{"type":"computer_screenshot","image_url":"data:"}},
		{"role":"user","content":[{"type":"input_file","file_id":"f"}]},{"type":"compaction","encrypted_content":"gAAAA"}],
		"truncation":"auto","text":{"verbosity":"low"},"use_\r\ncache":false`
	const cause = " was omitted here, because this model cannot read it.]\n"
	operation := expectMessages(t, "response", fields,
		engine.Message{Role: engine.RoleSystem, Text: "Be brief.\n\n[These tools are not available, so do not claim to have used them: web_search.]"},
		greeting,
		engine.Message{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{{ID: "1", Name: "web_search", Arguments: `{"query":"Nile"}`}}},
		engine.Message{Role: engine.RoleTool, ToolCallID: "1", Text: "[The result" + cause},
		engine.Message{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{{ID: "3", Name: "computer", Arguments: `{"type":"screenshot"}`}}},
		engine.Message{Role: engine.RoleTool, ToolCallID: "3", Text: "[An image" + cause},
		engine.Message{Role: engine.RoleUser, Text: "[A file" + cause + "\n\n[A summary of the earlier conversation" + cause})
	if string(operation.Parameters) != `{"tools":[{"name":"maps.b"}]}` {
		t.Errorf("parameters are %s, expected only the tool maps.b", operation.Parameters)
	}
	request, _ := parseResponseRequest(formatResponseRequest(fields))
	_, _ = request.newOperation(api.Model{})
	header := http.Header{}
	request.plan.ReportIgnored(header)
	const expected = "tools[0], input[1].encrypted_content, input[2], input[5].content[0], input[6], text.verbosity, truncation, use_??cache, input[4]"
	if actual := header.Get(completion.IgnoredOptionsHeader); actual != expected {
		t.Errorf("ignored options are %q, expected %q", actual, expected)
	}
}

func TestCacheLifetimesAreReportedAsIgnored(t *testing.T) {
	request, err := parseResponseRequest(formatResponseRequest(`"input":[{"role":"user","content":[
		{"type":"input_text","text":"a","cache_control":{"type":"ephemeral"}},
		{"type":"input_text","text":"b","cache_control":{"type":"ephemeral","ttl":"5m"}},
		{"type":"input_text","text":"c","cache_control":{"type":"ephemeral","ttl":"1h"}}]}],
		"prompt_cache_options":{"ttl":"30m"},"prompt_cache_retention":"24h","cache_control":{"ttl":"1h"}`))
	if err != nil {
		t.Fatal(err)
	}
	header := http.Header{}
	request.options.ReportIgnored(header)
	const expected = "prompt_cache_options.ttl, input[0].content[2].cache_control.ttl, prompt_cache_retention, cache_control.ttl"
	if actual := header.Get(completion.IgnoredOptionsHeader); actual != expected {
		t.Errorf("ignored options are %q, expected %q", actual, expected)
	}
}

func TestFieldsThatRepeatValidOnesAreAccepted(t *testing.T) {
	expectMessages(t, "chat", `"messages":[{"role":"user","content":"Hi","text":"Hi","parts":[{"type":"text","text":"Hi"}]},
		{"role":"assistant","reasoning_content":"Hm.","thinking":"Hm.","function_call":{"name":"ls","arguments":"{\"a\": 1}"},
			"tool_calls":[{"id":"1","name":"ls","args":{"a":1},"function":{"name":"ls","arguments":"{\"a\":1}"}}]},
		{"role":"tool","tool_call_id":"1","toolCallId":"1","content":"ok","output":"ok"}]`,
		greeting,
		engine.Message{Role: engine.RoleAssistant, Reasoning: "Hm.", ToolCalls: []engine.ToolCall{{ID: "1", Name: "ls", Arguments: `{"a":1}`}}},
		engine.Message{Role: engine.RoleTool, ToolCallID: "1", Text: "ok"})
	expectRefusal(t, parseChatFields, `"messages":[{"role":"user","content":"Hi","parts":["Hi","more"]}]`, "messages[0].parts")
}

func TestAcceptedOptions(t *testing.T) {
	setParameters := func(parameters string) func(*wire.Request) {
		return func(r *wire.Request) { r.Parameters = []byte("{" + parameters + "}") }
	}
	const tools = `"tools":[{"name":"a"},{"name":"b"}],`
	for fields, modify := range map[string]func(*wire.Request){
		`"n":1.0,"logprobs":false,"top_logprobs":0,"frequency_penalty":0.0,"presence_penalty":0,"logit_bias":{ },"store":true,
			"modalities":["text"],"service_tier":"auto","temperature":1.0,"top_p":1,"stop":"","top_k":-1,"echo":false,"best_of":1,
			"tools":[],"functions":[],"tool_choice":"auto","user":"u","metadata":{"a":"b"},"seed":null,"LIMIT":-1,"audio":null,
			"client_metadata":{"install":"a1"},"stream_options":{"continuous_usage_stats":true},"reasoning":{"summary":"auto"},
			"repetition_penalty":1,"min_p":0,"skip_special_tokens":true,"cache_prompt":true,"extra_body":{},
			"prompt_cache_retention":"in-memory","prompt_cache_options":{"mode":"explicit","ttl":"30m"}`: func(*wire.Request) {},
		`"n":[],"logprobs":[],"web_search_options":[],"prompt_cache_retention":"24h","prompt_cache_options":{"ttl":"12h"},
			"text":{"format":{"type":"text"}},"response_format":{"type":"text"},"include":["reasoning.encrypted_content"]`: func(*wire.Request) {},

		`"reasoning_effort":"high","thinking":{"type":"disabled"}`: setParameters(`"reasoning":"none"`),
		`"reasoning":{"enabled":false}`:                            setParameters(`"reasoning":"none"`),
		`"chat_template_kwargs":{"enable_thinking":true}`:          setParameters(`"reasoning":"medium"`),
		`"reasoning_effort":"low","enable_thinking":true`:          setParameters(`"reasoning":"low"`),

		`"seed":-1`:                   func(r *wire.Request) { r.Seed, r.HasSeed = math.MaxUint64, true },
		`"seed":18446744073709551615`: func(r *wire.Request) { r.Seed, r.HasSeed = math.MaxUint64, true },
		`"seed":0.0`:                  func(r *wire.Request) { r.HasSeed = true },
		`"stop":["a","","b"]`:         func(r *wire.Request) { r.Stop = []string{"a", "b"} },
		`"LIMIT":4.0`:                 func(r *wire.Request) { r.MaxTokens = 4 },

		`"temperature":0,"top_p":0.9,"top_k":40,"presence_penalty":0.5`: setParameters(`"temperature":0,"top_p":0.9,"top_k":40,"presence_penalty":0.5`),
		`"reasoning":{"effort":"high"},"parallel_tool_calls":false`:     setParameters(`"single_tool_call":true,"reasoning":"high"`),

		tools + `"tool_choice":"none"`:     setParameters(tools + `"tool_choice":"none"`),
		tools + `"tool_choice":"required"`: setParameters(tools + `"tool_choice":"required"`),

		tools + `"tool_choice":{"type":"function","function":{"name":"b"}}`: func(r *wire.Request) {
			setParameters(tools + `"tool_choice":"required","allowed_tools":["b"]`)(r)
			r.ForcesSingleCall = true
		},
		tools + `"tool_choice":{"type":"allowed_tools","tools":[{"name":"a"}]}`:   setParameters(tools + `"allowed_tools":["a"]`),
		tools + `"tool_choice":{"type":"allowed_tools","tools":[{"type":"mcp"}]}`: setParameters(tools + `"tool_choice":"none"`),
	} {
		for endpoint, limitName := range map[string]string{"chat": "max_tokens", "response": "max_output_tokens"} {
			expected := wire.Request{Model: "m", Input: wire.AppendMessages(nil, greeting), IsConversation: true, Messages: []engine.Message{greeting}}
			modify(&expected)
			parameters, _ := engine.DecodeParameters(expected.Parameters)
			expected.Tools = parameters.Tools
			actual, err := conversationParsers[endpoint](strings.Replace(fields, "LIMIT", limitName, 1))
			if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
				t.Errorf("%s, %s: error %v, difference %s", endpoint, fields, err, difference)
			}
		}
	}
	expectMessages(t, "response", `"include":["reasoning.encrypted_content","web_search_call.action.sources"]`, greeting)
	if operation := expectMessages(t, "chat", `"max_tokens":5,"max_completion_tokens":9`, greeting); operation.MaxTokens != 5 {
		t.Errorf("MaxTokens is %d, expected the lower limit 5", operation.MaxTokens)
	}
}

func TestFormats(t *testing.T) {
	for format, expected := range map[string]string{
		`{"type":"text"}`:        ``,
		`{"type":"json_object"}`: `{"schema":{"type":"object"}}`,

		`{"type":"json_schema","name":"n","strict":true,"schema":{"b":1,"a":2}}`:   `{"schema":{"b":1,"a":2}}`,
		`{"type":"json_schema","json_schema":{"name":"n","schema":{"b":1,"a":2}}}`: `{"schema":{"b":1,"a":2}}`,
	} {
		for endpoint, fields := range map[string]string{"chat": `"response_format":` + format, "response": `"text":{"format":` + format + `}`} {
			if actual := expectMessages(t, endpoint, fields, greeting).Parameters; string(actual) != expected {
				t.Errorf("%s: parameters are %s, expected %s", fields, actual, expected)
			}
		}
	}
}

func expectRefusal(t *testing.T, parse func(string) (wire.Request, *api.Error), fields, param string) {
	t.Helper()
	_, err := parse(fields)
	if err == nil || err.Status != http.StatusBadRequest || err.Param != param || !strings.HasPrefix(err.Message, param+" ") || strings.Contains(err.Message, "%!") {
		t.Errorf("%.100s: error is %#v, expected a refusal of %s", fields, err, param)
	}
}

func TestRefusalsNameTheField(t *testing.T) {
	for _, fields := range []string{
		`"n":0`, `"n":129`, `"logprobs":21`, `"logprobs":"true"`, `"top_logprobs":21`, `"top_logprobs":-1`, `"top_logprobs":3,"logprobs":false`,
		`"logit_bias":{"a":5}`, `"logit_bias":[1]`, `"stop_token_ids":1`, `"return_token_ids":1`, `"prompt_logprobs":1`,
		`"presence_penalty":3`, `"echo":true`, `"suffix":"a"`,
		`"tool_choice":"required"`, `"tool_choice":{"type":"function","name":"a"}`, `"tool_choice":{"type":"web_search"}`, `"modalities":["text","audio"]`,
		`"web_search_options":{}`, `"conversation":5`, `"parallelToolCalls":false`,
		`"max_token":5`, `"temperature":2.5`, `"top_p":"1"`, `"top_k":-2`, `"min_tokens":-1`,
		`"seed":1.5`, `"seed":"1"`, `"stream":"true"`, `"stream_options":true`, `"model":null`, `"stop":5`, `"add_generation_prompt":false`,
		`"stop":"` + strings.Repeat("a", 1025) + `"`, `"stop":[` + strings.Repeat(`"a",`, 16) + `"a"]`,
	} {
		param := strings.Split(fields, `"`)[1]
		expectRefusal(t, parseChatFields, fields, param)
		expectRefusal(t, parseTextFields, fields, param)
		expectRefusal(t, parseResponseFields, fields, param)
	}
	for fields, param := range map[string]string{
		`"max_tokens":0`:                                          "max_tokens",
		`"max_tokens":8,"min_tokens":9`:                           "min_tokens",
		`"stop_token_ids":[1,-1]`:                                 "stop_token_ids[1]",
		`"logit_bias":{"1":"a"}`:                                  "logit_bias.1",
		`"messages":[]`:                                           "messages",
		`"messages":["Hi"]`:                                       "messages[0]",
		`"response_format":{"type":"json_schema"}`:                "response_format.schema",
		`"tools":[{"type":"function","function":{}}]`:             "tools[0].function.name",
		`"tools":[{"name":"a","input_schema":{"type":"object"}}]`: "tools[0].input_schema",
		`"tools":[{"name":"a"}],"tool_choice":{"name":"b"}`:       "tool_choice.name",
	} {
		expectRefusal(t, parseChatFields, fields, param)
	}
	for fields, param := range map[string]string{
		`"input":null`:                       "input",
		`"n":2`:                              "n",
		`"min_tokens":9,"stop":"a"`:          "min_tokens",
		`"input":[]`:                         "input",
		`"max_output_tokens":-2`:             "max_output_tokens",
		`"store":false,"background":true`:    "store",
		`"metadata":{"a":1}`:                 "metadata.a",
		`"reasoning":{"effort":"extreme"}`:   "reasoning.effort",
		`"input":[{"type":"note"}]`:          "input[0].type",
		`"input":[{"type":"function_call"}]`: "input[0].call_id",
	} {
		expectRefusal(t, parseResponseFields, fields, param)
	}
	expectRefusal(t, parseTextFields, `"prompt":["a","b"]`, "prompt")
	expectRefusal(t, parseTextFields, `"prompt":[[1,2],[3]]`, "prompt")
	expectRefusal(t, parseTextFields, `"prompt":[[]]`, "prompt[0]")
	for _, id := range []string{"-1", "4294967296", "1.5", "null", `"a"`} {
		expectRefusal(t, parseTextFields, `"prompt":[1,`+id+`]`, "prompt[1]")
	}
}

func TestHistoryIsNeverDroppedSilently(t *testing.T) {
	for _, test := range []struct{ message, param string }{
		{`"role":"user"`, "content"},
		{`"role":"tools","content":"[]"`, "role"},
		{`"role":"user","Content":"a"`, "Content"},
		{`"role":"assistant","Content":"a"`, "Content"},
		{`"role":"assistant","content":"","answer":"a"`, "answer"},
		{`"role":"assistant","content":"a","toolCalls":[{}]`, "toolCalls"},
		{`"role":"assistant","content":"a","function_call":{"name":"ls"}`, "function_call"},
		{`"role":"assistant","content":"a","audio":{"id":"1"}`, "audio"},
		{`"role":"user","content":"a","images":["x"]`, "images"},
		{`"role":"user","content":"a","tool_calls":[{}]`, "tool_calls"},
		{`"role":"user","content":[{"type":"image_url"}]`, "content[0].type"},
		{`"role":"user","content":[{"type":"text","text":"a","image_url":"x"}]`, "content[0].image_url"},
	} {
		expectRefusal(t, parseChatFields, `"messages":[{`+test.message+`}]`, "messages[0]."+test.param)
		expectRefusal(t, parseResponseFields, `"input":[{`+test.message+`}]`, "input[0]."+test.param)
	}
	expectRefusal(t, parseChatFields, `"messages":[{"role":"tool","tool_call_id":"1","output":"a"}]`, "messages[0].output")
	expectRefusal(t, parseChatFields, `"messages":[{"role":"assistant","tool_calls":[{"id":"1","name":"ls","args":{"a":1}}]}]`, "messages[0].tool_calls[0].args")
	expectRefusal(t, parseResponseFields, `"input":[{"role":"assistant","content":null,"tool_calls":[{}]}]`, "input[0].tool_calls")
	expectRefusal(t, parseResponseFields, `"input":[{"type":"function_call_output","call_id":"1","content":"a"}]`, "input[0].content")
	expectRefusal(t, parseResponseFields, `"input":[{"id":"1","content":"a"}]`, "input[0].content")
}

func TestRepeatedFieldsHaveLimits(t *testing.T) {
	text := strings.Repeat("a", maxLargeOptionsSize)
	expectRefusal(t, parseChatFields, `"tools":[{"type":"namespace","name":"`+text[:129]+`"}]`, "tools[0].name")
	for _, fields := range []string{`"instructions":"` + text + `"`, `"tools":[{"type":"mcp","server_label":"` + text + `"}]`} {
		if _, err := parseResponseFields(fields); err == nil || err.Code != api.CodeRequestTooLarge {
			t.Errorf("%.40s: error is %v, expected request_too_large", fields, err)
		}
	}
}

func TestSourceGrowsAtItsEnd(t *testing.T) {
	request, err := parseResponseRequest(formatResponseRequest(responseConversation))
	if err != nil {
		t.Fatal(err)
	}
	options := request.saved.large
	first, _ := encodeSource(options, request.items[:3], false)
	stableSize := bytes.Index(first, options.Text) - 4 // 4 bytes precede the text in its record.
	options.Text = []byte(`{"format":{"type":"json_object"}}`)
	if second, _ := encodeSource(options, request.items, false); !bytes.HasSuffix(first, request.saved.large.Text) || !bytes.HasPrefix(second, first[:stableSize]) {
		t.Errorf("source %q does not extend %q", second, first)
	}
}

func FuzzParseRequest(f *testing.F) {
	for _, fields := range []string{chatConversation, responseConversation, `"input":[{"id":"msg_A_0"}]`, `"text":{"format":[{}]},"n":1e999`} {
		f.Add(fields)
	}
	f.Fuzz(func(t *testing.T, fields string) {
		_, chatErr := parseChatFields(fields)
		_, textErr := parseTextFields(fields)
		request, responseErr := parseResponseRequest(formatResponseRequest(fields))
		for _, err := range []*api.Error{chatErr, textErr, responseErr} {
			if err != nil && (err.Retryable || len(err.Message) > 2048 || !json.Valid(appendErrorBody(err, nil))) {
				t.Fatalf("error is %#v, expected a short and final one", err)
			}
		}
		if responseErr != nil {
			return
		}
		source, _ := encodeSource(request.saved.large, request.items, false)
		record, items, err := decodeSource(source)
		if difference := cmp.Diff(request.saved.large, record.largeOptions) + cmp.Diff(request.items, items, cmpopts.EquateEmpty()); err != nil || difference != "" {
			t.Fatalf("source: error %v, difference %s", err, difference)
		}
	})
}

func FuzzParseID(f *testing.F) {
	for _, id := range []string{"resp_ABC234_17", "resp_A_017", "msg_A_0", "resp_other/A_0", "resp_A_18446744073709551616"} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		turn, err := parseID(tenant.Tenant{}, responseIDPattern, id)
		if err == nil && (formatResponseID(turn) != id || strings.Contains(turn.SessionID, "/")) {
			t.Fatalf("%q is parsed as %+v", id, turn)
		}
	})
}

func repeatElement(element string, count int) string {
	return "[" + strings.TrimSuffix(strings.Repeat(element+",", count), ",") + "]"
}

// BenchmarkParseRequest measures everything from the body to the operation.
func BenchmarkParseRequest(b *testing.B) {
	text := fmt.Sprintf("%q", strings.Repeat("a line of a \"tool\" output, 40 bytes long\n", 50))
	message := `{"role":"user","content":` + text + `}`
	item := `{"role":"user","content":[{"type":"input_text","text":` + text + `}]}`
	tool := `{"type":"function","name":"ls","description":"Lists files.","parameters":{"anyOf":` +
		repeatElement(`{"type":"string","description":"The path to list."}`, 20) + `}}`
	for _, size := range []struct {
		name                    string
		messageCount, toolCount int
	}{{"500 tokens", 1, 0}, {"100000 tokens", 200, 0}, {"1000000 tokens", 2000, 0}, {"128 tools", 1, 128}} {
		tools := `{"model":"m","tools":` + repeatElement(tool, size.toolCount)
		b.Run("chat/"+size.name, func(b *testing.B) {
			content := []byte(tools + `,"messages":` + repeatElement(message, size.messageCount) + "}")
			b.SetBytes(int64(len(content)))
			for b.Loop() {
				if _, err := fillOperation(parseChatRequest(content)); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run("response/"+size.name, func(b *testing.B) {
			content := []byte(tools + `,"input":` + repeatElement(item, size.messageCount) + "}")
			b.SetBytes(int64(len(content)))
			for b.Loop() {
				request, err := parseResponseRequest(content)
				if err != nil {
					b.Fatal(err)
				}
				operation, _ := request.newOperation(api.Model{})
				request.attachSavedResponse(&operation, 0)
			}
		})
	}
}
