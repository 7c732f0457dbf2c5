// Package openai implements the OpenAI-compatible endpoints on top of sessions.
//
// A chat completion is a session of one turn, deleted when its request ends. A
// response is one turn, and previous_response_id starts the session's next turn.
// The gateway keeps no state: a response's ID names its turn, its options are
// saved in the turn's metadata, and its events are a function of those and of the
// turn's tokens.
package openai

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

type handlers struct {
	service *api.Service
}

// Register adds the OpenAI-compatible routes to mux.
func Register(mux *http.ServeMux, service *api.Service) {
	h := handlers{service}
	for pattern, handle := range map[string]api.HandlerFunc{
		"POST /v1/chat/completions":      h.createChatCompletion,
		"POST /v1/responses":             h.createResponse,
		"GET /v1/responses/{id}":         h.getResponse,
		"POST /v1/responses/{id}/cancel": h.cancelResponse,
		"DELETE /v1/responses/{id}":      h.deleteResponse,
		"GET /v1/models":                 h.listModels,
		"GET /v1/models/{model...}":      h.getModel,
	} {
		mux.Handle(pattern, service.NewHandler(translateErrors(handle), appendErrorBody))
	}
}

type model struct {
	ID      string `json:"id"`
	Object  string `json:"object"`
	Created int64  `json:"created"`
	OwnedBy string `json:"owned_by"`
}

func newModel(name string) model { return model{ID: name, Object: "model", OwnedBy: "tandem"} }

func (h handlers) listModels(writer http.ResponseWriter, _ *api.Request) *api.Error {
	models := []model{}
	for _, name := range h.service.ListModels() {
		models = append(models, newModel(name))
	}
	api.WriteJSON(writer, map[string]any{"object": "list", "data": models})
	return nil
}

func (h handlers) getModel(writer http.ResponseWriter, request *api.Request) *api.Error {
	name := request.PathValue("model")
	if !slices.Contains(h.service.ListModels(), name) {
		return api.NewError(wire.CodeModelNotFound, fmt.Sprintf("no node serves model %.128q", name))
	}
	api.WriteJSON(writer, newModel(name))
	return nil
}
