package openai

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

const previousIDField = "previous_response_id"

// responseRequest is a request to create a response.
type responseRequest struct {
	options *completion.Options
	// saved lacks its turn and its callIDs until the turn has started.
	saved      *savedResponse
	items      []completion.Item
	references []itemReference
	// state is the engine's state after the previous response.
	state []byte
	// previousKey is the key of the previous response's session, if that has the same instructions and tools.
	previousKey string
	// chainHash, unless it is 0, covers the previous response and the request's own messages.
	chainHash uint64
}

// itemReference is a placeholder among the items, for an output item of a stored response.
type itemReference struct {
	itemIndex int
	path, id  string
}

func parseResponseRequest(content []byte) (*responseRequest, *api.Error) {
	body := jsonbody.Parse(content)
	input := body.GetField("input")
	if body.GetField(previousIDField).IsEmpty() {
		body.GetField("model").Require()
		input.Require()
	}
	r := &responseRequest{options: readOptions(body, "max_output_tokens")}
	r.options.ReadTools(body.GetField("tools"))
	if input.IsString() {
		r.items = append(r.items, completion.NewTextItem(engine.RoleUser, input.GetString()))
	} else {
		r.items = slices.Grow(r.items, input.CountElements())
		for element := range input.ListElements("a string or an array of items") {
			r.readItem(element.GetObject())
		}
	}
	r.options.ReadToolChoice(body)
	text := body.GetField("text").GetObject()
	r.options.ReadFormat(text.GetField("format"))
	r.options.CheckUnreadOptions(text)
	// All other values of include concern items that no response has.
	include := body.GetField("include")
	for element := range include.ListElements("an array") {
		if element.GetString() == "message.output_text.logprobs" {
			include.RecordRefusal("does not support %s", element)
		}
	}
	r.saved = readSavedOptions(body, r.options)
	r.options.CheckUnreadOptions(body)
	return r, cmp.Or(body.GetError(), r.saved.large.checkSize())
}

func readSavedOptions(body *jsonbody.Object, options *completion.Options) *savedResponse {
	getJSON := func(name, defaultJSON string) json.RawMessage {
		field := body.GetField(name)
		if field.IsEmpty() {
			return json.RawMessage(defaultJSON)
		}
		return field.GetJSON()
	}
	small := smallOptions{
		CreatedAt:          time.Now().Unix(),
		Background:         body.GetField("background").GetBool(),
		Store:              body.GetField("store").GetBoolOrTrue(),
		Metadata:           map[string]string{},
		ParallelToolCalls:  !options.Parameters.SingleToolCall,
		PreviousResponseID: jsonbody.MakeNullable(body.GetField(previousIDField).GetString()),
		ToolChoice:         getJSON("tool_choice", `"auto"`),
		Reasoning:          body.GetField("reasoning").GetObjectJSON(),
		Temperature:        cmp.Or(options.Parameters.Temperature, new(1.0)),
		TopP:               cmp.Or(options.Parameters.TopP, new(1.0)),
		Stop:               options.Stop,
	}
	for key, value := range body.GetField("metadata").GetObject().ListUnreadFields() {
		small.Metadata[key] = value.GetString()
	}
	if small.Background && !small.Store {
		body.GetField("store").RecordRefusal("must be true with background")
	}
	return &savedResponse{
		metadata: responseMetadata{Options: small, Namespaces: options.Namespaces, HasSummary: readReasoning(body, options)},
		large: largeOptions{
			Instructions: jsonbody.MakeNullable(body.GetField("instructions").GetString()),
			Tools:        getJSON("tools", `[]`),
			Text:         getJSON("text", `{"format":{"type":"text"}}`),
		},
	}
}

// readItem adds an element of input.
func (r *responseRequest) readItem(object *jsonbody.Object) {
	typeField, idField := object.GetField("type"), object.GetField("id")
	itemType := typeField.GetString()
	if itemType == "" && object.GetField("role").IsNull() && !idField.IsNull() {
		itemType = "item_reference"
	}
	addItem := func(item completion.Item) {
		item.ID = idField.GetString()
		r.items = append(r.items, item)
	}
	switch itemType {
	case "", "message":
		item := readMessageText(object)
		completion.RefuseUnreadContent(object, hasText(item))
		addItem(item)
	case "item_reference":
		r.references = append(r.references, itemReference{itemIndex: len(r.items), path: idField.GetPath(), id: idField.Require().GetString()})
		completion.RefuseUnreadContent(object, true)
		addItem(completion.Item{})
	case "function_call", "custom_tool_call":
		addItem(readToolCall(object, "call_id"))
	case "function_call_output", "custom_tool_call_output":
		addItem(readToolResult(object, "call_id", "output"))
	case "reasoning":
		item := completion.Item{Kind: completion.KindReasoning, Texts: completion.ReadTexts(object.GetField("content"))}
		if !hasText(item) {
			item.Texts = completion.ReadTexts(object.GetField("summary"))
		}
		if hasText(item) {
			addItem(item)
		}
		r.options.IgnoreField(object.GetField("encrypted_content"))
	case "apply_patch_call":
		addItem(readBuiltInItem(object, completion.KindToolCall, "apply_patch", "operation"))
	case "local_shell_call", "shell_call":
		addItem(readBuiltInItem(object, completion.KindToolCall, "shell", "action"))
	case "apply_patch_call_output", "local_shell_call_output", "shell_call_output":
		addItem(readBuiltInItem(object, completion.KindToolResult, "", "output"))
	case "mcp_call":
		addItem(readBuiltInItem(object, completion.KindToolCall, object.GetField("name").GetString(), "arguments"))
		result := readBuiltInItem(object, completion.KindToolResult, "", "output")
		result.Texts = append(result.Texts, getTextOrJSON(object.GetField("error")))
		r.items = append(r.items, result)
	case "additional_tools", "tool_search_output":
		r.options.ReadTools(object.GetField("tools"))
	case "clock_call", "clock_call_output", "code_interpreter_call", "compaction", "compaction_trigger", "computer_call", "computer_call_output",
		"configuration_update", "file_search_call", "image_generation_call", "mcp_approval_request",
		"mcp_approval_response", "mcp_list_tools", "program", "program_output", "tool_search_call", "video_metadata_call",
		"video_metadata_call_output", "video_read_call", "video_read_call_output", "web_search_call":
		// These hold images, encrypted state, or the steps of a hosted tool.
		r.options.IgnoreField(object.Value)
	default:
		typeField.RecordRefusal("is not a known type of item, got %s", typeField)
	}
}

// readBuiltInItem returns the call or the result of a built-in tool as that of the
// function toolName. contentName is the field with the arguments or the output.
func readBuiltInItem(object *jsonbody.Object, kind completion.Kind, toolName, contentName string) completion.Item {
	return completion.Item{
		Kind:   kind,
		Name:   toolName,
		CallID: cmp.Or(object.GetField("call_id").GetString(), object.GetField("id").GetString()),
		Texts:  []string{getTextOrJSON(object.GetField(contentName))},
	}
}
