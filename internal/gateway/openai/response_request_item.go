package openai

import (
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// readItems adds the elements of input, and with keepsElements also sets r.elements.
func (r *responseRequest) readItems(input jsonbody.Value, expectedType string, keepsElements bool) {
	r.items = slices.Grow(r.items, input.CountElements())
	for element := range input.ListElements(expectedType) {
		firstIndex := len(r.items)
		object := element.GetObject()
		r.readItem(object)
		if keepsElements {
			object.GetField("id").GetString() // An item that the model does not get needs a valid one too.
			r.elements = append(r.elements, inputElement{element, firstIndex, len(r.items)})
		}
	}
	r.options.BindImages(r.items)
}

// getItemType returns the type of an element of input, which a message or a reference may omit.
func getItemType(object *jsonbody.Object) string {
	switch itemType := object.GetField("type").GetString(); {
	case itemType != "":
		return itemType
	case object.GetField("role").IsNull() && !object.GetField("id").IsNull():
		return "item_reference"
	}
	return "message"
}

// readItem adds an element of input.
func (r *responseRequest) readItem(object *jsonbody.Object) {
	options, idField := r.options, object.GetField("id")
	if options.IsCompaction {
		object.RecordRefusal("must not follow a compaction_trigger")
	}
	switch itemType := getItemType(object); itemType {
	case "message":
		item := readMessageText(options, object)
		options.CheckUnreadContent(object, hasText(item))
		r.addItem(object, item)
		return
	case "item_reference":
		r.references = append(r.references, itemReference{itemIndex: len(r.items), path: idField.GetPath(), id: idField.Require().GetString()})
		options.CheckUnreadContent(object, true)
		r.addItem(object, completion.Item{})
		return
	case "function_call", "custom_tool_call":
		r.addItem(object, readToolCall(options, object, "call_id"))
		return
	case "function_call_output", "custom_tool_call_output":
		r.addItem(object, readToolResult(options, object, object.GetField("call_id"), "output"))
		return
	case "agent_message":
		options.AllowMedia() // A program writes it.
		heading := fmt.Sprintf("[Message from the agent %q to the agent %q]\n", object.GetField("author").GetString(), object.GetField("recipient").GetString())
		texts := append([]string{heading}, options.ReadTexts(object.GetField("content").Require())...)
		r.addItem(object, completion.Item{Kind: completion.KindText, Role: engine.RoleUser, Texts: texts})
	case "current_time_reminder":
		r.addItem(object, completion.NewTextItem(engine.RoleUser, "[The current time is "+object.GetField("current_time").Require().GetString()+".]"))
	case "configuration_update":
		r.readConfigurationUpdate(object)
	case "reasoning":
		r.readReasoningItem(object)
	case "additional_tools":
		r.readLoadedTools(object, completion.Item{Kind: completion.KindText, Role: engine.RoleDeveloper})
	case "tool_search_output":
		r.readLoadedTools(object, completion.Item{Kind: completion.KindToolResult, CallID: readCallID(object)})
	case "compaction", "compaction_summary", "context_compaction":
		summary, isValid := decodeSummary(object.GetField("encrypted_content").AliasString())
		if isValid {
			r.addItem(object, summary)
		} else {
			r.addItem(object, completion.NewTextItem(engine.RoleUser, options.OmitContent(object.Value, "A summary of the earlier conversation")))
		}
	case "compaction_trigger":
		options.IsCompaction = true
	case "mcp_approval_request", "mcp_approval_response", "mcp_list_tools", "reasoning_deadline":
		options.IgnoreField(object.Value) // These address the server, not the model.
		return
	default:
		r.readBuiltInItem(object, itemType)
	}
	options.IgnoreUnreadFields(object)
}

func (r *responseRequest) addItem(object *jsonbody.Object, item completion.Item) {
	item.ID = object.GetField("id").GetString()
	r.items = append(r.items, item)
}

func (r *responseRequest) readReasoningItem(object *jsonbody.Object) {
	item := completion.Item{Kind: completion.KindReasoning, Texts: r.options.ReadTexts(object.GetField("content"))}
	summary := object.GetField("summary")
	if hasText(item) {
		r.options.IgnoreField(summary)
	} else {
		item.Texts = r.options.ReadTexts(summary)
	}
	if hasText(item) {
		r.addItem(object, item)
	}
	r.options.IgnoreField(object.GetField("encrypted_content"))
}

// readLoadedTools adds item with the tools of object.
func (r *responseRequest) readLoadedTools(object *jsonbody.Object, item completion.Item) {
	field := object.GetField("tools")
	object.GetField("role") // The type of the item implies it.
	item.ToolsJSON = field.GetJSON()
	for _, tool := range r.options.ReadTools(field) {
		item.LoadTool(tool)
	}
	r.addItem(object, item)
}
