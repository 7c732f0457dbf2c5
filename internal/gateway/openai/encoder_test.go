package openai

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func newToken(text string) *wire.Entry { return &wire.Entry{Kind: wire.EntryToken, Text: []byte(text)} }

func newDone(reason wire.FinishReason) *wire.Entry {
	return &wire.Entry{Kind: wire.EntryDone, Done: wire.Done{Reason: reason, InputTokens: 2, OutputTokens: 3, ContextTokens: 5}}
}

func encodeTurn(encoder api.Encoder, reason wire.FinishReason, texts ...string) string {
	buffer := encoder.AppendBegin(nil)
	for _, text := range texts {
		buffer = encoder.AppendEvent(buffer, 0, newToken(text))
	}
	return string(encoder.AppendEvent(buffer, 0, newDone(reason)))
}

// FuzzStopFilter compares the filter with a search of the whole text. "|"
// separates the tokens and the stop strings.
func FuzzStopFilter(f *testing.F) {
	f.Add("a|a|a|b|c", "aab")
	f.Add("x|ab|cd", "bc|abcd")
	f.Add("x|ab|c|d", "bc|abcd")
	f.Add(" 漢|字||E|N", "字x|END")
	f.Fuzz(func(t *testing.T, tokens, stopList string) {
		stop := strings.FieldsFunc(stopList, func(character rune) bool { return character == '|' })
		filter := newStopFilter(stop)
		var expected, actual string
		for token := range strings.SplitSeq(tokens, "|") {
			expected, actual = expected+token, actual+string(filter.releaseText(newToken(token)))
			if utf8.ValidString(tokens) && utf8.ValidString(stopList) && !utf8.ValidString(actual) {
				t.Fatalf("released text %q ends inside a character", actual)
			}
			end := len(expected)
			for _, text := range stop {
				if index := strings.Index(expected, text); index >= 0 {
					end = min(end, index)
				}
			}
			if end < len(expected) {
				expected = expected[:end]
				break
			}
			withheld := expected[len(actual):]
			if withheld != "" && !slices.ContainsFunc(stop, func(text string) bool { return strings.HasPrefix(text, withheld) }) {
				t.Fatalf("withheld text %q begins no stop string", withheld)
			}
		}
		if actual += string(filter.releaseText(newDone(wire.FinishStop))); actual != expected {
			t.Fatalf("text is %q, expected %q", actual, expected)
		}
	})
}

// TestRequiredResponseFields expects the fields that the official Go SDK's
// responses.Response declares as required.
func TestRequiredResponseFields(t *testing.T) {
	var fields map[string]any
	if err := json.Unmarshal(appendJSON(nil, newRunningResponse(turnID{}, &savedFields{})), &fields); err != nil {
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
	encoder := newChatEncoder(chatIdentity{ID: "c", Created: 7, Model: "m"}, turnOptions{stop: []string{"END"}, includeUsage: true})
	expected := strings.ReplaceAll(`data: {@,"choices":[{"index":0,"delta":{"role":"assistant","content":""},"finish_reason":null}]}

data: {@,"choices":[{"index":0,"delta":{"content":"\n\ndata: [DONE]\n\n"},"finish_reason":null}]}

data: {@,"choices":[{"index":0,"delta":{"content":"EN"},"finish_reason":null}]}

data: {@,"choices":[{"index":0,"delta":{},"finish_reason":"length"}]}

data: {@,"choices":[],"usage":{"prompt_tokens":2,"completion_tokens":3,"total_tokens":5}}

data: [DONE]

`, "@", `"id":"c","object":"chat.completion.chunk","created":7,"model":"m"`)
	if actual := encodeTurn(encoder, wire.FinishLength, "\n\ndata: [DONE]\n\n", "", "EN"); actual != expected {
		t.Errorf("stream is\n%s\nexpected\n%s", actual, expected)
	}
}

func TestResponseReplayIsASuffix(t *testing.T) {
	encodeAfter := func(startingAfter int) string {
		encoder := newResponseEncoder(turnID{sessionID: "A"}, &savedFields{Stop: []string{"END"}}, int64(startingAfter))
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

func TestErrorEventTakesNoSequenceNumber(t *testing.T) {
	for startingAfter, expected := range map[int64]int{fromFirstEvent: 3, 50: 50} {
		encoder := newResponseEncoder(turnID{}, &savedFields{}, startingAfter)
		encoder.AppendBegin(nil)
		event := string(encoder.AppendError(nil, api.NewError(api.CodeGatewayDraining, "")))
		if !strings.Contains(event, fmt.Sprintf(`"sequence_number":%d,`, expected)) {
			t.Errorf("event is %q, expected sequence number %d", event, expected)
		}
	}
}

func newEncoders() map[string]api.Encoder {
	stop, turn := []string{"\nObservation:", "</answer>", " mikx", "END"}, turnID{sessionID: strings.Repeat("A", 26)}
	identity := chatIdentity{ID: "chatcmpl-" + turn.sessionID, Model: "fake"}
	return map[string]api.Encoder{
		"chat":               newChatEncoder(identity, turnOptions{}),
		"chat with stop":     newChatEncoder(identity, turnOptions{stop: stop}),
		"response":           newResponseEncoder(turn, &savedFields{}, fromFirstEvent),
		"response with stop": newResponseEncoder(turn, &savedFields{Stop: stop}, fromFirstEvent),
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
