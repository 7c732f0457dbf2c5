package openai

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxReferencedResponses limits the reads of other turns that one request causes.
const maxReferencedResponses = 1024

// prependHistory puts the output of the previous response before the items of r, and with
// needsInput also that response's input. It returns the previous response.
func (h handlers) prependHistory(request *api.Request, r *responseRequest, needsInput bool) (*storedResponse, *api.Error) {
	id := *r.saved.metadata.Options.PreviousResponseID
	query := responseQuery{owner: request.Tenant, pattern: responseIDPattern, id: id, needsSource: needsInput}
	previous, output, err := h.readFinishedResponse(request.Context(), query)
	if err != nil && err.Status == http.StatusNotFound {
		// Agents send the whole history again when they get this code.
		return nil, &api.Error{
			Code: "previous_response_not_found", Status: http.StatusBadRequest, Param: previousIDField,
			Message: fmt.Sprintf("Previous response with id '%.160s' not found. %s", id, notFoundCause),
		}
	}
	if err != nil {
		return nil, attributeError(err, previousIDField)
	}
	ownInput := wire.AppendMessages(nil, engine.Message{Tokens: output.Tokens})
	ownInput = wire.AppendMessages(ownInput, completion.GroupItems(r.items)...)
	r.chainHash = xxh3.HashSeed(ownInput, previous.callIDs.InputHash) | 1
	outputItems := previous.listOutputItems(&output)
	if previous.metadata.IsCompaction {
		outputItems[0].RecordSummarizedTools(previous.items)
		previous.items = completion.ListRetainedItems(previous.items, output.GetSummary())
	} else if len(outputItems) > 0 {
		outputItems[0].Tokens = output.Tokens
	}
	for index := 1; index < len(outputItems); index++ {
		outputItems[index].IsContinuation = true
	}
	r.items = slices.Concat(previous.items, outputItems, r.items)
	if previous.large.hashPrompt() == r.saved.large.hashPrompt() {
		r.previousKey, r.previousDoneID = request.Tenant.MakeKey(previous.turn.SessionID), previous.doneID
		r.isPreviousEvicted = previous.isEvictedEnd && cmp.Or(r.options.Model, previous.metadata.Options.Model) == previous.metadata.Options.Model
	}

	previousModel := previous.metadata.Options.Model
	r.options.Model = cmp.Or(r.options.Model, previousModel)
	if !r.options.HasSeed && !previous.metadata.IsSeedRandom {
		r.options.Seed, r.options.HasSeed = previous.callIDs.Seed, true
	}
	if r.options.Model != previousModel {
		for index := range r.items {
			r.items[index].Tokens = nil
		}
	} else if r.options.Seed == previous.callIDs.Seed && !previous.metadata.IsPrewarm {
		r.state = output.State
	}
	return previous, nil
}

// appendToPrevious starts a request as the next turn of the previous response's session, without reading
// or sending the history. It returns neither a turn nor an error if that needs its whole history.
func (h handlers) appendToPrevious(header http.Header, request *api.Request, original *responseRequest) (*completion.Turn, *api.Error) {
	r, ownItems := *original, original.items
	if r.saved.metadata.Options.PreviousResponseID == nil || r.hasHistory || len(ownItems) == 0 || completion.HasIdempotencyKey(request) {
		return nil, nil
	}
	if r.options.IsCompaction || r.options.AllowsNamespace() || slices.ContainsFunc(ownItems, func(item completion.Item) bool { return item.IsSummary }) {
		return nil, nil
	}
	if r.options.Model != "" && !h.service.GetModel(r.options.Model).RendersSuffix {
		return nil, nil
	}
	previous, err := h.prependHistory(request, &r, false)
	if err != nil {
		return nil, err
	}
	if previous.isFromStore && !h.service.AreHomesAvailable(request.Tenant.MakeKey(previous.turn.SessionID)) {
		return nil, nil // A new session can start in another cell.
	}
	model := h.service.GetModel(r.options.Model)
	// Only one response can become the session's next turn, so that may keep a random seed.
	isSameSampler := model.Name == previous.metadata.Options.Model && (!r.options.HasSeed || r.options.Seed == previous.callIDs.Seed)
	if !model.RendersSuffix || !isSameSampler || previous.metadata.EndsWithAssistant || model.HasVision && r.options.HasImages() {
		return nil, nil
	}
	if r.plan, err = r.options.Validate(r.items, model); err != nil {
		return nil, nil // The history may have what the request lacks, such as a tool.
	}
	operation, isValid := r.plan.NewSuffixOperation()
	if !isValid {
		return nil, nil
	}
	operation.Operation = wire.OperationTurn
	operation.Key, operation.BoundUID = request.Tenant.MakeKey(previous.turn.SessionID), previous.turn.UID
	operation.After, operation.HasAfter = previous.doneID, true
	r.attachSavedResponse(&operation, previous.metadata.ItemsEnd)
	if r.saved.metadata.OptionsHash != previous.metadata.OptionsHash || r.saved.metadata.ItemsEnd > wire.MaxInputSize {
		return nil, nil
	}
	original.plan = r.plan
	turn, err := completion.StartTurn(h.service, header, request, operation)
	if err != nil && err.Code != wire.CodeSessionUnavailable && err.Code != wire.CodeStoreUnavailable && !err.IsInputRefused {
		return nil, nil // A new session need not share this refusal.
	}
	return turn, err
}

