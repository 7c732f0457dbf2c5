package openai

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// tokenizeResult is that of vLLM's /tokenize.
type tokenizeResult struct {
	Count            int      `json:"count"`
	MaxContextTokens int      `json:"max_model_len"`
	Tokens           []uint32 `json:"tokens"`
	// Spellings is always null.
	Spellings *struct{} `json:"token_strs"`
}

// parseTokenizeRequest returns a request with items or with input, like that of the completion with the same fields.
// models are those that a request may omit its model for, if there is only one.
func parseTokenizeRequest(content []byte, models []api.Model) (completionRequest, *api.Error) {
	body := jsonbody.Parse(content)
	request := completionRequest{options: &completion.Options{}}
	if request.options.ReadModel(body); request.options.Model == "" && len(models) == 1 {
		request.options.Model = models[0].Name
	} else {
		body.GetField("model").Require()
	}
	addsStartToken := body.GetField("add_special_tokens")
	if body.GetField("messages").IsNull() {
		prompt := body.GetField("prompt").Require().GetString()
		request.input = wire.Request{Input: []byte(prompt), PromptForm: wire.PromptText, OmitsStartToken: !addsStartToken.GetBoolOrTrue()}
	} else {
		request.readConversation(body)
		if addsStartToken.GetBool() {
			addsStartToken.RecordRefusal("supports only false with messages, whose chat template adds those tokens")
		}
	}
	request.options.CheckUnreadOptions(body)
	return request, body.GetError()
}

func (h handlers) tokenizeInput(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseTokenizeRequest(request.Content, h.service.ListModels())
	if err != nil {
		return err
	}
	plan, operation, err := h.planCompletion(request, parsed)
	if err != nil {
		return err
	}
	tokens, err := completion.Tokenize(h.service, request, operation)
	if err != nil {
		return err
	}
	plan.ReportIgnored(writer.Header())
	api.WriteJSON(writer, tokenizeResult{Count: len(tokens), MaxContextTokens: h.service.GetModel(parsed.options.Model).MaxContextTokens, Tokens: tokens})
	return nil
}
