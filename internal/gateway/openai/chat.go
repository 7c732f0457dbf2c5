package openai

import (
	"cmp"
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// completionRequest is a request for a chat completion or a text completion.
type completionRequest struct {
	// A chat completion has items, and a text completion has input.
	items   []completion.Item
	input   wire.Request
	options *completion.Options
	format  choiceFormat
}

func readCompletionOptions(body *jsonbody.Object) completionRequest {
	body.GetField("model").Require()
	options := readOptions(body, "max_completion_tokens", "max_tokens")
	readCacheOptions(body.GetField("prompt_cache_options").GetObject(), options)
	options.ReadChoiceOptions(body)
	return completionRequest{options: options, format: readChoiceFormat(body)}
}

func parseChatRequest(content []byte) (completionRequest, *api.Error) {
	body := jsonbody.Parse(content)
	request := readCompletionOptions(body)
	request.readConversation(body)
	request.options.CheckUnreadOptions(body)
	return request, cmp.Or(request.options.CheckBodySize(content), body.GetError())
}

// readConversation reads the fields that the chat template renders.
func (r *completionRequest) readConversation(body *jsonbody.Object) {
	r.options.ReadToolOptions(body)
	readOutputOptions(body, r.options)
	readReasoning(body, r.options)

	messages := body.GetField("messages").Require()
	items := make([]completion.Item, 0, messages.CountElements())
	for message := range messages.ListElements("an array") {
		items = appendChatMessage(items, r.options, message.GetObject())
	}
	if len(items) == 0 {
		messages.RecordRefusal("must have at least one message")
	}
	r.options.BindImages(items)
	r.items = items
}

// planCompletion validates parsed, and returns it with its operation.
func (h handlers) planCompletion(request *api.Request, parsed completionRequest) (*completion.Plan, wire.Request, *api.Error) {
	if parsed.items != nil {
		return completion.Conversation{Service: h.service, Request: request, Options: parsed.options}.PlanTurn(parsed.items)
	}
	model := h.service.GetModel(parsed.options.Model)
	if !model.SupportsRaw {
		parsed.options.IgnorePath("prompt.control_tokens")
	}
	plan, err := parsed.options.Validate(nil, model)
	if err == nil {
		err = plan.FillOperation(&parsed.input)
	}
	return plan, parsed.input, err
}

func (h handlers) createChatCompletion(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseChatRequest(request.Content)
	if err != nil {
		return err
	}
	plan, operation, err := h.planCompletion(request, parsed)
	if err != nil {
		return err
	}
	return completion.ServeChoices(h.service, writer, request, operation, plan, chatFormat{parsed.format})
}

// chatFormat is the completion.ChoiceFormat of chat completions.
type chatFormat struct{ choiceFormat }

func (f chatFormat) NewEncoder(turn *completion.Turn, plan *completion.Plan) api.Encoder {
	return f.NewChoiceEncoder([]*completion.Turn{turn}, plan)
}

func (f chatFormat) NewChoiceEncoder(turns []*completion.Turn, plan *completion.Plan) completion.ChoiceEncoder {
	identity := newIdentity("chatcmpl", "chat.completion.chunk", turns[0], plan)
	encoder := &chatEncoder{
		chunkEncoder: f.newChunkEncoder(identity, turns, plan, (*logprobEncoder).appendChatObject),
		callIDs:      turns[len(turns)-1].CallIDs,
		toolTypes:    plan.CallForms.ToolTypes,
	}
	if len(turns) > 1 && encoder.details != nil {
		encoder.details.promptTokens = nil // They belong to the stream's first chunk.
	}
	return encoder
}

func (f chatFormat) NewResult(turn *completion.Turn, plan *completion.Plan, output completion.Output) any {
	return f.NewChoicesResult([]*completion.Turn{turn}, plan, []completion.Output{output})
}

func (f chatFormat) NewChoicesResult(turns []*completion.Turn, plan *completion.Plan, outputs []completion.Output) any {
	result := f.newResult(newIdentity("chatcmpl", "chat.completion", turns[0], plan), plan, outputs, formatChatLogprobs)
	result.PromptTokens = getPromptTokens(turns[0])
	for index, turn := range turns {
		result.Choices[index].Message = newChatMessage(turn, plan, &outputs[index])
	}
	return result
}

func newChatMessage(turn *completion.Turn, plan *completion.Plan, output *completion.Output) *chatMessage {
	message := chatMessage{
		Role:      "assistant",
		Content:   new(output.JoinText(completion.KindText)),
		Reasoning: output.JoinText(completion.KindReasoning),
	}
	for index, part := range output.Parts {
		if part.Kind != completion.KindToolCall {
			continue
		}
		call := chatToolCall{ID: turn.CallIDs.FormatID(callPrefix, index), Type: "function"}
		if plan.CallForms.ToolTypes[part.Name] == completion.ToolCustom {
			call.Type = "custom"
			call.Custom = &chatCustomCall{Name: part.Name, Input: completion.DecodeCustomInput(string(part.Text))}
		} else {
			call.Function = &chatFunction{Name: part.Name, Arguments: string(part.Text)}
		}
		message.ToolCalls = append(message.ToolCalls, call)
	}
	if message.ToolCalls != nil {
		message.Content = jsonbody.MakeNullable(*message.Content)
	}
	return &message
}

// identity holds the fields that a completion and all of its chunks share.
type identity struct {
	ID      string `json:"id"`
	Object  string `json:"object"`
	Created int64  `json:"created"`
	Model   string `json:"model"`
	// ServiceTier is omitted if the request has asked for the default, and got it.
	ServiceTier string `json:"service_tier,omitempty"`
}

func newIdentity(prefix, object string, turn *completion.Turn, plan *completion.Plan) identity {
	result := identity{ID: prefix + "-" + turn.ID.String(), Object: object, Created: turn.CreatedAt, Model: plan.Model}
	if plan.Tier != wire.TierDefault || turn.Call.Tier != wire.TierDefault {
		result.ServiceTier = turn.Call.Tier.String()
	}
	return result
}

type completionResult struct {
	identity
	Choices []choice        `json:"choices"`
	Usage   completionUsage `json:"usage"`
	// PromptTokens belongs to a chat completion, and in a text completion to each choice.
	PromptTokens []uint32 `json:"prompt_token_ids,omitempty"`
}

// choice has a Message in a chat completion, and Text in a text completion.
type choice struct {
	Index        int          `json:"index"`
	Message      *chatMessage `json:"message,omitempty"`
	Text         *string      `json:"text,omitempty"`
	Logprobs     any          `json:"logprobs"`
	FinishReason string       `json:"finish_reason"`
	StopToken    *uint32      `json:"stop_reason,omitempty"`
	Tokens       []uint32     `json:"token_ids,omitempty"`
	PromptTokens []uint32     `json:"prompt_token_ids,omitempty"`
}

type chatMessage struct {
	Role      string         `json:"role"`
	Content   *string        `json:"content"`
	Refusal   *string        `json:"refusal"`
	Reasoning string         `json:"reasoning_content,omitempty"`
	ToolCalls []chatToolCall `json:"tool_calls,omitempty"`
}

type chatToolCall struct {
	ID       string          `json:"id"`
	Type     string          `json:"type"`
	Function *chatFunction   `json:"function,omitempty"`
	Custom   *chatCustomCall `json:"custom,omitempty"`
}

type chatCustomCall struct {
	Name  string `json:"name"`
	Input string `json:"input"`
}

type chatFunction struct {
	Name      string `json:"name"`
	Arguments string `json:"arguments"`
}

type completionUsage struct {
	PromptTokens     int           `json:"prompt_tokens"`
	CompletionTokens int           `json:"completion_tokens"`
	TotalTokens      int           `json:"total_tokens"`
	InputDetails     inputDetails  `json:"prompt_tokens_details"`
	OutputDetails    outputDetails `json:"completion_tokens_details"`
}

type inputDetails struct {
	CachedTokens     int `json:"cached_tokens"`
	CacheWriteTokens int `json:"cache_write_tokens"`
}

type outputDetails struct {
	ReasoningTokens int `json:"reasoning_tokens"`
}

func newCompletionUsage(summary completion.Summary) completionUsage {
	return completionUsage{
		PromptTokens:     summary.InputTokens,
		CompletionTokens: summary.OutputTokens,
		TotalTokens:      summary.InputTokens + summary.OutputTokens,
		InputDetails:     inputDetails{CachedTokens: summary.CachedTokens, CacheWriteTokens: summary.InputTokens - summary.CachedTokens},
		OutputDetails:    outputDetails{ReasoningTokens: summary.ReasoningTokens},
	}
}
