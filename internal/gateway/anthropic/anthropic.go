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
		mux.Handle(pattern, service.NewImageHandler(completion.TranslateErrors(handle), appendErrorBody))
	}
}

func (h handlers) createMessage(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseRequest(request.Content)
	if err != nil {
		return err
	}
	if parsed.endsWithAssistant && !parsed.options.IsCompaction {
		return api.NewFieldError("messages", "must end with a user message: assistant message prefill is not supported")
	}
	conversation := completion.Conversation{Service: h.service, Request: request, Options: parsed.options}
	if _, err := parsed.applyClearingEdits(conversation); err != nil {
		return err
	}
	if rule := parsed.compactionRule; rule != nil && !parsed.format.hidesOutput {
		needsSummary, err := conversation.NeedsSummary(parsed.items, rule.threshold)
		switch {
		case err != nil:
			return err
		case needsSummary && rule.pauses:
			parsed.options.RequestAutomaticSummary()
		case needsSummary:
			return conversation.ServeCompactingTurn(writer, parsed.items, compactingFormat{parsed.format, parsed, conversation})
		}
	}
	plan, operation, err := conversation.PlanTurn(parsed.items)
	if err != nil {
		return err
	}
	return completion.ServeEphemeralTurn(h.service, writer, request, operation, plan, parsed.format)
}

func (h handlers) countTokens(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseRequest(request.Content)
	if err != nil {
		return err
	}
	parsed.options.AllowOnlyOmittedTools()
	conversation := completion.Conversation{Service: h.service, Request: request, Options: parsed.options}
	clearedCount, err := parsed.applyClearingEdits(conversation)
	if err != nil {
		return err
	}
	tokenCount, err := conversation.CountTokens(parsed.items)
	if err != nil {
		return err
	}
	result := map[string]any{"input_tokens": tokenCount}
	if parsed.format.contextReport != nil {
		result["context_management"] = map[string]uint64{"original_input_tokens": tokenCount + clearedCount}
	}
	parsed.options.ReportIgnored(writer.Header())
	api.WriteJSON(writer, result)
	return nil
}
