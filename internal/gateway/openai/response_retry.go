package openai

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newRetryQuery names the turn of the idempotency key of request.
func newRetryQuery(request *api.Request, isUnstored bool) responseQuery {
	return responseQuery{owner: request.Tenant, pattern: responseIDPattern, id: formatResponseID(completion.GetKeyedTurnID(request)), needsSource: true, isRetry: true, isUnstored: isUnstored}
}

// replayKeyedResponse answers request if its idempotency key has a response. A
// repeated create could not: it needs the same input, and the responses or the summary from
// which that was made may be gone.
func (h handlers) replayKeyedResponse(writer http.ResponseWriter, request *api.Request, r *responseRequest) (isAnswered bool, err *api.Error) {
	stored, call, err := h.openResponse(request.Context(), newRetryQuery(request, !r.saved.metadata.Options.Store))
	switch {
	case err != nil && (err.Status == http.StatusNotFound || err.Status == http.StatusGone):
		return false, nil
	case err != nil:
		return false, err
	case stored.metadata.RequestHash != r.saved.metadata.RequestHash:
		call.Close()
		return false, completion.NewKeyConflictError(request)
	case !r.options.IsStreamed && call.Reply.Turn.IsUnread:
		call.Close()
		r.savedSummary = stored.newSummaryOutput()
		return false, completion.DiscardAbandonedTurn(h.service, request.Tenant, call.Reply)
	}
	stored.turn, stored.large = completion.NewTurnID(request.Tenant, call.Reply), r.saved.large
	if err := h.rejoinConversation(request, r, stored.turn); err != nil {
		call.Close()
		return false, err
	}
	request.ReleaseContent()
	writer.Header().Set(api.SessionIDHeader, stored.turn.SessionID)
	if !h.service.GetModel(stored.metadata.Options.Model).HasVision {
		r.options.IgnoreImages(r.items, false)
	}
	r.options.ReportIgnored(writer.Header())
	return true, h.sendNewResponse(writer, request, stored.savedResponse, completion.NewRepeatedTurn(h.service, stored.turn, call), r.options.IsStreamed)
}

func (r *savedResponse) newSummaryOutput() *completion.Output {
	return completion.NewSummaryOutput(r.summary, wire.Done{Reason: wire.FinishStop})
}

// attachReplayState makes the operation of an unstored response save what a retry cannot take from its own body.
func (r *responseRequest) attachReplayState(operation *wire.Request) {
	if r.saved.metadata.StartsWithSummary {
		operation.Source, _ = encodeSource(largeOptions{}, r.items[len(r.items)-1:], true)
	}
	r.saved.metadata.attachMetadata(operation)
}
