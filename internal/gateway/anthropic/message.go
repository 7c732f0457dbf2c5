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
	Usage usage `json:"usage"`
}

type contentBlock struct {
	Type      string          `json:"type"`
	Text      *string         `json:"text,omitempty"`
	Thinking  *string         `json:"thinking,omitempty"`
	Signature *string         `json:"signature,omitempty"`
	ID        string          `json:"id,omitempty"`
	Name      string          `json:"name,omitempty"`
	Input     json.RawMessage `json:"input,omitempty"`
	Caller    json.RawMessage `json:"caller,omitempty"`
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
}

func newUsage(done wire.Done) usage {
	return usage{InputTokens: done.InputTokens - done.CachedTokens, CacheReadTokens: done.CachedTokens, OutputTokens: done.OutputTokens}
}

func newStopCause(summary completion.Summary, maxTokens uint64) stopCause {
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
}

func (f messageFormat) isShown(kind completion.Kind) bool {
	return !f.hidesOutput && (f.showsThinking || kind != completion.KindReasoning)
}

func (messageFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (f messageFormat) NewEncoder(turn *completion.Turn, options *completion.Options) api.Encoder {
	return &messageEncoder{format: f, turn: turn, model: options.Model, maxTokens: options.MaxTokens, splitter: completion.NewSplitter(options.Stop)}
}

func (f messageFormat) NewResult(turn *completion.Turn, options *completion.Options, output completion.Output) any {
	result := newEmptyMessage(turn, options.Model)
	result.stopCause = newStopCause(output.Summary, options.MaxTokens)
	result.Usage = newUsage(output.Done)
	for index, part := range output.Parts {
		if f.isShown(part.Kind) {
			result.Content = append(result.Content, newContentBlock(turn.CallIDs, index, part))
		}
	}
	return result
}
