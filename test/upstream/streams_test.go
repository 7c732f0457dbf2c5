package upstream

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

type object = map[string]any

// streamEvent has the fields of an event of Chat Completions, Responses or Messages.
type streamEvent struct {
	Type    string
	Error   any
	Choices []struct {
		Delta struct {
			Content   string
			ToolCalls []struct{ Function struct{ Arguments string } } `json:"tool_calls"`
		}
		FinishReason string `json:"finish_reason"`
	}
	Delta    json.RawMessage
	Usage    usage
	Response struct {
		Status string
		Usage  usage
	}
}

type usage struct {
	CompletionTokens int `json:"completion_tokens"`
	OutputTokens     int `json:"output_tokens"`
	PromptTokens     int `json:"prompt_tokens"`
	Details          struct {
		CachedTokens int `json:"cached_tokens"`
	} `json:"prompt_tokens_details"`
}

// answer is what a client has read of one stream.
type answer struct {
	header http.Header
	// output is the text and the arguments of the tool calls.
	output, finish string
	usage          usage
	// arrivalTimes has an element for each event with output.
	arrivalTimes []time.Time
}

func (a *answer) getSessionID() string { return a.header.Get("Tandem-Session-Id") }

func (a *answer) countOutputTokens() int { return a.usage.CompletionTokens + a.usage.OutputTokens }

func (a *answer) getLongestGap() (gap time.Duration) {
	for index := 1; index < len(a.arrivalTimes); index++ {
		gap = max(gap, a.arrivalTimes[index].Sub(a.arrivalTimes[index-1]))
	}
	return gap
}

func (a *answer) addEvent(data string) error {
	var event streamEvent
	if err := json.Unmarshal([]byte(data), &event); err != nil || event.Error != nil || event.Type == "error" || event.Response.Status == "failed" {
		return fmt.Errorf("got the event %.500s after %d bytes of output", data, len(a.output))
	}
	var output string
	var delta struct {
		Text        string
		PartialJSON string `json:"partial_json"`
		StopReason  string `json:"stop_reason"`
	}
	_ = json.Unmarshal(event.Delta, &output) // It is a string in Responses, and an object in Messages.
	_ = json.Unmarshal(event.Delta, &delta)
	output += delta.Text + delta.PartialJSON
	a.finish = cmp.Or(delta.StopReason, event.Response.Status, a.finish)
	a.usage = cmp.Or(event.Usage, event.Response.Usage, a.usage)
	for _, choice := range event.Choices {
		output, a.finish = output+choice.Delta.Content, cmp.Or(choice.FinishReason, a.finish)
		for _, call := range choice.Delta.ToolCalls {
			output += call.Function.Arguments
		}
	}
	if output != "" {
		a.output, a.arrivalTimes = a.output+output, append(a.arrivalTimes, time.Now())
	}
	return nil
}

// readAnswer reads a stream on one connection. It repeats a request that is refused with status 503. onEvent may be nil.
func readAnswer(ctx context.Context, url string, body object, onEvent func(*answer)) (*answer, error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	body["stream"] = true
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Close = true // llama-server closes a connection after a stream without announcing it.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusServiceUnavailable {
		time.Sleep(100 * time.Millisecond)
		return readAnswer(ctx, url, body, onEvent)
	}
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("status %d: %s", response.StatusCode, message)
	}
	result := &answer{header: response.Header}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, 1<<24)
	for lines.Scan() {
		if data, isData := strings.CutPrefix(lines.Text(), "data: "); isData && data != "[DONE]" {
			if err := result.addEvent(data); err != nil {
				return nil, err
			}
			if onEvent != nil {
				onEvent(result)
			}
		}
	}
	return result, lines.Err()
}
