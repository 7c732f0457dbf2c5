package sessionapi

import (
	"strconv"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// encoder is the api.Encoder of the session API. Its output depends only on the
// events, so every replay of a turn is byte-identical.
type encoder struct{}

func (encoder) AppendBegin(buffer []byte) []byte { return buffer }

func (encoder) AppendEvent(buffer []byte, id uint64, entry *wire.Entry) []byte {
	buffer = strconv.AppendUint(append(buffer, "id: "...), id, 10)
	if entry.Kind == wire.EntryToken {
		buffer = append(buffer, "\nevent: token\ndata: "...)
		buffer = strconv.AppendUint(append(buffer, `{"token":`...), uint64(entry.Token), 10)
		buffer = api.AppendJSONString(append(buffer, `,"text":`...), entry.Text)
		buffer = appendDeltas(buffer, entry.Deltas)
	} else {
		buffer = append(buffer, "\nevent: done\ndata: "...)
		buffer = strconv.AppendQuote(append(buffer, `{"finish_reason":`...), entry.Done.Reason.String())
		buffer = strconv.AppendInt(append(buffer, `,"input_tokens":`...), int64(entry.Done.InputTokens), 10)
		buffer = strconv.AppendInt(append(buffer, `,"output_tokens":`...), int64(entry.Done.OutputTokens), 10)
		buffer = strconv.AppendInt(append(buffer, `,"context_tokens":`...), int64(entry.Done.ContextTokens), 10)
	}
	return append(buffer, "}\n\n"...)
}

var deltaTypes = map[engine.DeltaKind]string{
	engine.DeltaReasoning:     "reasoning",
	engine.DeltaToolName:      "tool_name",
	engine.DeltaToolArguments: "tool_arguments",
}

// appendDeltas appends the field "deltas", unless it would be empty.
func appendDeltas(buffer []byte, deltas []engine.Delta) []byte {
	if len(deltas) == 0 {
		return buffer
	}
	buffer = append(buffer, `,"deltas":[`...)
	for _, delta := range deltas {
		buffer = append(append(buffer, `{"type":"`...), deltaTypes[delta.Kind]...)
		buffer = append(api.AppendJSONString(append(buffer, `","text":`...), delta.Text), "},"...)
	}
	buffer[len(buffer)-1] = ']'
	return buffer
}

func (encoder) AppendError(buffer []byte, err *api.Error) []byte {
	return append(err.AppendJSON(append(buffer, "event: error\ndata: "...)), "\n\n"...)
}
