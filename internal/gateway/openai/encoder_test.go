package openai

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func newToken(text string) *wire.Entry { return &wire.Entry{Kind: wire.EntryToken, Text: []byte(text)} }

func newDone(reason wire.FinishReason) *wire.Entry {
	return &wire.Entry{Kind: wire.EntryDone, Done: wire.Done{Reason: reason, InputTokens: 2, CachedTokens: 2, OutputTokens: 3, ContextTokens: 5}}
}

func newChatEncoder(stop ...string) *chatEncoder {
	chunkIdentity, plan := identity{ID: "c", Object: "chat.completion.chunk", Created: 7, Model: "m"}, &completion.Plan{Options: completion.Options{Stop: stop}}
	return &chatEncoder{chunkEncoder: choiceFormat{includeUsage: true}.newChunkEncoder(chunkIdentity, make([]*completion.Turn, 1), plan, nil)}
}

func newSaved(stop ...string) *savedResponse {
	return &savedResponse{
		turn:     completion.TurnID{SessionID: strings.Repeat("A", 26)},
		metadata: responseMetadata{Options: smallOptions{Store: true, Stop: stop}},
	}
}

func encodeTurn(encoder api.Encoder, reason wire.FinishReason, texts ...string) string {
	buffer := encoder.AppendBegin(nil)
	for _, text := range texts {
		buffer = encoder.AppendEvent(buffer, 0, newToken(text))
	}
	return string(encoder.AppendEvent(buffer, 0, newDone(reason)))
}

// TestRequiredResponseFields expects the fields that the official Go SDK's
// responses.Response declares as required.
func TestRequiredResponseFields(t *testing.T) {
	var fields map[string]any
	if err := json.Unmarshal(jsonbody.Append(nil, newSaved().formatRunning()), &fields); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"id", "access_programs", "created_at", "error", "incomplete_details", "instructions", "metadata",
		"model", "output", "parallel_tool_calls", "temperature", "tool_choice", "tools", "top_p",
	} {
		if _, isPresent := fields[name]; !isPresent {
			t.Errorf("the response lacks the required field %q", name)
		}
	}
}

func TestChatChunks(t *testing.T) {
	encoder := newChatEncoder("END")
	expected := strings.ReplaceAll(`data: {@,"choices":[{"index":0,"delta":{"role":"assistant","content":""},"finish_reason":null}]}

data: {@,"choices":[{"index":0,"delta":{"content":"\n\ndata: [DONE]\n\n"},"finish_reason":null}]}

data: {@,"choices":[{"index":0,"delta":{"content":"EN"},"finish_reason":null}]}

data: {@,"choices":[{"index":0,"delta":{},"finish_reason":"length"}]}

data: {@,"choices":[],"usage":{"prompt_tokens":2,"completion_tokens":3,"total_tokens":5,"prompt_tokens_details":{"cached_tokens":2,"cache_write_tokens":0},"completion_tokens_details":{"reasoning_tokens":0}}}

data: [DONE]

`, "@", `"id":"c","object":"chat.completion.chunk","created":7,"model":"m"`)
	if actual := encodeTurn(encoder, wire.FinishLength, "\n\ndata: [DONE]\n\n", "", "EN"); actual != expected {
		t.Errorf("stream is\n%s\nexpected\n%s", actual, expected)
	}
}

func TestResponseReplayIsASuffix(t *testing.T) {
	encodeAfter := func(startingAfter int) string {
		encoder := newResponseEncoder(newSaved("END"), 2, int64(startingAfter))
		return encodeTurn(encoder, wire.FinishStop, "\"a\n\n", "", "E", "N", "x E", "ND more")
	}
	events := strings.SplitAfter(encodeAfter(fromFirstEvent), "\n\n")
	var summary []string
	for index, event := range events[:len(events)-1] {
		var fields struct {
			Type, Delta, Text string
			SequenceNumber    int `json:"sequence_number"`
		}
		name, data, _ := strings.Cut(event, "\ndata: ")
		if err := json.Unmarshal([]byte(data), &fields); err != nil || fields.SequenceNumber != index || name != "event: "+fields.Type {
			t.Fatalf("event %d is %q: %v", index, event, err)
		}
		summary = append(summary, strings.TrimPrefix(fields.Type, "response.")+":"+fields.Delta+fields.Text)
		if actual, expected := encodeAfter(index), strings.Join(events[index+1:], ""); actual != expected {
			t.Errorf("replay after %d is %q, expected %q", index, actual, expected)
		}
	}
	expected := []string{
		"created:", "in_progress:", "output_item.added:", "content_part.added:", "output_text.delta:\"a\n\n", "output_text.delta:ENx ",
		"output_text.done:\"a\n\nENx ", "content_part.done:", "output_item.done:", "completed:",
	}
	if !slices.Equal(summary, expected) {
		t.Errorf("events are %q, expected %q", summary, expected)
	}
}

