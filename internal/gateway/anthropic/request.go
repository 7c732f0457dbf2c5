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
	"billing_policy", "diagnostics", "fallback_credit_token", "fallbacks", "inference_geo", "resumption", "server_timeout_minutes", "thread",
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
	toolChanges        toolChanges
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
	r := &messageRequest{toolChanges: toolChanges{isInSystemMessage: map[string]bool{}}, options: options, format: &messageFormat{}}
	r.format.hidesOutput = body.GetField("max_tokens").Equals("0")
	if r.format.hidesOutput {
		options.MaxTokens = 1 // the shortest turn
	} else {
		options.ReadTokenLimit(body, "max_tokens")
	}
	options.ReadStop(body.GetField("stop_sequences"))
	options.ReadSampling(body)
	options.ReadTier(body)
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
	r.readEffort(outputConfig.GetField("effort"))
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
	r.format.toolChanges = r.toolChanges.listBlocks()
	readToolChoice(body.GetField("tool_choice"), options)
	r.readContextManagement(body.GetField("context_management"))
	r.readCompaction(body.GetField("compaction"))
	options.CheckUnreadOptions(body)
	return r, cmp.Or(options.CheckBodySize(content), body.GetError())
}

// readEffort applies an effort only to a request that asks for reasoning.
func (r *messageRequest) readEffort(field jsonbody.Value) {
	if r.format.showsThinking {
		r.options.ReadEffort(field)
	} else {
		r.options.IgnoreField(field)
	}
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
