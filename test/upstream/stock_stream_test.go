package upstream

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

// output is a whole turn.
type output struct {
	Reasoning, Text string
	// Calls alternates names and arguments.
	Calls []string
}

func (o *output) addChunk(chunk upstream.Chunk) {
	o.Text += string(chunk.Text)
	for _, delta := range chunk.Deltas {
		switch {
		case delta.Kind == engine.DeltaReasoning:
			o.Reasoning += string(delta.Text)
		case delta.Kind == engine.DeltaToolName:
			o.Calls = append(o.Calls, string(delta.Text), "")
		case len(o.Calls) == 0:
			o.Calls = append(o.Calls, "arguments without a name", string(delta.Text))
		default:
			o.Calls[len(o.Calls)-1] += string(delta.Text)
		}
	}
}

type tokenCounts struct {
	PromptTokens     int `json:"prompt_tokens"`
	CompletionTokens int `json:"completion_tokens"`
}

// completion is a stream of a server or a gateway.
type completion struct {
	Output       output
	FinishReason string
	Usage        tokenCounts
}

// readCompletion reads a stream on one connection. It repeats a request that gets status 503 before its stream starts.
func readCompletion(ctx context.Context, client *upstream.Client, body object) (completion, error) {
	type event struct {
		chat.Event
		Usage *tokenCounts `json:"usage"`
	}
	path := "/v1/chat/completions"
	if body["prompt"] != nil {
		path = "/v1/completions"
	}
	body = maps.Clone(body)
	body["stream"], body["stream_options"] = true, object{"include_usage": true}
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(100 * time.Millisecond) {
		var result completion
		hasEvent := false
		err := upstream.PostStream(ctx, client, path, body, func(event *event) error {
			chunk, isLast, err := event.ConvertChoice()
			if result.Output.addChunk(chunk); isLast {
				result.FinishReason = event.Choices[0].FinishReason
			}
			if hasEvent = true; event.Usage != nil {
				result.Usage = *event.Usage
			}
			return err
		})
		if status, _ := errors.AsType[*upstream.StatusError](err); hasEvent || status == nil || status.Status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return result, err
		}
	}
}
