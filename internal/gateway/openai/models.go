package openai

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// model has the fields of both OpenAI's and Anthropic's API, which share the path.
type model struct {
	ID      string `json:"id"`
	Object  string `json:"object"`
	Created int64  `json:"created"`
	OwnedBy string `json:"owned_by"`

	Type        string `json:"type"`
	DisplayName string `json:"display_name"`
	CreatedAt   string `json:"created_at"`
	Lifecycle   string `json:"lifecycle"`
	// Input and output share the context, so both limits equal ContextLength.
	MaxInputTokens int `json:"max_input_tokens,omitempty"`
	MaxTokens      int `json:"max_tokens,omitempty"`

	// ContextLength is OpenRouter's name, and MaxModelLength is vLLM's.
	ContextLength  int  `json:"context_length,omitempty"`
	MaxModelLength int  `json:"max_model_len,omitempty"`
	IsExact        bool `json:"exact"`
}

func newModel(served api.Model) model {
	name, limit := served.Name, served.MaxContextTokens
	return model{
		ID: name, Object: "model", OwnedBy: "tandem",
		Type: "model", DisplayName: name, CreatedAt: "1970-01-01T00:00:00Z", Lifecycle: "active",
		MaxInputTokens: limit, MaxTokens: limit, ContextLength: limit, MaxModelLength: limit,
		IsExact: served.IsExact,
	}
}

func (h handlers) listModels(writer http.ResponseWriter, _ *api.Request) *api.Error {
	models := newPage()
	for _, served := range h.service.ListModels() {
		models.addElement(served.Name, newModel(served))
	}
	api.WriteJSON(writer, models)
	return nil
}

func (h handlers) getModel(writer http.ResponseWriter, request *api.Request) *api.Error {
	name := request.PathValue("model")
	served := h.service.GetModel(name)
	if served.Name == "" {
		return h.service.DescribeAbsentModel(name)
	}
	api.WriteJSON(writer, newModel(served))
	return nil
}