func TestResumableErrorTakesNoSequenceNumber(t *testing.T) {
	for startingAfter, expected := range map[int64]int{fromFirstEvent: 1, 50: 50} {
		encoder := newResponseEncoder(newSaved(), 2, startingAfter)
		encoder.AppendBegin(nil)
		event := string(encoder.AppendError(nil, api.NewError(api.CodeGatewayDraining, "")))
		if !strings.Contains(event, fmt.Sprintf(`"sequence_number":%d,`, expected)) {
			t.Errorf("event is %q, expected sequence number %d", event, expected)
		}
	}
}

func TestChatErrorIsAPlainDataLine(t *testing.T) {
	actual := string(newChatEncoder().AppendError(nil, api.NewError(wire.CodeSessionLost, "gone")))
	const expected = `data: {"error":{"message":"gone","type":"server_error","param":null,"code":"session_lost"}}` + "\n\n"
	if actual != expected {
		t.Errorf("event is %q, expected %q", actual, expected)
	}
}

func TestFailedResponseHasCauseAndUsage(t *testing.T) {
	encoder := newResponseEncoder(newSaved(), 2, fromFirstEvent)
	encoder.AppendEvent(encoder.AppendBegin(nil), 1, newToken("a"))
	errorEvent, failedEvent, _ := strings.Cut(string(encoder.AppendError(nil, api.NewError(wire.CodeSessionLost, ""))), "\n\n")
	if !strings.HasPrefix(errorEvent, "event: error\n") || !strings.Contains(errorEvent, `"sequence_number":5,`) {
		t.Errorf("first event is %q, expected an error with sequence number 5", errorEvent)
	}
	for _, expected := range []string{
		"event: response.failed\n", `"sequence_number":6,`, `"status":"failed"`, `"code":"session_lost"`,
		`"incomplete_details":null`, `"text":"a"`, `"input_tokens":2,"output_tokens":1,`,
	} {
		if !strings.Contains(failedEvent, expected) {
			t.Errorf("last event %q lacks %q", failedEvent, expected)
		}
	}
}

func TestItemsStreamOneAfterAnother(t *testing.T) {
	const callEvents = "output_item.added function_call_arguments.delta function_call_arguments.done output_item.done "
	for hasSummary, reasoningEvents := range map[bool]string{
		false: "content_part.added reasoning_text.delta reasoning_text.done content_part.done",
		true:  "reasoning_summary_part.added reasoning_summary_text.delta reasoning_summary_text.done reasoning_summary_part.done",
	} {
		saved := newSaved()
		saved.metadata.HasSummary = hasSummary
		saved.metadata.Namespaces = []string{"maps"}
		encoder := newResponseEncoder(saved, 2, fromFirstEvent)
		stream := encoder.AppendEvent(nil, 1, &wire.Entry{Kind: wire.EntryToken, Deltas: []engine.Delta{
			{Kind: engine.DeltaReasoning, Text: []byte("Hm")},
			{Kind: engine.DeltaToolName, Text: []byte("l\"s\n")}, {Kind: engine.DeltaToolArguments, Text: []byte("{}")},
			{Kind: engine.DeltaToolName, Text: []byte("maps.depth")}, {Kind: engine.DeltaToolArguments, Text: []byte("{}")},
		}})
		stream = encoder.AppendEvent(stream, 2, newDone(wire.FinishToolCalls))
		var types, doneItems []string
		for event := range strings.SplitSeq(strings.TrimSpace(string(stream)), "\n\n") {
			var fields struct {
				Type string
				Item json.RawMessage
			}
			_, data, _ := strings.Cut(event, "\ndata: ")
			if err := json.Unmarshal([]byte(data), &fields); err != nil {
				t.Fatalf("event %q: %v", event, err)
			}
			types = append(types, strings.TrimPrefix(fields.Type, "response."))
			if fields.Type == "response.output_item.done" {
				doneItems = append(doneItems, string(fields.Item))
			}
		}
		expected := "output_item.added " + reasoningEvents + " output_item.done " + callEvents + callEvents + "completed"
		if actual := strings.Join(types, " "); actual != expected {
			t.Fatalf("events are %q, expected %q", actual, expected)
		}
		if !strings.Contains(string(stream), `"output":[`+strings.Join(doneItems, ",")+"]") || !strings.Contains(doneItems[2], `"namespace":"maps","name":"depth"`) {
			t.Errorf("the final output differs from the items, or lacks the namespace: %s", stream)
		}
	}
}

