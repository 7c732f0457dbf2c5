package openai

import (
	"net/http"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// parseChatRequest returns the options and the input of a chat completion.
func parseChatRequest(content []byte) (turnOptions, []byte, *api.Error) {
	body, err := decodeBody(content)
	if err != nil {
		return turnOptions{}, nil, err
	}
	body.getField("model").requireValue()
	options := takeTurnOptions(body, "max_completion_tokens", "max_tokens")
	current := newPreamble(parseTools(body.takeField("tools")), options.toolChoice, "")
	var input conversation
	messages := body.takeField("messages").requireValue()
	for message := range messages.listElements("an array") {
		input.addChatMessage(message)
	}
	if len(input.segments) == 0 {
		messages.recordRefusal("must have at least one message")
	}
	refuseRemainingOptions(body)
	return options, input.renderInput(emptyPreamble, current), body.getError()
}

func (h handlers) createChatCompletion(writer http.ResponseWriter, request *api.Request) *api.Error {
	options, input, err := parseChatRequest(request.Content)
	if err != nil {
		return err
	}
	turn := newFirstTurnID(request.Tenant)
	options.lifetime = wire.LifetimeEphemeral
	call, err := h.startTurn(writer, request, turn, options, input, nil)
	if err != nil {
		return err
	}
	identity := chatIdentity{ID: "chatcmpl-" + turn.sessionID, Created: time.Now().Unix(), Model: options.model}
	if options.stream {
		call.Stream(writer, request, newChatEncoder(identity, options), func(api.Outcome) { h.endTurn(turn, wire.OperationDelete) })
		return nil
	}
	defer h.endTurn(turn, wire.OperationDelete)
	return writeWhenReady(writer, func() (any, *api.Error) {
		output, err := collectOutput(request.Context(), call, options.stop)
		if err == nil && output.done.Reason == wire.FinishCancelled {
			err = errCancelled
		}
		return newChatCompletion(identity, output), err
	})
}

// chatIdentity holds the fields that a completion and all of its chunks share.
type chatIdentity struct {
	ID      string `json:"id"`
	Object  string `json:"object"`
	Created int64  `json:"created"`
	Model   string `json:"model"`
}

type chatCompletion struct {
	chatIdentity
	Choices []chatChoice `json:"choices"`
	Usage   chatUsage    `json:"usage"`
}

type chatChoice struct {
	Index        int         `json:"index"`
	Message      chatMessage `json:"message"`
	Logprobs     *struct{}   `json:"logprobs"`
	FinishReason string      `json:"finish_reason"`
}

type chatMessage struct {
	Role    string  `json:"role"`
	Content string  `json:"content"`
	Refusal *string `json:"refusal"`
}

type chatUsage struct {
	PromptTokens     int `json:"prompt_tokens"`
	CompletionTokens int `json:"completion_tokens"`
	TotalTokens      int `json:"total_tokens"`
}

func newChatUsage(done wire.Done) chatUsage {
	return chatUsage{done.InputTokens, done.OutputTokens, done.ContextTokens}
}

func newChatCompletion(identity chatIdentity, output turnOutput) chatCompletion {
	identity.Object = "chat.completion"
	choice := chatChoice{Message: chatMessage{Role: "assistant", Content: string(output.text)}, FinishReason: output.done.Reason.String()}
	return chatCompletion{identity, []chatChoice{choice}, newChatUsage(output.done)}
}
