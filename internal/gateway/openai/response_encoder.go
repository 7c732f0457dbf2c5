package openai

import (
	"fmt"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// fromFirstEvent is the startingAfter that omits no event.
const fromFirstEvent = -1

// itemEvents names the events that stream one kind of output item.
type itemEvents struct {
	delta, done string
	// doneKey is the JSON key of the whole text in the done event.
	doneKey string
	// partFields identifies the item's only part.
	partFields string
	// partEvent is the prefix of the part's events, or empty if the item has no part.
	partEvent, partType string
}

var (
	messageEvents = itemEvents{
		delta: "response.output_text.delta", done: "response.output_text.done", doneKey: `"text":`,
		partFields: `"content_index":0,`, partEvent: "response.content_part", partType: "output_text",
	}
	reasoningEvents = itemEvents{
		delta: "response.reasoning_text.delta", done: "response.reasoning_text.done", doneKey: `"text":`,
		partFields: `"content_index":0,`, partEvent: "response.content_part", partType: "reasoning_text",
	}
	summaryEvents = itemEvents{
		delta: "response.reasoning_summary_text.delta", done: "response.reasoning_summary_text.done", doneKey: `"text":`,
		partFields: `"summary_index":0,`, partEvent: "response.reasoning_summary_part", partType: "summary_text",
	}
	callEvents = itemEvents{
		delta: "response.function_call_arguments.delta", done: "response.function_call_arguments.done", doneKey: `"arguments":`,
	}
	customCallEvents = itemEvents{
		delta: "response.custom_tool_call_input.delta", done: "response.custom_tool_call_input.done", doneKey: `"input":`,
	}
	// searchCallEvents is empty, because the item has no deltas.
	searchCallEvents = itemEvents{}
	// builtInCallEvents marks an item that is added only at its end, because it is not valid without its arguments.
	builtInCallEvents = itemEvents{}

	eventsByToolType = map[completion.ToolType]*itemEvents{
		completion.ToolFunction: &callEvents, completion.ToolCustom: &customCallEvents, completion.ToolSearch: &searchCallEvents,
	}
)

// responseEncoder is the api.Encoder of a streamed response. It must receive the
// turn from its first token even if the client resumes later: sequence numbers
// depend on all earlier text, and the last events repeat it.
type responseEncoder struct {
	valueQueue
	saved    *savedResponse
	splitter completion.Splitter
	logprobs logprobEncoder
	// parts is the output so far. events and itemFields, which identifies an item and
	// its part, belong to the last of them.
	parts       []completion.Part
	events      *itemEvents
	itemFields  string
	customInput completion.CustomInputDecoder
	// outputIndex is the number of items that are done.
	outputIndex int
	// inputTokens and outputTokens are the usage so far, which a failure reports.
	inputTokens, outputTokens int
	// sequenceNumber is that of the latest event. Events up to startingAfter are
	// counted but not sent.
	sequenceNumber, startingAfter int64
}

func newResponseEncoder(saved *savedResponse, inputTokens int, startingAfter int64) *responseEncoder {
	return &responseEncoder{
		saved: saved, splitter: completion.NewSplitter(saved.metadata.Options.Stop), inputTokens: inputTokens,
		sequenceNumber: fromFirstEvent, startingAfter: startingAfter,
	}
}

func (e *responseEncoder) AppendBegin(buffer []byte) []byte {
	running := jsonbody.Append(nil, e.saved.formatRunning())
	for _, eventType := range []string{"response.created", "response.in_progress"} {
		if e.countEvent() {
			buffer = append(e.appendEventHead(buffer, eventType), `"response":`...)
			buffer = append(append(buffer, running...), "}\n\n"...)
		}
	}
	for _, item := range e.saved.listLeadingItems() {
		buffer = e.appendWholeItem(buffer, e.saved.formatItem(item, statusCompleted))
	}
	return buffer
}

func (e *responseEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	for _, fragment := range e.splitter.SplitEvent(entry) {
		buffer = e.appendFragment(buffer, fragment)
	}
	if entry.Kind == wire.EntryToken {
		e.outputTokens++
		return buffer
	}
	if len(e.parts) == 0 {
		buffer = e.appendFragment(buffer, completion.Fragment{Kind: completion.KindText, StartsPart: true})
	}
	finished := e.saved.formatFinished(completion.Output{Summary: e.splitter.Summary, Parts: e.parts})
	status := statusCompleted
	if finished.Status != statusCompleted {
		status = statusIncomplete
	}
	if e.saved.metadata.IsCompaction {
		buffer = e.appendWholeItem(buffer, finished.Output[len(finished.Output)-1])
	} else if !e.saved.metadata.IsPrewarm {
		buffer = e.appendItemEnd(buffer, status)
	}
	return e.appendValueEvent(buffer, "response."+status, `"response":`, finished)
}

func (e *responseEncoder) appendFragment(buffer []byte, fragment completion.Fragment) []byte {
	e.countFragment(&fragment)
	if e.saved.metadata.IsCompaction || e.saved.metadata.IsPrewarm {
		e.parts = completion.AppendFragment(e.parts, fragment)
		return buffer // It has one item, which is sent whole, or none.
	}
	if fragment.StartsPart && len(e.parts) > 0 {
		buffer = e.appendItemEnd(buffer, statusCompleted)
	}
	e.parts = completion.AppendFragment(e.parts, fragment)
	if fragment.StartsPart {
		buffer = e.appendItemStart(buffer)
	}
	if e.events == &customCallEvents {
		fragment.Text = e.customInput.DecodeFragment(fragment.Text)
	}
	if len(fragment.Text) == 0 || e.events.delta == "" || !e.countEvent() {
		return buffer
	}
	buffer = append(e.appendEventHead(buffer, e.events.delta), e.itemFields...)
	if e.events == &messageEvents {
		buffer = append(e.logprobs.appendArray(append(buffer, `"logprobs":`...), fragment.Logprobs, (*logprobEncoder).appendObject), ',')
	}
	return append(api.AppendJSONString(append(buffer, `"delta":`...), fragment.Text), "}\n\n"...)
}

// appendItemStart appends the events that add the last of e.parts, without its text.
func (e *responseEncoder) appendItemStart(buffer []byte) []byte {
	index := len(e.parts) - 1
	item := e.saved.newOutputItem(index, e.parts[index])
	item.Texts = nil
	switch {
	case item.Kind == completion.KindText:
		e.events = &messageEvents
	case item.Kind == completion.KindToolCall && e.saved.metadata.BuiltInTypes[item.Name] != "":
		e.events = &builtInCallEvents
		return buffer
	case item.Kind == completion.KindToolCall:
		e.events = eventsByToolType[e.saved.metadata.ToolTypes[item.Name]]
		e.customInput = completion.CustomInputDecoder{}
	case e.saved.metadata.HasSummary:
		e.events = &summaryEvents
	default:
		e.events = &reasoningEvents
	}
	e.itemFields = fmt.Sprintf(`"item_id":"%s","output_index":%d,%s`, item.ID, e.outputIndex, e.events.partFields)
	buffer = e.appendValueEvent(buffer, "response.output_item.added", e.formatItemKey(), e.saved.formatItem(item, statusInProgress))
	if e.events.partEvent != "" {
		buffer = e.appendValueEvent(buffer, e.events.partEvent+".added", e.itemFields+`"part":`, newContentPart(e.events.partType, ""))
	}
	return buffer
}

// appendItemEnd appends the events that end the last of e.parts with status.
func (e *responseEncoder) appendItemEnd(buffer []byte, status string) []byte {
	index := len(e.parts) - 1
	item := e.saved.newOutputItem(index, e.parts[index])
	formatted := e.saved.formatItem(item, status)
	formatted.setLogprobs(&e.parts[index])
	fields, text := e.itemFields, item.Texts[0]
	switch e.events {
	case &builtInCallEvents:
		return e.appendWholeItem(buffer, formatted)
	case &callEvents:
		fields += fmt.Sprintf(`"name":%s,`, jsonbody.Append(nil, formatted.Name))
	case &customCallEvents:
		text = *formatted.Input
	}
	if e.events.done != "" && e.countEvent() {
		buffer = append(e.appendEventHead(buffer, e.events.done), fields...)
		if e.events == &messageEvents {
			buffer = append(e.appendValue(append(buffer, `"logprobs":`...), newLogprobObjects(e.parts[index].Logprobs)), ',')
		}
		buffer = append(e.appendValue(append(buffer, e.events.doneKey...), text), "}\n\n"...)
	}
	if e.events.partEvent != "" {
		part := newContentPart(e.events.partType, item.Texts[0])
		if e.events == &messageEvents {
			part = formatted.Content[0]
		}
		buffer = e.appendValueEvent(buffer, e.events.partEvent+".done", e.itemFields+`"part":`, part)
	}
	return e.appendItemDone(buffer, formatted)
}

func (e *responseEncoder) appendWholeItem(buffer []byte, item responseItem) []byte {
	return e.appendItemDone(e.appendValueEvent(buffer, "response.output_item.added", e.formatItemKey(), item), item)
}

func (e *responseEncoder) appendItemDone(buffer []byte, item responseItem) []byte {
	buffer = e.appendValueEvent(buffer, "response.output_item.done", e.formatItemKey(), item)
	e.outputIndex++
	return buffer
}

func (e *responseEncoder) formatItemKey() string {
	return fmt.Sprintf(`"output_index":%d,"item":`, e.outputIndex)
}

// AppendKeepAlive repeats the last sequence number, because no replay has this event.
func (e *responseEncoder) AppendKeepAlive(buffer []byte) []byte {
	const format = "event: keepalive\ndata: " + `{"type":"keepalive","sequence_number":%d}` + "\n\n"
	return fmt.Appendf(buffer, format, max(e.sequenceNumber, e.startingAfter))
}

// AppendError appends an error event, on which the SDKs raise, and then
// response.failed, which Codex reads. If the client can resume instead, the error
// event repeats the last sequence number: resuming after a number of its own would
// skip an event.
func (e *responseEncoder) AppendError(buffer []byte, err *api.Error) []byte {
	e.sequenceNumber = max(e.sequenceNumber, e.startingAfter)
	// A lost session is retryable only as a new request, so the code decides whether the client can resume.
	if api.NewError(err.Code, "").Retryable && e.saved.metadata.Options.Store {
		return appendErrorEvent(buffer, err, e.sequenceNumber)
	}
	e.sequenceNumber++
	buffer = appendErrorEvent(buffer, err, e.sequenceNumber)

	output := completion.Output{Summary: e.splitter.Summary, Parts: e.parts}
	output.Done = wire.Done{InputTokens: e.inputTokens, OutputTokens: e.outputTokens}
	return e.appendValueEvent(buffer, "response.failed", `"response":`, e.saved.formatFailed(output, err))
}

// appendErrorEvent appends err twice: the Vercel AI SDK requires the flat fields, and
// the official Go SDK detects only the nested object.
func appendErrorEvent(buffer []byte, err *api.Error, sequenceNumber int64) []byte {
	event := struct {
		errorObject
		SequenceNumber int64       `json:"sequence_number"`
		Error          errorObject `json:"error"`
	}{newErrorObject(err), sequenceNumber, newErrorObject(err)}
	event.Type = "error"
	return append(jsonbody.Append(append(buffer, "event: error\ndata: "...), event), "\n\n"...)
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
	return append(e.appendValue(append(e.appendEventHead(buffer, eventType), fields...), content), "}\n\n"...)
}
