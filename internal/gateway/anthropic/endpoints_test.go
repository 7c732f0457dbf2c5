package anthropic_test

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
)

const agentFields = `"model":"fake-agent","seed":1,"max_tokens":500,"thinking":{"type":"enabled","budget_tokens":100},
	"tools":[{"name":"depth","input_schema":{"type":"object","properties":{"river":{"type":"string"}},"required":["river"]}}]`

type block struct {
	Type, Text, Thinking, Signature, ID, Name string
	Input                                     map[string]string
	Caller                                    struct{ Type string }
}

type message struct {
	Content      []block
	StopReason   string `json:"stop_reason"`
	StopSequence string `json:"stop_sequence"`
	Usage        map[string]int
}

type event struct {
	Type  string
	Index int
	Block block `json:"content_block"`
	Delta struct {
		block
		message
		PartialJSON string `json:"partial_json"`
	}
	Usage map[string]int
	Error struct{ Type, Message string }
}

func sendMessage(t *testing.T, url, path, fields string) *http.Response {
	body := `{"model":"fake","max_tokens":20,"messages":[{"role":"user","content":"Work in parallel."}],` + fields + "}"
	return gatewaytest.SendRequest(t, url, "POST /v1/messages"+path, body, nil)
}

func readBody(t *testing.T, response *http.Response, expectedStatus int) string {
	t.Helper()
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("status is %d, expected %d; error %v, body %s", response.StatusCode, expectedStatus, err, body)
	}
	return string(body)
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%q: %v", text, err)
	}
	return value
}

func readEvents(t *testing.T, response *http.Response) (events []event) {
	for text := range strings.SplitSeq(strings.TrimSpace(readBody(t, response, 200)), "\n\n") {
		name, data, _ := strings.Cut(text, "\ndata: ")
		events = append(events, decodeJSON[event](t, data))
		expectEqual(t, "event name", name, "event: "+events[len(events)-1].Type)
	}
	return events
}

// accumulateEvents returns the message of a stream, and its event types without repetitions.
func accumulateEvents(t *testing.T, events []event) (result message, types string) {
	var typeList []string
	var arguments string
	for _, event := range events {
		typeList = append(typeList, strings.TrimPrefix(event.Type, "content_block_"))
		switch event.Type {
		case "content_block_start":
			result.Content = append(result.Content, event.Block)
			arguments = ""
		case "content_block_delta":
			open := &result.Content[event.Index]
			open.Text += event.Delta.Text
			open.Thinking += event.Delta.Thinking
			open.Signature += event.Delta.Signature
			arguments += event.Delta.PartialJSON
		case "content_block_stop":
			result.Content[event.Index].Input = decodeJSON[map[string]string](t, cmp.Or(arguments, "null"))
		case "message_delta":
			result.StopReason, result.StopSequence = event.Delta.StopReason, event.Delta.StopSequence
			result.Usage = event.Usage
		}
	}
	return result, strings.Join(slices.Compact(typeList), " ")
}

// createInBothForms returns a message, after comparing it with its stream.
func createInBothForms(t *testing.T, url, fields string) message {
	whole := decodeJSON[message](t, readBody(t, sendMessage(t, url, "", fields), 200))
	streamed, types := accumulateEvents(t, readEvents(t, sendMessage(t, url, "?beta=true", fields+`,"stream":true`)))
	expectEqual(t, "events", types, "message_start "+strings.Repeat("start delta stop ", len(whole.Content))+"message_delta message_stop")
	for _, usage := range []map[string]int{whole.Usage, streamed.Usage} {
		usage["input_tokens"] += usage["cache_read_input_tokens"]
		delete(usage, "cache_read_input_tokens")
	}
	expectEqual(t, "streamed message", streamed, whole)
	return whole
}

func expectEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if difference := gocmp.Diff(expected, actual); difference != "" {
		t.Fatalf("%s: %s", name, difference)
	}
}

