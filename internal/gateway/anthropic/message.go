package anthropic

import (
	"encoding/json"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// signature fills the field of that name in thinking blocks. It is never verified,
// but some clients drop a block without one from their history.
const signature = "unsigned"

type message struct {
	ID      string         `json:"id"`
	Type    string         `json:"type"`
	Role    string         `json:"role"`
	Model   string         `json:"model"`
	Content []contentBlock `json:"content"`
	stopCause
	Usage         usage          `json:"usage"`
	ContextReport *contextReport `json:"context_management,omitempty"`
}

type contentBlock struct {
	Type        string            `json:"type"`
	Text        *string           `json:"text,omitempty"`
	Thinking    *string           `json:"thinking,omitempty"`
	Signature   *string           `json:"signature,omitempty"`
	ID          string            `json:"id,omitempty"`
	Name        string            `json:"name,omitempty"`
	Input       json.RawMessage   `json:"input,omitempty"`
	Caller      json.RawMessage   `json:"caller,omitempty"`
	Content     json.RawMessage   `json:"content,omitempty"`
	ToolChanges []json.RawMessage `json:"tool_changes,omitempty"`
}

type stopCause struct {
	Reason   *string `json:"stop_reason"`
	Sequence *string `json:"stop_sequence"`
}

// usage divides the input: InputTokens excludes the cached tokens.
type usage struct {
	InputTokens         int `json:"input_tokens"`
	CacheCreationTokens int `json:"cache_creation_input_tokens"`
	CacheReadTokens     int `json:"cache_read_input_tokens"`
	OutputTokens        int `json:"output_tokens"`
	// Type is set only in Iterations, which has each turn of a message that follows its own summary.
	Type       string  `json:"type,omitempty"`
	Iterations []usage `json:"iterations,omitempty"`
}

func newUsage(done wire.Done, iterationType string) usage {
	return usage{Type: iterationType, InputTokens: done.InputTokens - done.CachedTokens, CacheReadTokens: done.CachedTokens, OutputTokens: done.OutputTokens}
}

func newStopCause(summary completion.Summary, maxTokens uint64, isCompaction bool) stopCause {
	reason := "end_turn"
	switch {
	case summary.StopString != "":
		reason = "stop_sequence"
	case summary.Reason == wire.FinishLength && uint64(summary.OutputTokens) == maxTokens:
		reason = "max_tokens"
	case summary.Reason == wire.FinishLength:
		reason = "model_context_window_exceeded"
	case summary.Reason == wire.FinishToolCalls:
		reason = "tool_use"
	case isCompaction:
		reason = "compaction"
	}
	return stopCause{Reason: &reason, Sequence: jsonbody.MakeNullable(summary.StopString)}
}

// newContentBlock returns the block of the part at partIndex.
func newContentBlock(callIDs completion.CallIDs, partIndex int, part completion.Part) contentBlock {
	switch part.Kind {
	case completion.KindReasoning:
		return contentBlock{Type: "thinking", Thinking: new(string(part.Text)), Signature: new(signature)}
	case completion.KindToolCall:
		block := contentBlock{Type: "tool_use", ID: callIDs.FormatID("toolu", partIndex), Name: part.Name, Input: part.Text}
		block.Caller = json.RawMessage(`{"type":"direct"}`)
		if !json.Valid(block.Input) {
			block.Input = json.RawMessage("{}") // The arguments have not started, or were cut off.
		}
		return block
	default:
		return contentBlock{Type: "text", Text: new(string(part.Text))}
	}
}

func newEmptyMessage(turn *completion.Turn, model string) message {
	return message{
		ID: "msg_" + turn.ID.String(), Type: "message", Role: "assistant", Model: model,
		Content: []contentBlock{}, Usage: usage{InputTokens: turn.Call.Reply.Turn.InputTokens},
	}
}

// messageFormat is the completion.Format of messages.
type messageFormat struct {
	// showsThinking reports that the client expects thinking blocks.
	showsThinking bool
	// hidesOutput reports that max_tokens is 0, with which a client only fills the cache.
	hidesOutput bool
	// contextReport is nil unless the request has context_management.
	contextReport *contextReport
	// toolChanges holds the tool_changes of a compaction block.
	toolChanges []json.RawMessage
	// summary is the turn that preceded the message's own, if any.
	summary *completion.Output
}

func (f messageFormat) newUsage(done wire.Done) usage {
	result := newUsage(done, "")
	if f.summary != nil {
		result.Iterations = []usage{newUsage(f.summary.Done, "compaction"), newUsage(done, "message")}
	}
	return result
}

func (f messageFormat) isShown(kind completion.Kind) bool {
	return !f.hidesOutput && (f.showsThinking || kind != completion.KindReasoning)
}

func (messageFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (f messageFormat) NewEncoder(turn *completion.Turn, plan *completion.Plan) api.Encoder {
	return &messageEncoder{
		format: f, turn: turn, model: plan.Model, maxTokens: plan.MaxTokens,
		isCompaction: plan.IsCompaction, splitter: completion.NewSplitter(plan.Stop),
	}
}

func (f messageFormat) NewResult(turn *completion.Turn, plan *completion.Plan, output completion.Output) any {
	result := newEmptyMessage(turn, plan.Model)
	result.stopCause = newStopCause(output.Summary, plan.MaxTokens, plan.IsCompaction)
	result.Usage = f.newUsage(output.Done)
	result.ContextReport = f.contextReport
	if plan.IsCompaction {
		result.Content = append(result.Content, f.newCompactionBlock(&output))
		return result
	}
	if f.summary != nil {
		result.Content = append(result.Content, f.newCompactionBlock(f.summary))
	}
	for index, part := range output.Parts {
		if f.isShown(part.Kind) {
			result.Content = append(result.Content, newContentBlock(turn.CallIDs, index, part))
		}
	}
	return result
}
