package openai

import (
	"net/http"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// resolveResponseRequest parses request, and adds the stored items that it refers to.
func (h handlers) resolveResponseRequest(request *api.Request) (*responseRequest, *api.Error) {
	r, err := parseResponseRequest(request.Content)
	if err != nil {
		return nil, err
	}
	if err := h.resolveReferences(request.Context(), request.Tenant, r); err != nil {
		return nil, err
	}
	if r.saved.metadata.Options.PreviousResponseID != nil {
		if err := h.prependHistory(request.Context(), request.Tenant, r); err != nil {
			return nil, err
		}
	}
	return r, r.options.ApplyModel(h.service.GetModel(r.options.Model))
}

// newOperation returns an operation with the input and the options of the request.
func (r *responseRequest) newOperation() (wire.Request, *api.Error) {
	items := r.items
	if r.saved.large.Instructions != nil {
		items = slices.Concat([]completion.Item{completion.NewTextItem(engine.RoleSystem, *r.saved.large.Instructions)}, items)
	}
	if len(items) == 0 {
		return wire.Request{}, api.NewFieldError("input", "must have at least one message")
	}
	operation := completion.NewConversationInput(items)
	operation.State = r.state
	operation.PreviousKey = r.previousKey
	err := r.options.FillOperation(&operation)
	return operation, err
}

// attachSavedResponse completes r.saved, and makes operation save it.
func (r *responseRequest) attachSavedResponse(operation *wire.Request) {
	metadata := &r.saved.metadata
	metadata.InputHash = completion.HashInput(operation)
	metadata.Options.Model = operation.Model
	if operation.MaxTokens > 0 {
		metadata.Options.MaxOutputTokens = new(operation.MaxTokens)
	}
	if !metadata.Options.Store {
		operation.Lifetime = wire.LifetimeEphemeral
		return
	}
	if metadata.Options.Background {
		operation.Lifetime = wire.LifetimeBackground
	}
	operation.Metadata = jsonbody.Append(nil, metadata)
	operation.Source = encodeSource(r.saved.large, r.items)
}

func (h handlers) countInputTokens(writer http.ResponseWriter, request *api.Request) *api.Error {
	r, err := h.resolveResponseRequest(request)
	if err != nil {
		return err
	}
	operation, err := r.newOperation()
	if err != nil {
		return err
	}
	tokenCount, err := completion.CountTokens(h.service, request, operation)
	if err != nil {
		return err
	}
	api.WriteJSON(writer, map[string]any{"object": "response.input_tokens", "input_tokens": tokenCount})
	return nil
}

func (h handlers) createResponse(writer http.ResponseWriter, request *api.Request) *api.Error {
	r, err := h.resolveResponseRequest(request)
	if err != nil {
		return err
	}
	operation, err := r.newOperation()
	if err != nil {
		return err
	}
	r.attachSavedResponse(&operation)
	turn, err := completion.StartTurn(h.service, writer.Header(), request, operation)
	if err != nil {
		return err
	}
	r.saved.turn = turn.ID
	r.saved.callIDs = turn.CallIDs
	r.options.ReportIgnored(writer.Header())
	return h.sendNewResponse(writer, request, r.saved, turn.Call, r.options.IsStreamed)
}

// sendNewResponse answers the request that started call.
func (h handlers) sendNewResponse(writer http.ResponseWriter, request *api.Request, saved *savedResponse, call *api.Call, isStreamed bool) *api.Error {
	options := &saved.metadata.Options
	endRequest := func(isDisconnected bool) {
		if !options.Store {
			completion.EndTurn(h.service, saved.turn, wire.OperationErase)
		} else if isDisconnected && !options.Background {
			completion.EndTurn(h.service, saved.turn, wire.OperationCancel)
		}
	}
	if isStreamed {
		call.Stream(writer, request, newResponseEncoder(saved, call.Reply.Turn.InputTokens, fromFirstEvent), func(outcome api.Outcome) {
			endRequest(outcome == api.OutcomeDisconnected)
		})
		return nil
	}
	if options.Background {
		call.Close()
		api.WriteJSON(writer, saved.formatRunning())
		return nil
	}
	defer func() { endRequest(request.Context().Err() != nil) }()
	return completion.WriteWhenReady(writer, appendErrorBody, func() (any, *api.Error) {
		output, err := completion.CollectOutput(request.Context(), call, options.Stop)
		return saved.formatFinished(output), err
	})
}
