package openai

import (
	"cmp"
	"encoding/base64"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const summaryIDPrefix = "cmp_"

// summaryPrefixes start the encrypted_content of a compaction item, by Item.ReplacesUserMessages. The
// rest is the summary in base64, so the item needs no stored state, and works on any cluster.
var summaryPrefixes = map[bool]string{false: "tandem-summary:", true: "tandem-full-summary:"}

func encodeSummary(item completion.Item) string {
	return summaryPrefixes[item.ReplacesUserMessages] + base64.StdEncoding.EncodeToString([]byte(item.GetSummary()))
}

func decodeSummary(content string) (item completion.Item, isValid bool) {
	replacesUserMessages := strings.HasPrefix(content, summaryPrefixes[true])
	encoded, hasPrefix := strings.CutPrefix(content, summaryPrefixes[replacesUserMessages])
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	return completion.NewSummaryItem(string(decoded), replacesUserMessages), hasPrefix && err == nil && utf8.Valid(decoded)
}

// compactedResponse is the JSON representation of a compacted conversation.
type compactedResponse struct {
	ID        string         `json:"id"`
	Object    string         `json:"object"`
	CreatedAt int64          `json:"created_at"`
	Output    []responseItem `json:"output"`
	Usage     *responseUsage `json:"usage"`
}

// compactConversation sends the items that replace the request's conversation.
func (h handlers) compactConversation(writer http.ResponseWriter, request *api.Request) *api.Error {
	r, err := parseResponseRequest(request.Content)
	if err != nil {
		return err
	}
	if r.options.IsStreamed {
		return api.NewFieldError("stream", "is not supported here; create a response whose input ends with a compaction_trigger")
	}
	if r.saved.metadata.IsPrewarm {
		return api.NewFieldError("prompt_cache_options.prewarm", "is not supported in a compaction")
	}
	r.options.IsCompaction, r.options.RequiresSummary = true, true
	r.saved.metadata.IsCompaction = true
	needsReplayState := completion.HasIdempotencyKey(request) && (r.saved.metadata.Options.PreviousResponseID != nil || len(r.references) > 0)
	var operation wire.Request
	if err = h.resolveItems(request, r); err == nil {
		operation, err = h.newWholeOperation(request, r)
	}
	if err != nil && !err.Retryable && needsReplayState {
		return h.replayCompaction(writer, request, r, err)
	}
	if err != nil {
		return err
	}
	// The result exists only if the summary is not empty.
	format := compactionFormat{saved: r.saved, retained: completion.ListRetainedItems(r.items, "summary")}
	if needsReplayState {
		operation.Source, _ = encodeSource(largeOptions{}, format.retained, true)
		metadata := responseMetadata{RequestHash: completion.HashRequest(request)}
		metadata.attachMetadata(&operation)
	}
	return completion.ServeEphemeralTurn(h.service, writer, request, operation, r.plan, format)
}

// replayCompaction answers the retry of a compaction whose stored input is gone. It returns refusal
// unless the request's idempotency key has a summary.
func (h handlers) replayCompaction(writer http.ResponseWriter, request *api.Request, r *responseRequest, refusal *api.Error) *api.Error {
	stored, call, err := h.openResponse(request.Context(), newRetryQuery(request, true))
	switch {
	case err != nil && (err.Status == http.StatusNotFound || err.Status == http.StatusGone):
		return refusal
	case err != nil:
		return err
	case stored.metadata.RequestHash != completion.HashRequest(request):
		call.Close()
		return completion.NewKeyConflictError(request)
	case call.Reply.Turn.IsUnread:
		call.Close()
		return cmp.Or(completion.DiscardAbandonedTurn(h.service, request.Tenant, call.Reply), refusal)
	}
	turn := completion.NewRepeatedTurn(h.service, completion.NewTurnID(request.Tenant, call.Reply), call)
	request.ReleaseContent()
	writer.Header().Set(api.SessionIDHeader, turn.ID.SessionID)
	r.options.Stop = nil // The first request was valid, and its summary had no stop strings.
	return completion.SendEphemeralTurn(writer, request, turn, &completion.Plan{Options: *r.options}, compactionFormat{saved: r.saved, retained: stored.items})
}

// compactionFormat is the completion.Format of compactConversation.
type compactionFormat struct {
	saved *savedResponse
	// retained holds the items that precede the summary in the result.
	retained []completion.Item
}

func (compactionFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (compactionFormat) NewEncoder(*completion.Turn, *completion.Plan) api.Encoder {
	panic("compactConversation refuses streams")
}

func (f compactionFormat) NewResult(turn *completion.Turn, _ *completion.Plan, output completion.Output) any {
	f.saved.turn = turn.ID
	finished := f.saved.formatFinished(output)
	result := compactedResponse{ID: finished.ID, Object: "response.compaction", CreatedAt: finished.CreatedAt, Usage: finished.Usage}
	assignUniqueIDs(turn.ID, f.retained)
	for _, item := range f.retained {
		result.Output = append(result.Output, f.saved.formatItem(item, statusCompleted))
	}
	result.Output = append(result.Output, finished.Output...)
	return result
}
