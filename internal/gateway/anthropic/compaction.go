package anthropic

import (
	"net/http"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// compactionRule is an edit of the type editCompact.
type compactionRule struct {
	threshold uint64
	// pauses reports that the summary is the whole message.
	pauses bool
}

func (r *messageRequest) readCompactEdit(edit *jsonbody.Object) {
	r.compactionRule = &compactionRule{
		threshold: readQuantity(edit.GetField("trigger"), "input_tokens", 0),
		pauses:    edit.GetField("pause_after_compaction").GetBool(),
	}
	if instructions := strings.TrimSpace(edit.GetField("instructions").GetString()); instructions != "" {
		r.options.SummaryPrompt = completion.DefaultSummaryPrompt + "\n\n" + instructions
	}
}

// readCompaction reads the option that requests only a summary.
func (r *messageRequest) readCompaction(field jsonbody.Value) {
	if field.IsEmpty() {
		return
	}
	compaction := field.GetObject()
	if compactionType := compaction.GetField("type").Require(); compactionType.GetString() != "summarize" {
		compactionType.RecordRefusal("must be summarize, got %s", compactionType)
	}
	r.options.SummaryPrompt = strings.TrimSpace(compaction.GetField("instructions").GetString())
	r.options.CheckUnreadOptions(compaction)
	r.options.IsCompaction = true
}

// readCompactionBlock adds the items of block, and reports whether it has a summary.
func (r *messageRequest) readCompactionBlock(block *jsonbody.Object) (hasSummary bool) {
	summary := block.GetField("content").GetString()
	if summary == "" {
		r.options.IgnoreUnreadFields(block)
		return false
	}
	if r.unreadSummaryCount--; r.unreadSummaryCount == 0 {
		r.options.UnloadDeferredTools()
	}
	r.readSummarizedToolChanges(block.GetField("tool_changes"))
	r.items = append(r.items, completion.NewSummaryItem(summary, true))
	r.options.IgnoreUnreadFields(block)
	return true
}

// newCompactionBlock returns a block whose content is null unless summary is complete.
func (f messageFormat) newCompactionBlock(summary *completion.Output) contentBlock {
	text := summary.GetSummary()
	block := contentBlock{Type: "compaction", Content: jsonbody.Append(nil, jsonbody.MakeNullable(text))}
	if text != "" {
		block.ToolChanges = f.toolChanges
	}
	return block
}

// compactingFormat is the completion.CompactingFormat of messages.
type compactingFormat struct {
	*messageFormat
	parsed       *messageRequest
	conversation completion.Conversation
}

func (compactingFormat) AppendErrorEvent(buffer []byte, err *api.Error) []byte {
	return appendErrorEvent(buffer, err)
}

func (f compactingFormat) StartAnswer(header http.Header, summary *completion.Output) (*completion.Turn, *completion.Plan, *api.Error) {
	f.summary = summary
	parsed := f.parsed
	if text := summary.GetSummary(); text != "" {
		parsed.items = parsed.options.ReplaceWithSummary(parsed.items, text)
	}
	plan, operation, err := f.conversation.PlanTurn(parsed.items)
	if err != nil {
		return nil, nil, err
	}
	request := f.conversation.Request
	if completion.HasIdempotencyKey(request) {
		operation.Source, _ = cbor.Marshal(savedSummary{completion.HashRequest(request), []byte(summary.GetSummary()), summary.Done}) // A savedSummary cannot fail.
	}
	turn, err := completion.StartEphemeralTurn(f.conversation.Service, header, request, operation, plan)
	return turn, plan, err
}

// savedSummary is the Source of an answer with an idempotency key.
type savedSummary struct {
	RequestHash uint64
	Text        []byte
	Done        wire.Done
}

func (f compactingFormat) FindSummary() (*completion.Output, *api.Error) {
	request := f.conversation.Request
	if !completion.HasIdempotencyKey(request) {
		return nil, nil
	}
	operation := completion.GetKeyedTurnID(request).NewOperation(wire.OperationStatus)
	operation.NeedsSource, operation.Lifetime = true, wire.LifetimeReplayable // Messages are not in the store.
	reply, err := f.conversation.Service.Call(request.Context(), request.Tenant, operation)
	if err != nil && err.Retryable {
		return nil, err
	}
	if err != nil {
		return nil, nil
	}
	var saved savedSummary
	// The files of the turn's images may follow.
	if _, err := cbor.UnmarshalFirst(reply.Turn.Source, &saved); err != nil || saved.RequestHash != completion.HashRequest(request) {
		return nil, completion.NewKeyConflictError(request)
	}
	return completion.NewSummaryOutput(string(saved.Text), saved.Done), nil
}