func TestMessages(t *testing.T) {
	url := gatewaytest.StartCluster(t, 2, 500).StartGateway(nil).URL

	t.Run("tool calls", func(t *testing.T) {
		result := createInBothForms(t, url, agentFields)
		expectEqual(t, "stop_reason", result.StopReason, "tool_use")
		expectEqual(t, "block count", len(result.Content), 3)
		expectEqual(t, "first block", result.Content[0].Type, "thinking")
		expectEqual(t, "argument count", len(result.Content[2].Input), 1)
		expectEqual(t, "caller", result.Content[2].Caller.Type, "direct")
		count := decodeJSON[map[string]int](t, readBody(t, sendMessage(t, url, "/count_tokens", agentFields), 200))
		expectEqual(t, "counted tokens", count["input_tokens"], result.Usage["input_tokens"])
	})
	t.Run("only a hosted tool can be counted", func(t *testing.T) {
		const tools = `"tools":[{"type":"web_search_20250305","name":"web_search"}]`
		readBody(t, sendMessage(t, url, "", tools), 400)
		readBody(t, sendMessage(t, url, "/count_tokens", tools), 200)
	})
	t.Run("stop reasons", func(t *testing.T) {
		expectEqual(t, "stop_reason", createInBothForms(t, url, agentFields+`,"tool_choice":{"type":"none"}`).StopReason, "end_turn")
		whole := createInBothForms(t, url, `"stop_sequences":[]`)
		expectEqual(t, "stop_reason", whole.StopReason, "max_tokens")
		text := whole.Content[0].Text
		stopped := createInBothForms(t, url, `"stop_sequences":["none","`+text[12:22]+`"]`)
		expectEqual(t, "stopped message", []string{stopped.StopReason, stopped.StopSequence, stopped.Content[0].Text}, []string{"stop_sequence", text[12:22], text[:12]})
	})
	t.Run("max_tokens 0 only fills the cache", func(t *testing.T) {
		system := `"system":"` + strings.Repeat("Be brief. ", 100) + `"`
		result := decodeJSON[message](t, readBody(t, sendMessage(t, url, "", system+`,"max_tokens":0`), 200))
		expectEqual(t, "content", result.Content, []block{})
		expectEqual(t, "stop_reason", result.StopReason, "max_tokens")
		streamed, types := accumulateEvents(t, readEvents(t, sendMessage(t, url, "", system+`,"max_tokens":0,"stream":true`)))
		expectEqual(t, "events", types, "message_start message_delta message_stop")
		expectEqual(t, "the input is cached", streamed.Usage["cache_read_input_tokens"] > 0, true)
	})
	t.Run("errors", func(t *testing.T) {
		for _, path := range []string{"", "/count_tokens"} {
			refusal := decodeJSON[event](t, readBody(t, sendMessage(t, url, path, `"model":"other"`), 404))
			expectEqual(t, "error type", refusal.Error.Type, "not_found_error")
		}
		refusal := decodeJSON[event](t, readBody(t, sendMessage(t, url, "", `"max_tokens":2000000`), 400))
		expectEqual(t, refusal.Error.Message, strings.HasPrefix(refusal.Error.Message, "prompt is too long"), true)

		response := sendMessage(t, url, "", `"stream":true,"max_tokens":100000`)
		readBody(t, gatewaytest.SendRequest(t, url, "POST /v1/sessions/"+response.Header.Get(api.SessionIDHeader)+"/cancel", "", nil), 200)
		events := readEvents(t, response)
		expectEqual(t, "last event's error", events[len(events)-1].Error.Type, "api_error")
	})
}

func TestMaxTokensMayExceedTheContext(t *testing.T) {
	const contextTokens, fields = 32, `"model":"fake-agent","seed":1,"max_tokens":32000,"system":`
	url := gatewaytest.StartCluster(t, 2, 0, func(config *nodeconfig.Config) { config.MaxContextTokens = contextTokens }).StartGateway(nil).URL
	result := createInBothForms(t, url, fields+strconv.Quote(strings.Repeat("word", 16)))
	expectEqual(t, "stop_reason", result.StopReason, "model_context_window_exceeded")
	expectEqual(t, "context", result.Usage["input_tokens"]+result.Usage["output_tokens"], contextTokens)
	refusal := decodeJSON[event](t, readBody(t, sendMessage(t, url, "", fields+strconv.Quote(strings.Repeat("word", contextTokens))), 400))
	expectEqual(t, refusal.Error.Message, strings.HasPrefix(refusal.Error.Message, "prompt is too long"), true)
}
