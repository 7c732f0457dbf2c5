// Package anthropic implements Anthropic's Messages API on top of sessions. Each
// message is one ephemeral turn whose input is the whole conversation.
package anthropic

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
)

type handlers struct {
	service *api.Service
}

// Register adds the routes of the Messages API to mux.
func Register(mux *http.ServeMux, service *api.Service) {
	h := handlers{service}
	for pattern, handle := range map[string]api.HandlerFunc{
		"POST /v1/messages":              h.createMessage,
		"POST /v1/messages/count_tokens": h.countTokens,
	} {
		mux.Handle(pattern, service.NewHandler(completion.TranslateErrors(handle), appendErrorBody))
	}
}

func (h handlers) createMessage(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseRequest(request.Content)
	if err != nil {
		return err
	}
	if parsed.endsWithAssistant {
		return api.NewFieldError("messages", "must end with a user message: assistant message prefill is not supported")
	}
	input := completion.NewConversationInput(parsed.items)
	return completion.ServeEphemeralTurn(h.service, writer, request, input, parsed.options, parsed.format)
}

func (h handlers) countTokens(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseRequest(request.Content)
	if err != nil {
		return err
	}
	operation := completion.NewConversationInput(parsed.items)
	if err := parsed.options.FillOperation(&operation); err != nil {
		return err
	}
	tokenCount, err := completion.CountTokens(h.service, request, operation)
	if err != nil {
		return err
	}
	api.WriteJSON(writer, map[string]uint64{"input_tokens": tokenCount})
	return nil
}
