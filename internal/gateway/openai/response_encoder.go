package openai

import (
	"fmt"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// fromFirstEvent is the startingAfter that omits no event.
const fromFirstEvent = -1

// responseEncoder is the api.Encoder of a streamed response. It must receive the
// turn from its first token even if the client resumes later: sequence numbers
// depend on all earlier text, and the last events repeat it.
type responseEncoder struct {
	turn   turnID
	saved  *savedFields
	filter stopFilter
	// partFields holds the JSON fields that identify the only content part.
	partFields string
	// text is the output so far.
	text []byte
	// sequenceNumber is that of the latest event. Events up to startingAfter are
	// counted but not sent.
	sequenceNumber, startingAfter int64
}

func newResponseEncoder(turn turnID, saved *savedFields, startingAfter int64) *responseEncoder {
	return &responseEncoder{
		turn: turn, saved: saved, filter: newStopFilter(saved.Stop),
		partFields:     fmt.Sprintf(`"item_id":"%s","output_index":0,"content_index":0,`, turn.formatID(messagePrefix)),
		sequenceNumber: fromFirstEvent, startingAfter: startingAfter,
	}
}

func (e *responseEncoder) AppendBegin(buffer []byte) []byte {
	running := newRunningResponse(e.turn, e.saved)
	buffer = e.appendValueEvent(buffer, "response.created", `"response":`, running)
	buffer = e.appendValueEvent(buffer, "response.in_progress", `"response":`, running)
	buffer = e.appendValueEvent(buffer, "response.output_item.added", `"output_index":0,"item":`, newOutputMessage(e.turn))
	return e.appendValueEvent(buffer, "response.content_part.added", e.partFields+`"part":`, newOutputText(nil))
}

func (e *responseEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	if text := e.filter.releaseText(entry); len(text) > 0 {
		e.text = append(e.text, text...)
		if e.countEvent() {
			buffer = append(append(e.appendEventHead(buffer, "response.output_text.delta"), e.partFields...), `"logprobs":[],"delta":`...)
			buffer = append(api.AppendJSONString(buffer, text), "}\n\n"...)
		}
	}
	if entry.Kind == wire.EntryDone {
		return e.appendEnd(buffer, entry.Done)
	}
	return buffer
}

func (e *responseEncoder) appendEnd(buffer []byte, done wire.Done) []byte {
	finished := newFinishedResponse(e.turn, e.saved, turnOutput{e.text, done})
	message := finished.Output[0]
	buffer = e.appendValueEvent(buffer, "response.output_text.done", e.partFields+`"logprobs":[],"text":`, message.Content[0].Text)
	buffer = e.appendValueEvent(buffer, "response.content_part.done", e.partFields+`"part":`, message.Content[0])
	buffer = e.appendValueEvent(buffer, "response.output_item.done", `"output_index":0,"item":`, message)
	if finished.Status == statusCompleted {
		return e.appendValueEvent(buffer, "response.completed", `"response":`, finished)
	}
	return e.appendValueEvent(buffer, "response.incomplete", `"response":`, finished)
}

// AppendError repeats the client's last sequence number. The error is not part of
// a replay, so resuming after a number of its own would skip an event.
func (e *responseEncoder) AppendError(buffer []byte, err *api.Error) []byte {
	return appendErrorEvent(buffer, err, max(e.sequenceNumber, e.startingAfter))
}

// countEvent numbers the next event and reports whether the client receives it.
func (e *responseEncoder) countEvent() bool {
	e.sequenceNumber++
	return e.sequenceNumber > e.startingAfter
}

// appendEventHead appends an event through the comma after its sequence number.
func (e *responseEncoder) appendEventHead(buffer []byte, eventType string) []byte {
	buffer = append(append(buffer, "event: "...), eventType...)
	buffer = append(append(buffer, "\ndata: "+`{"type":"`...), eventType...)
	return append(strconv.AppendInt(append(buffer, `","sequence_number":`...), e.sequenceNumber, 10), ',')
}

// appendValueEvent appends an event. fields ends with the key of content.
func (e *responseEncoder) appendValueEvent(buffer []byte, eventType, fields string, content any) []byte {
	if !e.countEvent() {
		return buffer
	}
	return append(appendJSON(append(e.appendEventHead(buffer, eventType), fields...), content), "}\n\n"...)
}
