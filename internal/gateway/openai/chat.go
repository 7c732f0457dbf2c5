package openai

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// completionRequest is a request for a chat completion or a text completion.
type completionRequest struct {
	// A chat completion has items, and a text completion has input.
	items        []completion.Item
	input        wire.Request
	options      *completion.Options
	includeUsage bool
}

func readCompletionOptions(body *jsonbody.Object) completionRequest {
	body.GetField("model").Require()
	options := readOptions(body, "max_completion_tokens", "max_tokens")
	readCacheOptions(body.GetField("prompt_cache_options").GetObject(), options)
	return completionRequest{
		options:      options,
		includeUsage: body.GetField("stream_options").GetObject().GetField("include_usage").GetBool(),
	}
}

func parseChatRequest(content []byte) (completionRequest, *api.Error) {
	body := jsonbody.Parse(content)
	request := readCompletionOptions(body)
	request.options.ReadToolOptions(body)
	readOutputOptions(body, request.options)
	readReasoning(body, request.options)

	messages := body.GetField("messages").Require()
	items := make([]completion.Item, 0, messages.CountElements())
	for message := range messages.ListElements("an array") {
		items = appendChatMessage(items, request.options, message.GetObject())
	}
	if len(items) == 0 {
		messages.RecordRefusal("must have at least one message")
	}
	request.options.CheckUnreadOptions(body)
	request.items = items
	return request, body.GetError()
}

func (h handlers) createChatCompletion(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseChatRequest(request.Content)
	if err != nil {
		return err
	}
	plan, operation, err := completion.Conversation{Service: h.service, Request: request, Options: parsed.options}.PlanTurn(parsed.items)
	if err != nil {
		return err
	}
	return completion.ServeEphemeralTurn(h.service, writer, request, operation, plan, chatFormat{parsed.includeUsage})
}

// chatFormat is the completion.Format of chat completions.
type chatFormat struct {
	includeUsage bool
}

func (chatFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (f chatFormat) NewEncoder(turn *completion.Turn, plan *completion.Plan) api.Encoder {
	identity := newIdentity("chatcmpl", "chat.completion.chunk", turn, plan)
	return &chatEncoder{
		chunkEncoder: newChunkEncoder(identity, plan.Stop, f.includeUsage),
		callIDs:      turn.CallIDs,
		toolTypes:    plan.CallForms.ToolTypes,
	}
}

func (chatFormat) NewResult(turn *completion.Turn, plan *completion.Plan, output completion.Output) any {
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
	return completionResult{
		identity: newIdentity("chatcmpl", "chat.completion", turn, plan),
		Choices:  []choice{{Message: &message, FinishReason: output.Reason.String()}},
		Usage:    newCompletionUsage(output.Summary),
	}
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
}

// choice has a Message in a chat completion, and Text in a text completion.
type choice struct {
	Index        int          `json:"index"`
	Message      *chatMessage `json:"message,omitempty"`
	Text         *string      `json:"text,omitempty"`
	Logprobs     *struct{}    `json:"logprobs"`
	FinishReason string       `json:"finish_reason"`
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
