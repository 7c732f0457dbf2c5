package openai

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// readContextManagement must follow readSavedOptions. A background response ignores field,
// because its ID would have to wait for the summary.
func (r *responseRequest) readContextManagement(field jsonbody.Value) {
	if r.saved.metadata.Options.Background || field.IsObject() { // An object is Anthropic's notation.
		r.options.IgnoreField(field)
		return
	}
	for element := range field.ListElements("an array") {
		entry := element.GetObject()
		if entry.GetField("type").Require().GetString() != "compaction" {
			r.options.IgnoreField(element)
			continue
		}
		r.compactionThreshold = new(entry.GetField("compact_threshold").GetUint())
		r.options.CheckUnreadOptions(entry)
	}
}

// needsSummary reports whether the conversation of r exceeds its compactionThreshold.
func (h handlers) needsSummary(conversation completion.Conversation, r *responseRequest) (bool, *api.Error) {
	if r.compactionThreshold == nil {
		return false, nil
	}
	if err := h.completeItems(conversation.Request, r); err != nil {
		return false, err
	}
	if r.saved.metadata.Options.Store { // A refusal must precede the summary's bill.
		if err := completion.CheckMetadataSize(jsonbody.Append(nil, &r.saved.metadata)); err != nil {
			return false, err
		}
	}
	return conversation.NeedsSummary(r.listPromptItems(), *r.compactionThreshold)
}

// compactingFormat is the completion.CompactingFormat of responses.
type compactingFormat struct {
	handlers handlers
	request  *api.Request
	parsed   *responseRequest
}

func (f compactingFormat) FindSummary() (*completion.Output, *api.Error) {
	return f.parsed.savedSummary, nil
}

func (f compactingFormat) StartAnswer(header http.Header, summary *completion.Output) (*completion.Turn, *completion.Plan, *api.Error) {
	if text := summary.GetSummary(); text != "" {
		r := f.parsed
		r.items = r.options.ReplaceWithSummary(r.items, text)
		r.saved.metadata.StartsWithSummary, r.saved.summary = true, text
	}
	turn, err := f.handlers.startResponse(header, f.request, f.parsed)
	return turn, f.parsed.plan, err
}

func (f compactingFormat) NewEncoder(turn *completion.Turn, _ *completion.Plan) api.Encoder {
	return newResponseEncoder(f.parsed.saved, turn.Call.Reply.Turn.InputTokens, fromFirstEvent)
}

func (f compactingFormat) NewResult(_ *completion.Turn, _ *completion.Plan, output completion.Output) any {
	return f.parsed.saved.formatFinished(output)
}

func (compactingFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (compactingFormat) AppendErrorEvent(buffer []byte, err *api.Error) []byte {
	return appendErrorEvent(buffer, err, 0)
}

// listLeadingItems returns the items that precede those of the turn in the response's output.
func (r *savedResponse) listLeadingItems() []completion.Item {
	if !r.metadata.StartsWithSummary {
		return nil
	}
	item := completion.NewSummaryItem(r.summary, true)
	item.ID = summaryIDPrefix + r.turn.String()
	return []completion.Item{item}
}
