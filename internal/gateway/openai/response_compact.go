package openai

import (
	"encoding/base64"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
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
	r, err := h.resolveResponseRequest(request)
	if err != nil {
		return err
	}
	if r.options.IsStreamed {
		return api.NewFieldError("stream", "is not supported here; create a response whose input ends with a compaction_trigger")
	}
	r.options.RequestSummary()
	r.options.RequiresSummary = true
	operation, err := h.newWholeOperation(request, r)
	if err != nil {
		return err
	}
	r.saved.metadata.IsCompaction = true
	format := compactionFormat{saved: r.saved, items: r.items}
	return completion.ServeEphemeralTurn(h.service, writer, request, operation, r.options, format)
}

// compactionFormat is the completion.Format of compactConversation.
type compactionFormat struct {
	saved *savedResponse
	items []completion.Item
}

func (compactionFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (compactionFormat) NewEncoder(*completion.Turn, *completion.Options) api.Encoder {
	panic("compactConversation refuses streams")
}

func (f compactionFormat) NewResult(turn *completion.Turn, _ *completion.Options, output completion.Output) any {
	f.saved.turn = turn.ID
	finished := f.saved.formatFinished(output)
	result := compactedResponse{ID: finished.ID, Object: "response.compaction", CreatedAt: finished.CreatedAt, Usage: finished.Usage}
	retained := completion.ListRetainedItems(f.items, output.GetSummary())
	assignUniqueIDs(turn.ID, retained)
	for _, item := range retained {
		result.Output = append(result.Output, f.saved.formatItem(item, statusCompleted))
	}
	result.Output = append(result.Output, finished.Output...)
	return result
}
