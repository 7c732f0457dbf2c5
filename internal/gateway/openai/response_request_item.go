package openai

import (
	"cmp"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// builtInCall describes a type of item that records a call of one of OpenAI's own tools. The
// model sees the call of a function.
type builtInCall struct {
	// toolName is empty if the item has the field name.
	toolName, argumentsField string
	// resultField is empty if the result is another item, whose type has the suffix "_output".
	resultField string
}

var builtInCalls = map[string]builtInCall{
	"apply_patch_call":      {"apply_patch", "operation", ""},
	"clock_call":            {"clock", "action", ""},
	"code_interpreter_call": {"code_interpreter", "code", "outputs"},
	"computer_call":         {"computer", "action", ""},
	"file_search_call":      {"file_search", "queries", "results"},
	"image_generation_call": {"image_generation", "revised_prompt", "result"},
	"local_shell_call":      {"shell", "action", ""},
	"mcp_call":              {"", "arguments", "output"},
	"program":               {"program", "code", ""},
	"shell_call":            {"shell", "action", ""},
	"tool_search_call":      {string(completion.ToolSearch), "arguments", ""},
	"video_metadata_call":   {"video_metadata", "arguments", ""},
	"video_read_call":       {"video_read", "arguments", ""},
	"web_search_call":       {"web_search", "action", "results"},
}

// readItem adds an element of input.
func (r *responseRequest) readItem(object *jsonbody.Object) {
	options, idField := r.options, object.GetField("id")
	if options.IsCompaction {
		object.RecordRefusal("must not follow a compaction_trigger")
	}
	itemType := object.GetField("type").GetString()
	if itemType == "" && object.GetField("role").IsNull() && !idField.IsNull() {
		itemType = "item_reference"
	}
	switch itemType {
	case "", "message":
		item := readMessageText(options, object)
		options.CheckUnreadContent(object, hasText(item))
		r.addItem(object, item)
	case "item_reference":
		r.references = append(r.references, itemReference{itemIndex: len(r.items), path: idField.GetPath(), id: idField.Require().GetString()})
		options.CheckUnreadContent(object, true)
		r.addItem(object, completion.Item{})
	case "function_call", "custom_tool_call":
		r.addItem(object, readToolCall(options, object, "call_id"))
	case "function_call_output", "custom_tool_call_output":
		r.addItem(object, readToolResult(options, object, "call_id", "output"))
	case "reasoning":
		r.readReasoningItem(object)
	case "additional_tools":
		r.readLoadedTools(object, completion.Item{Kind: completion.KindText, Role: engine.RoleDeveloper})
	case "tool_search_output":
		r.readLoadedTools(object, completion.Item{Kind: completion.KindToolResult, CallID: readCallID(object)})
	case "compaction", "compaction_summary":
		content := object.GetField("encrypted_content").Require()
		summary, isValid := decodeSummary(content.AliasString())
		if isValid {
			r.addItem(object, summary)
		} else {
			r.addItem(object, completion.NewTextItem(engine.RoleUser, options.OmitContent(object.Value, "A summary of the earlier conversation")))
		}
	case "compaction_trigger":
		options.IsCompaction = true
	case "configuration_update", "mcp_approval_request", "mcp_approval_response", "mcp_list_tools":
		options.IgnoreField(object.Value) // These address the server, not the model.
	default:
		r.readBuiltInItem(object, itemType)
	}
}

func (r *responseRequest) addItem(object *jsonbody.Object, item completion.Item) {
	item.ID = object.GetField("id").GetString()
	r.items = append(r.items, item)
}

func (r *responseRequest) readReasoningItem(object *jsonbody.Object) {
	item := completion.Item{Kind: completion.KindReasoning, Texts: r.options.ReadTexts(object.GetField("content"))}
	if !hasText(item) {
		item.Texts = r.options.ReadTexts(object.GetField("summary"))
	}
	if hasText(item) {
		r.addItem(object, item)
	}
	r.options.IgnoreField(object.GetField("encrypted_content"))
}

// readLoadedTools adds item with the tools of object.
func (r *responseRequest) readLoadedTools(object *jsonbody.Object, item completion.Item) {
	field := object.GetField("tools")
	item.ToolsJSON = field.GetJSON()
	for _, tool := range r.options.ReadTools(field) {
		item.LoadTool(tool)
	}
	r.addItem(object, item)
}

// readBuiltInItem adds a call of one of builtInCalls, its result, or both.
func (r *responseRequest) readBuiltInItem(object *jsonbody.Object, itemType string) {
	callType, isResult := strings.CutSuffix(itemType, "_output")
	call, isKnown := builtInCalls[callType]
	if !isKnown {
		typeField := object.GetField("type")
		typeField.RecordRefusal("is not a known type of item, got %s", typeField)
		return
	}
	if isResult {
		r.addItem(object, r.readBuiltInResult(object, callType, "output"))
		return
	}
	arguments := object.GetField(call.argumentsField)
	text := getTextOrJSON(arguments)
	if !arguments.IsObject() && call.argumentsField != "arguments" {
		text = string(jsonbody.Append(nil, map[string]any{call.argumentsField: arguments.GetJSON()}))
	}
	name := cmp.Or(call.toolName, object.GetField("name").GetString())
	r.addItem(object, completion.Item{Kind: completion.KindToolCall, Name: name, CallID: readCallID(object), Texts: []string{text}})
	if call.resultField != "" {
		r.items = append(r.items, r.readBuiltInResult(object, callType, call.resultField))
	}
}

func (r *responseRequest) readBuiltInResult(object *jsonbody.Object, callType, resultField string) completion.Item {
	r.options.AllowMedia()
	var text string
	switch callType {
	case "computer_call", "image_generation_call", "video_read_call":
		text = r.options.OmitContent(object.Value, "An image")
	default:
		result, failure := object.GetField(resultField), object.GetField("error")
		text = getTextOrJSON(result) + getTextOrJSON(failure)
		if result.IsNull() && failure.IsNull() {
			text = r.options.OmitContent(object.Value, "The result")
		}
	}
	return completion.Item{Kind: completion.KindToolResult, CallID: readCallID(object), Texts: []string{text}}
}

func readCallID(object *jsonbody.Object) string {
	return cmp.Or(object.GetField("call_id").GetString(), object.GetField("id").GetString())
}