func TestKeepAliveIsAWholeEvent(t *testing.T) {
	for name, encoder := range newEncoders() {
		event := string(encoder.(interface{ AppendKeepAlive([]byte) []byte }).AppendKeepAlive(nil))
		_, data, _ := strings.Cut(event, "data: ")
		if event[0] == ':' || !strings.HasSuffix(event, "\n\n") || !json.Valid([]byte(data)) {
			t.Errorf("%s: keep-alive is %q", name, event)
		}
	}
}

func newEncoders() map[string]api.Encoder {
	stop := []string{"\nObservation:", "</answer>", " mikx", "END"}
	return map[string]api.Encoder{
		"text":               &textEncoder{chunkEncoder: newChatEncoder().chunkEncoder},
		"chat":               newChatEncoder(),
		"chat with stop":     newChatEncoder(stop...),
		"response":           newResponseEncoder(newSaved(), 2, fromFirstEvent),
		"response with stop": newResponseEncoder(newSaved(stop...), 2, fromFirstEvent),
	}
}

func TestTokensDoNotAllocate(t *testing.T) {
	buffer, token := make([]byte, 0, 1024), newToken(" mika")
	for name, encoder := range newEncoders() {
		if allocationCount := testing.AllocsPerRun(1000, func() { encoder.AppendEvent(buffer, 0, token) }); allocationCount > 0 {
			t.Errorf("%s: %v allocations for each token, expected 0", name, allocationCount)
		}
	}
}

func BenchmarkAppendEvent(b *testing.B) {
	buffer, token := make([]byte, 0, 1024), newToken(" mika")
	for name, encoder := range newEncoders() {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				buffer = encoder.AppendEvent(buffer[:0], 0, token)
			}
			b.ReportMetric(float64(len(buffer)), "bytes/event")
		})
	}
}

func TestLostSessionFailsItsResponseEvenIfTheRequestIsRetryable(t *testing.T) {
	events := string(newResponseEncoder(newSaved(), 2, fromFirstEvent).AppendError(nil, api.NewError(wire.CodeSessionLost, "").MakeRetryable()))
	if !strings.Contains(events, "event: response.failed") {
		t.Errorf("events are %q, expected response.failed", events)
	}
}

func TestTextCompletionKeepsReasoningOfEngineWithoutRawOutput(t *testing.T) {
	reasoning := &wire.Entry{Kind: wire.EntryToken, Deltas: []engine.Delta{{Kind: engine.DeltaReasoning, Text: []byte("a")}}}
	output := completion.Output{Parts: []completion.Part{{Kind: completion.KindReasoning, Text: []byte("aa")}, {Kind: completion.KindText, Text: []byte("b")}}}
	turn := &completion.Turn{Call: &api.Call{Reply: &wire.Reply{}}}
	encoder, streamed := textFormat{}.NewEncoder(turn, &completion.Plan{}), ""
	for _, entry := range []*wire.Entry{reasoning, reasoning, newToken("b")} {
		var chunk struct{ Choices []struct{ Text string } }
		if err := json.Unmarshal(encoder.AppendEvent(nil, 0, entry)[len("data: "):], &chunk); err != nil {
			t.Fatal(err)
		}
		streamed += chunk.Choices[0].Text
	}
	whole := *textFormat{}.NewResult(turn, &completion.Plan{}, output).(completionResult).Choices[0].Text
	if streamed != "aab" || whole != "aab" {
		t.Errorf("the text is %q in a stream and %q otherwise, expected %q", streamed, whole, "aab")
	}
}

// TestLastEventsOfLongResponseLeaveTheSharedWriter bounds what the done event appends.
func TestLastEventsOfLongResponseLeaveTheSharedWriter(t *testing.T) {
	encoder, token := newResponseEncoder(newSaved(), 2, fromFirstEvent), newToken(" mika")
	token.Logprobs = wire.EncodeLogprobs(make([]engine.Logprob, 1+engine.MaxTopLogprobs))
	for range 1000 {
		encoder.AppendEvent(nil, 0, token)
	}
	output := encoder.AppendEvent(nil, 0, &wire.Entry{Kind: wire.EntryDone})
	if _, writeRemainder := encoder.SplitOutput(output); len(output) > 4096 || writeRemainder == nil {
		t.Errorf("the done event has appended %d bytes, expected at most 4096 and a remainder", len(output))
	}
}
