package anthropic

import (
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const eventEnd = "}\n\n"

// deltaPrefixes holds the start of each kind's delta, through the key of its text.
var deltaPrefixes = [...]string{
	completion.KindText:      `,"delta":{"type":"text_delta","text":`,
	completion.KindReasoning: `,"delta":{"type":"thinking_delta","thinking":`,
	completion.KindToolCall:  `,"delta":{"type":"input_json_delta","partial_json":`,
}

// messageEncoder is the api.Encoder of a streamed message.
type messageEncoder struct {
	format    messageFormat
	turn      *completion.Turn
	model     string
	maxTokens uint64
	splitter  completion.Splitter
	// If isCompaction is set, summaryParts collects the output, which is sent as one block.
	isCompaction bool
	summaryParts []completion.Part
	// openKind is the kind of the block at blockIndex, or 0 if it has not started.
	openKind   completion.Kind
	blockIndex int64
}

func (e *messageEncoder) AppendBegin(buffer []byte) []byte {
	buffer = append(appendEventHead(buffer, "message_start"), `,"message":`...)
	buffer = append(jsonbody.Append(buffer, newEmptyMessage(e.turn, e.model)), eventEnd...)
	if e.format.summary != nil {
		buffer = e.appendCompactionBlock(buffer, e.format.summary)
	}
	return buffer
}

func (e *messageEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	for _, fragment := range e.splitter.SplitEvent(entry) {
		if e.isCompaction {
			e.summaryParts = completion.AppendFragment(e.summaryParts, fragment)
			continue
		}
		if !e.format.isShown(fragment.Kind) {
			continue
		}
		if fragment.StartsPart {
			buffer = e.appendBlockStart(e.appendBlockStop(buffer), fragment)
		}
		if len(fragment.Text) > 0 {
			buffer = append(e.appendBlockHead(buffer, "content_block_delta"), deltaPrefixes[fragment.Kind]...)
			buffer = append(api.AppendJSONString(buffer, fragment.Text), "}"+eventEnd...)
		}
	}
	if entry.Kind != wire.EntryDone {
		return buffer
	}
	if entry.Done.Reason == wire.FinishCancelled {
		return e.AppendError(buffer, completion.ErrCancelled)
	}
	if e.isCompaction {
		buffer = e.appendCompactionBlock(buffer, &completion.Output{Summary: e.splitter.Summary, Parts: e.summaryParts})
	}
	buffer = appendEventHead(e.appendBlockStop(buffer), "message_delta")
	buffer = jsonbody.Append(append(buffer, `,"delta":`...), newStopCause(e.splitter.Summary, e.maxTokens, e.isCompaction))
	buffer = jsonbody.Append(append(buffer, `,"usage":`...), e.format.newUsage(entry.Done))
	if e.format.contextReport != nil {
		buffer = jsonbody.Append(append(buffer, `,"context_management":`...), e.format.contextReport)
	}
	return append(appendEventHead(append(buffer, eventEnd...), "message_stop"), eventEnd...)
}

func (*messageEncoder) AppendKeepAlive(buffer []byte) []byte {
	return append(appendEventHead(buffer, "ping"), eventEnd...)
}

func (*messageEncoder) AppendError(buffer []byte, err *api.Error) []byte {
	return appendErrorEvent(buffer, err)
}

func appendErrorEvent(buffer []byte, err *api.Error) []byte {
	return append(appendErrorBody(err, append(buffer, "event: error\ndata: "...)), "\n\n"...)
}

func (e *messageEncoder) appendBlockStart(buffer []byte, fragment completion.Fragment) []byte {
	e.openKind = fragment.Kind
	block := newContentBlock(e.turn.CallIDs, fragment.PartIndex, completion.Part{Kind: fragment.Kind, Name: string(fragment.Name)})
	if block.Signature != nil {
		block.Signature = new("") // It follows in a delta.
	}
	buffer = append(e.appendBlockHead(buffer, "content_block_start"), `,"content_block":`...)
	return append(jsonbody.Append(buffer, block), eventEnd...)
}

// appendCompactionBlock appends a whole block, whose only delta has its content.
func (e *messageEncoder) appendCompactionBlock(buffer []byte, summary *completion.Output) []byte {
	e.openKind = completion.KindText
	block := e.format.newCompactionBlock(summary)
	content := block.Content
	block.Content = []byte("null")
	buffer = append(e.appendBlockHead(buffer, "content_block_start"), `,"content_block":`...)
	buffer = append(jsonbody.Append(buffer, block), eventEnd...)
	buffer = append(e.appendBlockHead(buffer, "content_block_delta"), `,"delta":{"type":"compaction_delta","content":`...)
	return e.appendBlockStop(append(append(buffer, content...), "}"+eventEnd...))
}

// appendBlockStop ends the open block, if any.
func (e *messageEncoder) appendBlockStop(buffer []byte) []byte {
	if e.openKind == 0 {
		return buffer
	}
	if e.openKind == completion.KindReasoning {
		buffer = e.appendBlockHead(buffer, "content_block_delta")
		buffer = append(buffer, `,"delta":{"type":"signature_delta","signature":"`+signature+`"}`+eventEnd...)
	}
	buffer = append(e.appendBlockHead(buffer, "content_block_stop"), eventEnd...)
	e.openKind = 0
	e.blockIndex++
	return buffer
}

func (e *messageEncoder) appendBlockHead(buffer []byte, eventType string) []byte {
	return strconv.AppendInt(append(appendEventHead(buffer, eventType), `,"index":`...), e.blockIndex, 10)
}

// appendEventHead appends an event through the value of its field "type".
func appendEventHead(buffer []byte, eventType string) []byte {
	buffer = append(append(buffer, "event: "...), eventType...)
	buffer = append(append(buffer, "\ndata: "+`{"type":"`...), eventType...)
	return append(buffer, '"')
}
