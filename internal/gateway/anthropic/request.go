package anthropic

import (
	"cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// ignoredOptions select services that do not change the output.
var ignoredOptions = []string{
	"billing_policy", "diagnostics", "fallbacks", "inference_geo", "resumption", "server_timeout_minutes", "thread",
}

// messageRequest is a request to create a message or to count its input.
type messageRequest struct {
	options           *completion.Options
	items             []completion.Item
	format            *messageFormat
	endsWithAssistant bool
	clearingEdits     []clearingEdit
	// unreadSummaryCount counts the compaction blocks after the block that is being read.
	unreadSummaryCount int
	// removedTools holds the names that a tool_removal has named, and no later block has loaded.
	removedTools map[string]bool
	// compactionRule is nil unless the request has one.
	compactionRule *compactionRule
}

func parseRequest(content []byte) (*messageRequest, *api.Error) {
	body := jsonbody.Parse(content)
	thread := body.GetField("thread")
	if thread.GetObject().GetField("type").GetString() == "continue" {
		return nil, errThreadNotFound
	}
	body.GetField("model").Require()
	options := &completion.Options{IsStreamed: body.GetField("stream").GetBool()}
	options.ReadModel(body)
	r := &messageRequest{removedTools: map[string]bool{}, options: options, format: &messageFormat{}}
	r.format.hidesOutput = body.GetField("max_tokens").Equals("0")
	if r.format.hidesOutput {
		options.MaxTokens = 1 // the shortest turn
	} else {
		options.ReadTokenLimit(body, "max_tokens")
	}
	options.ReadStop(body.GetField("stop_sequences"))
	options.ReadSampling(body)
	options.ReadFormat(body.GetField("output_format"))
	for _, name := range ignoredOptions {
		options.IgnoreField(body.GetField(name))
	}
	readTools(body, options)

	readThinking(body.GetField("thinking"), options)
	options.ReadTemplateOptions(body)
	options.Parameters.Reasoning = cmp.Or(options.Parameters.Reasoning, completion.EffortNone)
	r.format.showsThinking = options.Parameters.Reasoning != completion.EffortNone
	outputConfig := body.GetField("output_config").GetObject()
	options.ReadFormat(outputConfig.GetField("format"))
	if r.format.showsThinking {
		options.ReadEffort(outputConfig.GetField("effort"))
	} else {
		options.IgnoreField(outputConfig.GetField("effort"))
	}
	options.IgnoreField(outputConfig.GetField("task_budget"))
	options.CheckUnreadOptions(outputConfig)

	system := body.GetField("system")
	systemTexts := options.ReadTexts(system)
	if !system.IsEmpty() {
		r.items = append(r.items, completion.Item{Kind: completion.KindText, Role: engine.RoleSystem, Texts: systemTexts})
	}
	messages := body.GetField("messages").Require()
	r.readMessages(messages)
	if messages.IsEmpty() || len(r.items) == 0 {
		messages.RecordRefusal("must have at least one message")
	}
	options.SelectTools(r.items)
	readToolChoice(body.GetField("tool_choice"), options)
	options.ExcludeTools(r.removedTools, body.GetField("tool_choice"))
	r.readContextManagement(body.GetField("context_management"))
	r.readCompaction(body.GetField("compaction"))
	options.CheckUnreadOptions(body)
	return r, body.GetError()
}

func readTools(body *jsonbody.Object, options *completion.Options) {
	var tools []completion.Tool
	for element := range body.GetField("tools").ListElements("an array") {
		if tool, isSupported := readTool(element.GetObject(), options); isSupported {
			tools = append(tools, tool)
		}
	}
	options.DeclareTools(tools)
	for server := range body.GetField("mcp_servers").ListElements("an array") {
		options.OmitTool(server.GetObject())
	}
}

// readTool omits Anthropic's own tools, which have a versioned type and no schema.
func readTool(object *jsonbody.Object, options *completion.Options) (tool completion.Tool, isSupported bool) {
	toolType := object.GetField("type")
	switch toolType.GetString() {
	case "", "custom":
		return options.ReadFunction("", object, "input_schema"), true
	case "function":
		toolType.RecordRefusal("must be custom, with name and input_schema; function is OpenAI's notation")
	default:
		options.OmitTool(object)
	}
	return completion.Tool{}, false
}

func readToolChoice(field jsonbody.Value, options *completion.Options) {
	if field.IsNull() {
		return
	}
	choice := field.GetObject()
	choiceType := choice.GetField("type").Require()
	switch choiceType.GetString() {
	case "auto":
		options.Parameters.ToolChoice = engine.ToolChoiceAuto
	case "none":
		options.Parameters.ToolChoice = engine.ToolChoiceNone
	case "any":
		options.RequireToolCall(field)
	case "tool":
		options.RequireToolCall(field)
		options.AllowTool("", choice.GetField("name"))
	default:
		choiceType.RecordRefusal("must be auto, none, any or tool, got %s", choiceType)
	}
	options.Parameters.SingleToolCall = choice.GetField("disable_parallel_tool_use").GetBool()
	options.CheckUnreadOptions(choice)
}

func readThinking(field jsonbody.Value, options *completion.Options) {
	if field.IsNull() {
		return
	}
	thinking := field.GetObject()
	thinkingType := thinking.GetField("type").Require()
	options.Parameters.Reasoning = completion.EffortNone
	switch thinkingType.GetString() {
	case "disabled":
	case "between_tools":
		// No template has this mode. The SDKs also fall back to disabled.
		options.IgnoreField(field)
	case "enabled", "adaptive":
		options.Parameters.Reasoning = completion.EffortDefault
		for _, name := range []string{"block_binding", "budget_tokens", "display"} {
			options.IgnoreField(thinking.GetField(name))
		}
		options.CheckUnreadOptions(thinking)
	default:
		thinkingType.RecordRefusal("must be enabled, adaptive, between_tools or disabled, got %s", thinkingType)
	}
}
