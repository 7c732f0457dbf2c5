package openai

import (
	"context"
	"encoding/json"
	"net/http"
	"regexp"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// responseQuery names a stored response by its own ID or by that of an output item.
type responseQuery struct {
	owner   tenant.Tenant
	pattern *regexp.Regexp
	id      string
	// needsSource requests the input items and the large options.
	needsSource bool
	// isFromPath is false if a new response refers to the response, which keeps it from expiring.
	isFromPath bool
	// isPoll is wire.Request.IsPoll.
	isPoll bool
	// isRetry also finds a response that is not stored, but has an idempotency key.
	isRetry bool
	// isUnstored reports that the retried request stores nothing, so its turn can end for lack of a reader.
	isUnstored bool
}

// newPathQuery names the response in the path of request.
func newPathQuery(request *api.Request, needsSource bool) responseQuery {
	return responseQuery{owner: request.Tenant, pattern: responseIDPattern, id: request.PathValue("id"), needsSource: needsSource, isFromPath: true}
}

// storedResponse is the result of a responseQuery.
type storedResponse struct {
	*savedResponse
	items []completion.Item
	// doneID is that of wire.TurnInfo.
	doneID uint64
	// isEvictedEnd reports that the response is the last turn of a session that is only in the store.
	isEvictedEnd bool
	isFromStore  bool
}

func (q responseQuery) newOperation(kind wire.Operation) (wire.Request, *api.Error) {
	turn, err := parseID(q.owner, q.pattern, q.id)
	operation := turn.NewOperation(kind)
	operation.NeedsSource, operation.IsPoll = q.needsSource, q.isPoll
	operation.RenewsSession = !q.isFromPath
	if q.isRetry {
		operation.Nonce = 1 // As for a create, the failure of the session is then retryable.
	}
	if q.isUnstored {
		operation.Lifetime = wire.LifetimeReplayable // The turn's absence then proves no deletion by a client.
	}
	return operation, err
}

// translateError turns the refusals of a turn that does not exist into not_found.
func (q responseQuery) translateError(err *api.Error) *api.Error {
	if err.Status == http.StatusNotFound || err.Code == wire.CodeNoEvents || err.Code == wire.CodeInvalidRequest {
		return newNotFoundError(q.id)
	}
	return err
}

// decodeReply returns the response that reply describes. An event inside a turn, a
// turn of the session API, and a turn that is not stored are no responses.
func (q responseQuery) decodeReply(reply *wire.Reply) (*storedResponse, *api.Error) {
	turn, _ := parseID(q.owner, q.pattern, q.id) // newOperation has checked the ID.
	saved := &savedResponse{turn: turn}
	if reply.Turn.After != turn.After || json.Unmarshal(reply.Turn.Metadata, &saved.metadata) != nil || (!saved.metadata.Options.Store && !q.isRetry) {
		return nil, newNotFoundError(q.id)
	}
	record, items, err := decodeSource(reply.Turn.Source)
	if err == nil && record.Metadata != nil {
		saved.metadata = responseMetadata{}
		err = json.Unmarshal(record.Metadata, &saved.metadata)
	}
	if err != nil {
		return nil, &api.Error{Code: "server_error", Message: "decode the response's input: " + err.Error(), Status: http.StatusInternalServerError}
	}
	saved.large = record.largeOptions
	if saved.metadata.StartsWithSummary && len(items) > 0 {
		saved.summary = items[len(items)-1].GetSummary()
	}
	saved.callIDs = completion.CallIDs{InputHash: saved.metadata.InputHash, Seed: reply.Turn.Seed}
	return &storedResponse{savedResponse: saved, items: items, doneID: reply.Turn.DoneID, isFromStore: reply.IsFromStore, isEvictedEnd: reply.IsFromStore && reply.Status.LastEventID == reply.Turn.DoneID}, nil
}

// findResponse returns a response without reading its events.
func (h handlers) findResponse(ctx context.Context, query responseQuery) (*storedResponse, *api.Error) {
	operation, err := query.newOperation(wire.OperationStatus)
	if err != nil {
		return nil, err
	}
	reply, err := h.service.Call(ctx, query.owner, operation)
	if err != nil {
		return nil, query.translateError(err)
	}
	return query.decodeReply(reply)
}

// openResponse returns a response and a call that delivers its events from the first.
func (h handlers) openResponse(ctx context.Context, query responseQuery) (*storedResponse, *api.Call, *api.Error) {
	operation, err := query.newOperation(wire.OperationRead)
	if err != nil {
		return nil, nil, err
	}
	call, err := h.service.Open(ctx, query.owner, operation)
	if err != nil {
		return nil, nil, query.translateError(err)
	}
	stored, err := query.decodeReply(call.Reply)
	if err == nil && stored.metadata.IsPartial && !query.needsSource {
		err = h.completeMetadata(ctx, query, stored)
	}
	if err != nil {
		call.Close()
		return nil, nil, err
	}
	return stored, call, nil
}

// completeMetadata replaces the partial metadata of stored, which its output's items depend on.
func (h handlers) completeMetadata(ctx context.Context, query responseQuery, stored *storedResponse) *api.Error {
	query.needsSource = true
	whole, err := h.findResponse(ctx, query)
	if err == nil {
		stored.metadata = whole.metadata
	}
	return err
}