// resolveReferences replaces each placeholder among the items of r. It reads one response at a
// time and keeps only the referenced items, so only those count towards the context's limit.
func (h handlers) resolveReferences(request *api.Request, r *responseRequest) *api.Error {
	isReferenced := map[string]bool{}
	for _, reference := range r.references {
		isReferenced[reference.id] = true
	}
	itemsByID, readTurns := map[string]completion.Item{}, map[string]bool{}
	keptSize, insertedSize := 0, 0
	for _, reference := range r.references {
		if _, isRead := itemsByID[reference.id]; !isRead {
			readTurns[turnIDPattern.FindString(reference.id)] = true
			if len(readTurns) > maxReferencedResponses {
				return api.NewFieldError("input", "must refer to the items of at most %d responses", maxReferencedResponses)
			}
			chargedSize := request.GetChargedSize()
			items, err := h.readReferableItems(request.Context(), request.Tenant, reference.id)
			if err != nil {
				return attributeError(err, reference.path)
			}
			for _, item := range items {
				if _, isKept := itemsByID[item.ID]; isReferenced[item.ID] && !isKept {
					itemsByID[item.ID] = item
					keptSize += measureItem(item)
					chargedSize += measureItem(item)
				}
			}
			request.LimitChargedSize(chargedSize)
		}
		item, exists := itemsByID[reference.id]
		if !exists {
			return attributeError(newNotFoundError(reference.id), reference.path)
		}
		insertedSize += measureItem(item)
		if max(keptSize, insertedSize) > wire.MaxInputSize {
			return api.NewError(wire.CodeContextTooLarge, fmt.Sprintf("the referenced items exceed the maximum context length of %d bytes", wire.MaxInputSize))
		}
		r.items[reference.itemIndex] = item
	}
	return nil
}

// readReferableItems returns the input or the output items of the response that the item ID id names.
func (h handlers) readReferableItems(ctx context.Context, owner tenant.Tenant, id string) ([]completion.Item, *api.Error) {
	if inputIDPattern.MatchString(id) {
		stored, err := h.findResponse(ctx, responseQuery{owner: owner, pattern: inputIDPattern, id: id, needsSource: true})
		if err != nil {
			return nil, err
		}
		items := assignUniqueIDs(stored.turn, stored.items)
		for index := range items {
			items[index].Tokens, items[index].IsContinuation = nil, false // They describe a whole output.
		}
		return items, nil
	}
	if !itemIDPattern.MatchString(id) {
		return nil, api.NewError(wire.CodeNotFound, fmt.Sprintf(
			"Item with id '%.160s' not found. A reference cannot name an ID that a client chose; send the item itself.", id))
	}
	query := responseQuery{owner: owner, pattern: itemIDPattern, id: id, needsSource: strings.HasPrefix(id, summaryIDPrefix)}
	stored, output, err := h.readFinishedResponse(ctx, query)
	if err != nil {
		return nil, err
	}
	items := stored.listOutputItems(&output)
	if query.needsSource {
		items = append(items, stored.listLeadingItems()...)
	}
	return items, nil
}

// measureItem returns the size of an item's content.
func measureItem(item completion.Item) int {
	size := len(item.Name) + len(item.CallID) + len(item.ToolsJSON) + completion.CountImageBytes(item)
	if item.Update != nil {
		size += len(item.Update.JSON)
	}
	for _, change := range item.ToolChanges {
		size += 1 + len(change.Tools.Name) + len(change.Tools.Namespace)
	}
	for _, text := range item.Texts {
		size += 1 + len(text)
	}
	for _, tool := range item.SummarizedTools {
		size += 1 + len(tool.Function.Name) + len(tool.Function.Description) + len(tool.Function.Parameters)
	}
	return size
}

// readFinishedResponse returns a response and its output, and refuses one that still runs.
func (h handlers) readFinishedResponse(ctx context.Context, query responseQuery) (*storedResponse, completion.Output, *api.Error) {
	query.isPoll = true
	stored, call, err := h.openResponse(ctx, query)
	if err != nil {
		return nil, completion.Output{}, err
	}
	if call.Reply.Turn.DoneID == 0 {
		call.Close()
		return nil, completion.Output{}, api.NewError(wire.CodeInvalidRequest, "the response is still in progress; wait for its end or cancel it")
	}
	output, err := completion.CollectOutput(ctx, call, stored.metadata.Options.Stop)
	return stored, output, err
}
