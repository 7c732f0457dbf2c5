package openai

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// resolveResponseRequest parses request, and adds the stored items that it refers to.
func (h handlers) resolveResponseRequest(request *api.Request) (*responseRequest, *api.Error) {
	r, err := parseResponseRequest(request.Content)
	if err != nil {
		return nil, err
	}
	return r, h.resolveItems(request, r)
}

// resolveItems replaces the references among the items of r, and prepends those of its conversation.
func (h handlers) resolveItems(request *api.Request, r *responseRequest) *api.Error {
	if reference := r.saved.metadata.Options.Conversation; reference != nil {
		return h.prependConversation(request, r, reference.ID)
	}
	return h.resolveReferences(request, r)
}

// completeItems adds the whole history to the items of r, and removes what a summary replaces.
func (h handlers) completeItems(request *api.Request, r *responseRequest) *api.Error {
	if r.saved.metadata.Options.PreviousResponseID != nil && !r.hasHistory {
		ownItemCount := len(r.items)
		if _, err := h.prependHistory(request, r, true); err != nil {
			return err
		}
		r.options.AllowMediaAfter(r.items[:len(r.items)-ownItemCount]...)
	}
	r.hasHistory = true
	r.items = completion.RemoveSummarizedItems(r.items)
	return h.newConversation(request, r).LoadImagesForModel(r.items)
}

func (h handlers) newConversation(request *api.Request, r *responseRequest) completion.Conversation {
	conversation := completion.Conversation{Service: h.service, Request: request, Options: r.options}
	if r.saved != nil && r.saved.metadata.ConversationPrefix != nil {
		conversation.HistoryID = fmt.Sprint(r.saved.metadata.ConversationPrefix.Hash)
	}
	return conversation
}

// listPromptItems returns the instructions and the items of r.
func (r *responseRequest) listPromptItems() []completion.Item {
	if r.saved.large.Instructions == nil {
		return r.items
	}
	return slices.Concat([]completion.Item{completion.NewTextItem(engine.RoleSystem, *r.saved.large.Instructions)}, r.items)
}

// newWholeOperation adds the whole history to r, and returns its operation.
func (h handlers) newWholeOperation(request *api.Request, r *responseRequest) (wire.Request, *api.Error) {
	if err := h.completeItems(request, r); err != nil {
		return wire.Request{}, err
	}
	return r.newOperation(h.service.GetModel(r.options.Model))
}

// newOperation validates r, and returns an operation with its items and its options.
func (r *responseRequest) newOperation(model api.Model) (operation wire.Request, err *api.Error) {
	items := r.listPromptItems()
	if len(items) == 0 {
		return wire.Request{}, api.NewFieldError("input", "must have at least one message")
	}
	if r.plan, err = r.options.Validate(items, model); err != nil {
		return wire.Request{}, err
	}
	operation, err = r.plan.NewOperation()
	operation.State = r.state
	operation.PreviousKey, operation.PreviousDoneID = r.previousKey, r.previousDoneID
	return operation, err
}

// withholdsID reports whether the client can name the response only once it has the whole result.
func (r *responseRequest) withholdsID() bool {
	metadata := &r.saved.metadata
	return !r.options.IsStreamed && !metadata.Options.Background && metadata.RequestHash == 0
}

// attachSavedResponse completes r.saved, and makes operation save it. The first sourceKeep bytes
// of its source are those of the session's last turn, and precede r.items.
func (r *responseRequest) attachSavedResponse(operation *wire.Request, sourceKeep int) {
	metadata := &r.saved.metadata
	metadata.OptionsHash = xxh3.HashSeed(operation.Parameters, r.saved.large.hashPrompt()+uint64(len(operation.Images)))
	if r.chainHash != 0 {
		metadata.InputHash = r.chainHash ^ metadata.OptionsHash
	} else {
		metadata.InputHash = completion.HashInput(operation)
	}
	metadata.IsSeedRandom = !operation.HasSeed
	metadata.EndsWithAssistant = operation.Messages[len(operation.Messages)-1].Role == engine.RoleAssistant
	metadata.CallForms = r.plan.CallForms
	metadata.IsCompaction = r.options.IsCompaction
	metadata.Options.Stop = r.plan.Stop
	metadata.Options.Model = operation.Model
	if operation.MaxTokens > 0 {
		metadata.Options.MaxOutputTokens = new(operation.MaxTokens)
	}
	// The request of such a response can still fail after the start of its turn.
	operation.DefersBill = r.withholdsID() || metadata.Options.Conversation != nil || (metadata.Options.Background && metadata.RequestHash == 0)
	if !metadata.Options.Store {
		operation.Lifetime = wire.LifetimeEphemeral
		if metadata.RequestHash != 0 {
			r.attachReplayState(operation)
		}
		return
	}
	if metadata.Options.Background {
		operation.Lifetime = wire.LifetimeBackground
	}
	source, itemsEnd := encodeSource(r.saved.large, r.items, sourceKeep > 0)
	metadata.ItemsEnd = sourceKeep + itemsEnd
	operation.Source = source
	operation.SourceKeep = sourceKeep
	metadata.attachMetadata(operation)
}

