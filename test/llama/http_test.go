package llama

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/client"
)

type object = map[string]any

// chunk has the fields of an event of the session API, Chat Completions or llama-server.
type chunk struct {
	Token   *uint32
	Text    string
	Deltas  []client.Delta
	Choices []struct {
		Delta        json.RawMessage
		FinishReason string `json:"finish_reason"`
	}
	Usage *usage
	Error json.RawMessage
}

type usage struct {
	PromptTokens     int `json:"prompt_tokens"`
	CompletionTokens int `json:"completion_tokens"`
	Details          struct {
		CachedTokens int `json:"cached_tokens"`
	} `json:"prompt_tokens_details"`
}

// answer is a whole event stream.
type answer struct {
	// record has all its data but the IDs, times, usage and keep-alives of Chat Completions.
	record          []string
	text, arguments string
	tokens          []uint32
	lastEventID     json.Number
	sessionID       string
	usage           usage
	// arrivalTimes has an element for each element of record.
	arrivalTimes []time.Time
}

func (a *answer) listGaps() []time.Duration {
	var gaps []time.Duration
	for index := 1; index < len(a.arrivalTimes); index++ {
		gaps = append(gaps, a.arrivalTimes[index].Sub(a.arrivalTimes[index-1]))
	}
	return gaps
}

// postJSON repeats a request for as long as it is refused with status 503.
func postJSON(ctx context.Context, url string, body object) (*http.Response, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(100 * time.Millisecond) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
		if err != nil {
			return nil, err
		}
		// llama-server closes a connection after a stream without announcing it.
		request.Close = true
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		if err != nil || response.StatusCode == http.StatusOK {
			return response, err
		}
		message, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return nil, fmt.Errorf("status %d: %s", response.StatusCode, message)
		}
	}
}

// readAnswer reads a stream on one connection. onEvent may be nil.
func readAnswer(ctx context.Context, url string, body object, onEvent func(*answer)) (*answer, error) {
	body["stream"] = true
	response, err := postJSON(ctx, url, body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	result := &answer{sessionID: response.Header.Get("Tandem-Session-Id")}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		field, value, _ := strings.Cut(lines.Text(), ": ")
		if field == "id" {
			result.lastEventID = json.Number(value)
		}
		if field != "data" || value == "[DONE]" {
			continue
		}
		if err := result.addData(value); err != nil {
			return nil, err
		}
		if onEvent != nil {
			onEvent(result)
		}
	}
	return result, lines.Err()
}

func (a *answer) addData(data string) error {
	var event chunk
	if err := json.Unmarshal([]byte(data), &event); err != nil || event.Error != nil {
		return fmt.Errorf("session %s sent %s after %d events", a.sessionID, data, len(a.record))
	}
	if event.Usage != nil {
		a.usage = *event.Usage
		return nil
	}
	if event.Token != nil {
		a.tokens = append(a.tokens, *event.Token)
	}
	a.text += event.Text
	for _, delta := range event.Deltas {
		if delta.Type == "tool_arguments" {
			a.arguments += delta.Text
		}
	}
	if len(event.Choices) > 0 && event.Choices[0].Delta != nil {
		choice := event.Choices[0]
		var delta struct {
			Content   string
			ToolCalls json.RawMessage `json:"tool_calls"`
		}
		if err := json.Unmarshal(choice.Delta, &delta); err != nil {
			return err
		}
		if delta.Content == "" && delta.ToolCalls == nil && choice.FinishReason == "" {
			// This is the opening chunk, or a keep-alive after 5 s of silence.
			return nil
		}
		a.text += delta.Content
		data = string(choice.Delta) + choice.FinishReason
	}
	a.record = append(a.record, data)
	a.arrivalTimes = append(a.arrivalTimes, time.Now())
	return nil
}

// continueChat sends messages and a new question, and returns the longer history.
func continueChat(ctx context.Context, baseURL string, body object, messages []object, question string) ([]object, *answer, error) {
	messages = append(messages, object{"role": "user", "content": question})
	body["messages"] = messages
	body["stream_options"] = object{"include_usage": true}
	result, err := readAnswer(ctx, baseURL+"/v1/chat/completions", body, nil)
	if err != nil {
		return nil, nil, err
	}
	return append(messages, object{"role": "assistant", "content": result.text}), result, nil
}
