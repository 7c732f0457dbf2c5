package acceptance

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func renderUserMessage(text string) string {
	return "\n<|user|>\n" + strings.ReplaceAll(text, "<|", "<||") + "\n<|assistant|>\n"
}

func runChatCompletion(w *worker) {
	c, s, input := w.cluster, w.newSession(), "<|user|>"+w.generateInput(100)
	r := c.retryRequest(request{method: "POST", path: "/v1/chat/completions", apiKey: w.apiKey, gateway: c.Gateways[0], body: encodeJSON(object{
		"model": "fake", "seed": s.seed, "max_tokens": 40, "stream": true, "messages": []object{{"role": "user", "content": input}},
	})})
	c.expectResponse(r, 200, "")
	chunks, isComplete := strings.CutSuffix(r.body, "\n\ndata: [DONE]\n\n")
	if !isComplete || !outputPattern.MatchString(chunks) {
		c.t.Errorf("chat completion lacks output or [DONE]: %s", encodeJSON(r.exchange))
		return
	}
	type chunk struct {
		Choices []struct{ Delta struct{ Content string } }
	}
	var text strings.Builder
	for event := range strings.SplitSeq(chunks, "\n\n") {
		for _, choice := range decodeJSON[chunk](c, strings.TrimPrefix(event, "data: ")).Choices {
			text.WriteString(choice.Delta.Content)
		}
	}
	expectEqual(c.t, "chat completion text", text.String(), s.verifier.generateText(renderUserMessage(input), 40))
}

// runResponseChain verifies chained responses and their replay on any gateway.
// Like runChatCompletion it posts to gateway 0, which no scenario interrupts,
// because a create without an ID cannot be repeated without leaving a session.
func runResponseChain(w *worker) {
	type responseEvent struct {
		Type, Delta    string
		SequenceNumber int `json:"sequence_number"`
		Response       struct{ ID string }
	}
	c, s := w.cluster, w.newSession()
	var responseID any
	var responseIDs []string
	for range 3 {
		input := "x" + w.generateInput(100)
		r := c.retryRequest(request{method: "POST", path: "/v1/responses", apiKey: w.apiKey, gateway: c.Gateways[0], body: encodeJSON(object{
			"model": "fake", "seed": s.seed, "max_output_tokens": 20, "stream": true, "input": input, "previous_response_id": responseID,
		})})
		if c.expectResponse(r, 200, ""); r.EventCount < 2 {
			return
		}
		events := strings.SplitAfter(r.body, "\n\n")[:r.EventCount]
		events = slices.DeleteFunc(events, func(event string) bool { return strings.HasPrefix(event, "event: keepalive\n") })
		var text strings.Builder
		var parsed responseEvent
		for index, event := range events {
			_, data, _ := strings.Cut(event, "data: ")
			parsed = decodeJSON[responseEvent](c, data)
			expectEqual(c.t, "sequence_number", parsed.SequenceNumber, index)
			text.WriteString(parsed.Delta)
		}
		responseID = parsed.Response.ID
		responseIDs = append(responseIDs, parsed.Response.ID)
		expectEqual(c.t, "last event type", parsed.Type, "response.incomplete")
		expectEqual(c.t, "response text", text.String(), s.verifier.generateText(renderUserMessage(input), 20))
		after := w.random.IntN(len(events) - 1)
		replay := c.retryRequest(request{method: "GET", path: fmt.Sprintf("/v1/responses/%s?stream=true&starting_after=%d", responseID, after), apiKey: w.apiKey})
		if expected := strings.Join(events[after+1:], ""); replay.body != expected {
			c.t.Errorf("%s is\n%s\nexpected\n%s", replay.Request, replay.body, expected)
		}
	}
	for _, id := range responseIDs {
		c.expectResponse(c.retryRequest(request{method: "DELETE", path: "/v1/responses/" + id, apiKey: w.apiKey, gateway: c.Gateways[0]}), 200, "")
	}
}

type storedResponse struct {
	ID, Status string
	Output     []struct{ Content []struct{ Text string } }
}

func (r storedResponse) getText() (text string) {
	for _, item := range r.Output {
		for _, part := range item.Content {
			text += part.Text
		}
	}
	return text
}

// TestOpenAIOptions covers stop, tools, background, store and disconnects.
func TestOpenAIOptions(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--gateways 2 --cache-timeout 1s")
	buildRequest := func(options object) request {
		options["model"], options["input"], options["max_output_tokens"] = "fake", "Hello", 120
		return request{method: "POST", path: "/v1/responses", body: encodeJSON(options)}
	}
	getResponse := func(q request) storedResponse {
		r := c.sendRequest(q)
		c.expectResponse(r, 200, "")
		return decodeJSON[storedResponse](c, r.body)
	}
	generateText := func(prefix string) string {
		return newVerifier(0, defaultBlockSize).generateText(prefix+renderUserMessage("Hello"), 120)
	}
	text := generateText("")

	stop := text[52:59] // Spans two tokens.
	stopped := getResponse(buildRequest(object{"stop": []string{"absent", stop}, "store": false}))
	expectEqual(t, "status after a stop string", stopped.Status, "completed")
	textBeforeStop, _, _ := strings.Cut(text, stop)
	expectEqual(t, "text before a stop string", stopped.getText(), textBeforeStop)
	c.waitForEmptyNodes()

	const tools = `[{"type":"function","name":"f","description":"d","parameters":{"type":"object"},"strict":true}]`
	expectEqual(t, "text with tools", getResponse(buildRequest(object{"tools": json.RawMessage(tools)})).getText(), generateText("\n<|tools|>\n"+tools))
	expectEqual(t, "text with tool_choice none", getResponse(buildRequest(object{"tools": json.RawMessage(tools), "tool_choice": "none"})).getText(), text)

	for isBackground, expectedStatus := range map[bool]string{true: "incomplete", false: "cancelled"} {
		q, s := buildRequest(object{"stream": true, "background": isBackground}), c.newSession()
		var responseID string
		q.handleEvent = func(event string) bool {
			_, data, _ := strings.Cut(event, "data: ")
			responseID = decodeJSON[struct{ Response storedResponse }](c, data).Response.ID
			return false
		}
		s.id = c.sendRequest(q).header.Get("Tandem-Session-Id")
		c.waitForFullProtection()
		owners := c.findNodes(s.getStatus().Owner)
		c.sendSignal(syscall.SIGKILL, owners...)
		c.restartMembers(owners...)
		waitUntil(t, 10*time.Second, "the response ends", func() bool { return s.getStatus().State == "idle" })
		stored := getResponse(request{method: "GET", path: "/v1/responses/" + responseID})
		expectEqual(t, "status after a disconnect", stored.Status, expectedStatus)
		if !strings.HasPrefix(text, stored.getText()) || isBackground && stored.getText() != text {
			t.Errorf("text with background %v is %q, expected %q", isBackground, stored.getText(), text)
		}
	}
}
