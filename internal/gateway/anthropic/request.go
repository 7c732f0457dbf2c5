package anthropic

import (
	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// ignoredOptions offer hosted tools, or select services that do not change the output.
var ignoredOptions = []string{
	"billing_policy", "diagnostics", "fallbacks", "inference_geo", "mcp_servers", "resumption", "server_timeout_minutes", "thread",
}

// messageRequest is a request to create a message or to count its input.
type messageRequest struct {
	options           *completion.Options
	items             []completion.Item
	format            messageFormat
	endsWithAssistant bool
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
	r := &messageRequest{options: options}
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
	readTools(body.GetField("tools"), options)
	readToolChoice(body.GetField("tool_choice"), options)

	r.format.showsThinking = readThinking(body.GetField("thinking"), options)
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
	systemTexts := completion.ReadTexts(system)
	if !system.IsEmpty() {
		r.items = append(r.items, completion.Item{Kind: completion.KindText, Role: engine.RoleSystem, Texts: systemTexts})
	}
	messages := body.GetField("messages").Require()
	r.readMessages(messages)
	if messages.IsEmpty() || len(r.items) == 0 {
		messages.RecordRefusal("must have at least one message")
	}
	options.CheckUnreadOptions(body)
	return r, body.GetError()
}

// readTools skips Anthropic's own tools, which have a versioned type and no schema.
func readTools(field jsonbody.Value, options *completion.Options) {
	for element := range field.ListElements("an array") {
		tool := element.GetObject()
		toolType := tool.GetField("type")
		switch toolType.GetString() {
		case "", "custom":
			options.ReadFunction("", tool, "input_schema")
		case "function":
			toolType.RecordRefusal("must be custom, with name and input_schema; function is OpenAI's notation")
		default:
			options.IgnoreField(element)
		}
	}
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

// readThinking reports whether field enables thinking, which is off by default.
func readThinking(field jsonbody.Value, options *completion.Options) bool {
	options.Parameters.Reasoning = "none"
	if field.IsNull() {
		return false
	}
	thinking := field.GetObject()
	thinkingType := thinking.GetField("type").Require()
	if thinkingType.GetString() == "disabled" {
		return false
	}
	if thinkingType.GetString() == "between_tools" {
		// No template has this mode. The SDKs also fall back to disabled.
		options.IgnoreField(field)
		return false
	}
	if thinkingType.GetString() != "enabled" && thinkingType.GetString() != "adaptive" {
		thinkingType.RecordRefusal("must be enabled, adaptive, between_tools or disabled, got %s", thinkingType)
	}
	options.Parameters.Reasoning = "medium"
	for _, name := range []string{"block_binding", "budget_tokens", "display"} {
		options.IgnoreField(thinking.GetField(name))
	}
	options.CheckUnreadOptions(thinking)
	return true
}