func (h handlers) countInputTokens(writer http.ResponseWriter, request *api.Request) *api.Error {
	r, err := h.resolveResponseRequest(request)
	if err != nil {
		return err
	}
	operation, err := h.newWholeOperation(request, r)
	if err != nil {
		return err
	}
	tokenCount, err := completion.CountTokens(h.service, request, operation)
	if err != nil {
		return err
	}
	r.plan.ReportIgnored(writer.Header())
	api.WriteJSON(writer, map[string]any{"object": "response.input_tokens", "input_tokens": tokenCount})
	return nil
}

// startResponse starts the turn of r, and completes r.saved.
func (h handlers) startResponse(header http.Header, request *api.Request, r *responseRequest) (*completion.Turn, *api.Error) {
	r.saved.metadata.Options.CreatedAt = request.GetArrivalTime().Unix()
	r.saved.metadata.Tier = h.service.LimitTier(request.Tenant, r.options.Tier)
	turn, err := h.appendToPrevious(header, request, r)
	if turn == nil && err == nil {
		turn, err = h.startWholeTurn(header, request, r)
	}
	if err != nil {
		return nil, err
	}
	if err = h.joinConversation(request, r, turn.ID); err == nil && !r.withholdsID() {
		err = turn.SettleBill()
	}
	if err != nil {
		turn.Discard(err)
		return nil, err
	}
	r.saved.turn = turn.ID
	r.saved.metadata.Options.CreatedAt = turn.CreatedAt
	r.saved.callIDs = completion.CallIDs{InputHash: r.saved.metadata.InputHash, Seed: turn.CallIDs.Seed}
	return turn, nil
}

func (h handlers) startWholeTurn(header http.Header, request *api.Request, r *responseRequest) (*completion.Turn, *api.Error) {
	operation, err := h.newWholeOperation(request, r)
	if err != nil {
		return nil, err
	}
	r.attachSavedResponse(&operation, 0)
	operation.WithholdsTokens = !r.options.IsStreamed && completion.HasIdempotencyKey(request)
	if r.isPreviousEvicted && operation.Lifetime.IsStored() && !completion.HasIdempotencyKey(request) {
		h.service.Restore(request.Context(), r.previousKey) // A new session would store the history again.
	}
	return completion.StartTurn(h.service, header, request, operation)
}

func (h handlers) createResponse(writer http.ResponseWriter, request *api.Request) *api.Error {
	r, err := parseResponseRequest(request.Content)
	if err != nil {
		return err
	}
	if completion.HasIdempotencyKey(request) {
		r.saved.metadata.RequestHash = completion.HashRequest(request)
		if isAnswered, err := h.replayKeyedResponse(writer, request, r); isAnswered || err != nil {
			return err
		}
	}
	if err := h.resolveItems(request, r); err != nil {
		return err
	}
	if r.sizeRefusal != nil && !r.saved.metadata.IsPrewarm {
		return attributeError(r.sizeRefusal, conversationField)
	}
	conversation := h.newConversation(request, r)
	needsSummary, err := h.needsSummary(conversation, r)
	if err != nil {
		return err
	}
	if needsSummary {
		return conversation.ServeCompactingTurn(writer, r.listPromptItems(), compactingFormat{handlers: h, request: request, parsed: r})
	}
	turn, err := h.startResponse(writer.Header(), request, r)
	if err != nil {
		return err
	}
	r.plan.ReportIgnored(writer.Header())
	return h.sendNewResponse(writer, request, r.saved, turn, r.options.IsStreamed)
}

// sendNewResponse answers the request that started turn.
func (h handlers) sendNewResponse(writer http.ResponseWriter, request *api.Request, saved *savedResponse, turn *completion.Turn, isStreamed bool) *api.Error {
	call, options := turn.Call, &saved.metadata.Options
	if isStreamed {
		call.Stream(writer, request, newResponseEncoder(saved, call.Reply.Turn.InputTokens, fromFirstEvent), turn.EndStream)
		return nil
	}
	if options.Background {
		call.Close()
		api.WriteJSON(writer, saved.formatRunning())
		return nil
	}
	return completion.WriteWhenReady(writer, appendErrorBody, func() (any, *api.Error) {
		output, err := turn.CollectOutput(request.Context(), options.Stop)
		return saved.formatFinished(output), turn.EndRequest(request.Context(), err)
	})
}
