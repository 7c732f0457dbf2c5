// Package openai implements the OpenAI-compatible endpoints on top of sessions.
//
// Each completion or response is one turn whose input is the whole conversation. The
// gateway keeps no state: a response's ID names its turn, its options and input items
// are saved with that turn, and its events are a function of those and of the turn's
// tokens.
package openai

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// callPrefix starts the ID of a tool call.
const callPrefix = "call"

type handlers struct {
	service *api.Service
}

// Register adds the OpenAI-compatible routes to mux.
func Register(mux *http.ServeMux, service *api.Service) {
	h := handlers{service}
	for pattern, handle := range map[string]api.HandlerFunc{
		"POST /v1/chat/completions":         h.createChatCompletion,
		"POST /v1/responses":                h.createResponse,
		"POST /v1/responses/input_tokens":   h.countInputTokens,
		"POST /v1/responses/compact":        h.compactConversation,
		"POST /v1/conversations":            h.createConversation,
		"POST /v1/conversations/{id}/items": h.addConversationItems,
	} {
		mux.Handle(pattern, service.NewImageHandler(completion.TranslateErrors(handle), appendErrorBody))
	}
	for pattern, handle := range map[string]api.HandlerFunc{
		"POST /v1/completions":                       h.createTextCompletion,
		"POST /v1/tokenize":                          h.tokenizeInput,
		"GET /v1/responses/{id}":                     h.getResponse,
		"GET /v1/responses/{id}/input_items":         h.listInputItems,
		"POST /v1/responses/{id}/cancel":             h.cancelResponse,
		"DELETE /v1/responses/{id}":                  h.deleteResponse,
		"GET /v1/conversations/{id}":                 h.getConversation,
		"POST /v1/conversations/{id}":                h.updateConversation,
		"DELETE /v1/conversations/{id}":              h.deleteConversation,
		"GET /v1/conversations/{id}/items":           h.listConversationItems,
		"GET /v1/conversations/{id}/items/{item}":    h.getConversationItem,
		"DELETE /v1/conversations/{id}/items/{item}": h.deleteConversationItem,
		"GET /v1/models":                             h.listModels,
		"GET /v1/models/{model...}":                  h.getModel,
	} {
		mux.Handle(pattern, service.NewHandler(completion.TranslateErrors(handle), appendErrorBody))
	}
}

// readOptions reads the options that all endpoints share. The token limit is the
// lowest among limitNames.
func readOptions(body *jsonbody.Object, limitNames ...string) *completion.Options {
	options := &completion.Options{IsStreamed: body.GetField("stream").GetBool()}
	options.ReadModel(body)
	options.ReadTokenLimit(body, limitNames...)
	options.ReadStop(body.GetField("stop"))
	options.ReadSampling(body)
	options.ReadTier(body)
	options.ReadTokenOptions(body)
	readLogprobs(body, options)
	body.GetField("stream_options").GetObject() // Any object is accepted.
	return options
}

// readCacheOptions reads the fields of prompt_cache_options that all endpoints share.
func readCacheOptions(cacheOptions *jsonbody.Object, options *completion.Options) {
	cacheOptions.GetField("mode") // Every prefix is cached, with or without breakpoints.
	options.CheckUnreadOptions(cacheOptions)
}

// readReasoning reads the reasoning options, and reports whether they request a summary.
func readReasoning(body *jsonbody.Object, options *completion.Options) (hasSummary bool) {
	reasoning := body.GetField("reasoning").GetObject()
	options.ReadEffort(body.GetField("reasoning_effort"))
	options.ReadEffort(reasoning.GetField("effort"))
	options.ReadReasoningSwitch(reasoning.GetField("enabled"))
	options.ReadReasoningSwitch(body.GetField("thinking"))
	options.ReadTemplateOptions(body)
	options.IgnoreField(reasoning.GetField("context"))
	options.IgnoreField(reasoning.GetField("mode"))
	for _, name := range []string{"summary", "generate_summary"} {
		summary := reasoning.GetField(name).GetString()
		hasSummary = hasSummary || summary != "" && summary != "none"
	}
	options.CheckUnreadOptions(reasoning)
	return hasSummary
}

// readOutputOptions reads the output's format in the notations of both conversation endpoints,
// which clients that support both tend to mix.
func readOutputOptions(body *jsonbody.Object, options *completion.Options) {
	options.ReadFormat(body.GetField("response_format"))
	text := body.GetField("text").GetObject()
	options.ReadFormat(text.GetField("format"))
	options.CheckUnreadOptions(text)
}
