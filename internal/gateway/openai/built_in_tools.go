package openai

import (
	"cmp"
	"encoding/json"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// clientTools holds the built-in tools that a client runs, as functions. The arguments of a
// call are the field of its item that builtInCalls names.
var clientTools = map[completion.ToolType]engine.Tool{
	"shell": {
		Name: "shell", Strict: true,
		Description: "Runs shell commands, one after another, and returns the output and the exit code of each.",
		Parameters: json.RawMessage(`{"type":"object","properties":{"commands":{"type":"array","items":{"type":"string"},"minItems":1},` +
			`"timeout_ms":{"type":"integer","minimum":1},"max_output_length":{"type":"integer","minimum":1}},"required":["commands"],"additionalProperties":false}`),
	},
	"local_shell": {
		Name: "shell", Strict: true,
		Description: `Runs a program and returns its output. "command" has the program and its arguments, and "env" further environment variables.`,
		Parameters: json.RawMessage(`{"type":"object","properties":{"type":{"type":"string","enum":["exec"]},` +
			`"command":{"type":"array","items":{"type":"string"},"minItems":1},"env":{"type":"object","additionalProperties":{"type":"string"}},` +
			`"working_directory":{"type":"string"},"timeout_ms":{"type":"integer","minimum":1}},"required":["type","command","env"],"additionalProperties":false}`),
	},
	"apply_patch": {
		Name: "apply_patch", Strict: true,
		Description: `Creates, changes or deletes one file. For create_file, "diff" has each line of the file after a "+". ` +
			`For update_file, it has hunks without line numbers: a line "@@", and then lines that start with a space (context), ` +
			`"-" (removed) or "+" (added). For delete_file, it is empty.`,
		Parameters: json.RawMessage(`{"type":"object","properties":{"type":{"type":"string","enum":["create_file","update_file","delete_file"]},` +
			`"path":{"type":"string"},"diff":{"type":"string"}},"required":["type","path","diff"],"additionalProperties":false}`),
	},
}

// builtInCall describes a type of item that records a call of one of OpenAI's own tools. The
// model sees the call of a function.
type builtInCall struct {
	// toolName is the function's name. If it is empty, the field nameField has that.
	toolName, nameField string
	argumentFields      []string
	// resultField is that of the item itself if hasResult is set, and otherwise that of another item,
	// whose type has the suffix "_output".
	resultField string
	hasResult   bool
	// hasImage reports that a result which is not a string is an image.
	hasImage bool
}

var builtInCalls = map[string]builtInCall{
	"apply_patch_call":      {toolName: "apply_patch", argumentFields: []string{"operation"}},
	"clock_call":            {toolName: "clock", argumentFields: []string{"action"}},
	"code_interpreter_call": {toolName: "code_interpreter", argumentFields: []string{"code"}, resultField: "outputs", hasResult: true},
	"computer_call":         {toolName: "computer", argumentFields: []string{"action", "actions"}, hasImage: true},
	"file_search_call":      {toolName: "file_search", argumentFields: []string{"queries"}, resultField: "results", hasResult: true},
	"image_generation_call": {toolName: "image_generation", argumentFields: []string{"revised_prompt"}, hasResult: true, hasImage: true},
	"local_shell_call":      {toolName: "shell", argumentFields: []string{"action"}},
	"mcp_call":              {nameField: "name", argumentFields: []string{"arguments"}, hasResult: true},
	"multi_agent_call":      {nameField: "action", argumentFields: []string{"arguments"}},
	"program":               {toolName: "program", argumentFields: []string{"code"}, resultField: "result"},
	"shell_call":            {toolName: "shell", argumentFields: []string{"action"}},
	"tool_search_call":      {toolName: string(completion.ToolSearch), argumentFields: []string{"arguments"}},
	"video_metadata_call":   {toolName: "video_metadata", argumentFields: []string{"video_id", "file_id"}},
	"video_read_call":       {toolName: "video_read", argumentFields: []string{"video_id", "file_id", "start_seconds", "end_seconds"}, hasImage: true},
	"web_search_call":       {toolName: "web_search", argumentFields: []string{"action"}, resultField: "results", hasResult: true},
}

// readBuiltInItem adds a call of one of builtInCalls, its result, or both.
func (r *responseRequest) readBuiltInItem(object *jsonbody.Object, itemType string) {
	callType, isResult := strings.CutSuffix(itemType, "_output")
	call, isKnown := builtInCalls[callType]
	switch {
	case !isKnown:
		typeField := object.GetField("type")
		typeField.RecordRefusal("is not a known type of item, got %s", typeField)
	case isResult:
		r.addItem(object, r.readBuiltInResult(object, call))
	default:
		name := call.toolName
		if name == "" {
			name = object.GetField(call.nameField).GetString()
		}
		r.addItem(object, completion.Item{Kind: completion.KindToolCall, Name: name, CallID: readCallID(object), Texts: []string{call.readArguments(object)}})
		if call.hasResult {
			r.items = append(r.items, r.readBuiltInResult(object, call))
		}
	}
}

// readArguments returns the only field if that is a whole object of arguments, and otherwise an object with all fields.
func (c builtInCall) readArguments(object *jsonbody.Object) string {
	arguments, wholeText := map[string]json.RawMessage{}, ""
	for _, name := range c.argumentFields {
		field := object.GetField(name)
		if !field.IsNull() {
			arguments[name] = field.GetJSON()
		}
		if field.IsObject() || name == "arguments" {
			wholeText = getTextOrJSON(field)
		}
	}
	if len(arguments) == 1 && wholeText != "" {
		return wholeText
	}
	return string(jsonbody.Append(nil, arguments))
}

func (r *responseRequest) readBuiltInResult(object *jsonbody.Object, call builtInCall) completion.Item {
	r.options.AllowMedia()
	item := completion.Item{Kind: completion.KindToolResult, CallID: readCallID(object)}
	result, failure := object.GetField(cmp.Or(call.resultField, "output")), object.GetField("error")
	status := object.GetField("status").GetString()
	switch {
	case call.hasImage && result.IsObject():
		item.Texts = []string{r.options.ReadImage(object.Value, result.GetObject(), "An image")}
		object.SkipUnreadFields()
	case call.hasImage && !result.IsString():
		item.Texts = []string{r.options.OmitContent(object.Value, "An image")}
		object.SkipUnreadFields()
	case !result.IsNull() || !failure.IsNull():
		item.Texts = []string{getTextOrJSON(result) + getTextOrJSON(failure)}
	case !call.hasResult && status != "": // The client has nothing else to report.
		item.Texts = []string{status}
	default:
		item.Texts = []string{r.options.OmitContent(object.Value, "The result")}
	}
	item.AddStatus(status)
	return item
}

func readCallID(object *jsonbody.Object) string {
	return cmp.Or(object.GetField("call_id").GetString(), object.GetField("id").GetString())
}
