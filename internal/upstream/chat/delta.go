package chat

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
)

// Choice has the fields of the only choice in an event of any of the servers' streams.
type Choice struct {
	Tokens []uint32 `json:"token_ids"`
	// Text is the output of a text completion, and Delta that of a chat completion.
	Text         string `json:"text"`
	Delta        Delta  `json:"delta"`
	FinishReason string `json:"finish_reason"`
	// Logprobs has a format that depends on the server.
	Logprobs jsontext.Value `json:"logprobs"`
}

// Delta is a part of a chat completion's message, or the whole.
type Delta struct {
	Content          string `json:"content"`
	Reasoning        string `json:"reasoning"`
	ReasoningContent string `json:"reasoning_content"`
	ToolCalls        []struct {
		Function struct {
			Name      string `json:"name"`
			Arguments string `json:"arguments"`
		} `json:"function"`
	} `json:"tool_calls"`
}

// ConvertToChunk returns the output of d.
func (d *Delta) ConvertToChunk() upstream.Chunk {
	chunk := upstream.Chunk{Text: []byte(d.Content)}
	AddDelta(&chunk, engine.DeltaReasoning, cmp.Or(d.Reasoning, d.ReasoningContent))
	for _, call := range d.ToolCalls {
		AddDelta(&chunk, engine.DeltaToolName, call.Function.Name)
		AddDelta(&chunk, engine.DeltaToolArguments, call.Function.Arguments)
	}
	return chunk
}

// Event is an event of a stream.
type Event struct {
	Choices []Choice `json:"choices"`
}

// ConvertChoice returns the tokens and output of the event's choice, if any, and reports whether the stream ends with it.
// Its Finish is never FinishToolCalls. It fails if the server has aborted the request.
func (e *Event) ConvertChoice() (chunk upstream.Chunk, isLast bool, err error) {
	if len(e.Choices) == 0 {
		return chunk, false, nil
	}
	choice := &e.Choices[0]
	chunk = choice.Delta.ConvertToChunk()
	switch choice.FinishReason {
	case "", "length":
	case "stop", "tool_calls":
		chunk.Finish = engine.FinishStop
	default:
		return upstream.Chunk{}, false, fmt.Errorf("the server ended the stream with finish_reason %q", choice.FinishReason)
	}
	chunk.Tokens, chunk.Text = choice.Tokens, append(chunk.Text, choice.Text...)
	return chunk, choice.FinishReason != "", nil
}

// AddDelta appends text to the deltas of chunk, unless it is empty.
func AddDelta(chunk *upstream.Chunk, kind engine.DeltaKind, text string) {
	if text != "" {
		chunk.Deltas = append(chunk.Deltas, engine.Delta{Kind: kind, Text: []byte(text)})
	}
}

// HasToolCall reports whether chunk has a part of a tool call.
func HasToolCall(chunk upstream.Chunk) bool {
	return slices.ContainsFunc(chunk.Deltas, func(delta engine.Delta) bool { return delta.Kind != engine.DeltaReasoning })
}

// CutAfterFirstCall returns the deltas that precede the second tool call.
func CutAfterFirstCall(deltas []engine.Delta) []engine.Delta {
	isName := func(delta engine.Delta) bool { return delta.Kind == engine.DeltaToolName }
	start := slices.IndexFunc(deltas, isName) + 1
	if distance := slices.IndexFunc(deltas[start:], isName); distance >= 0 {
		return deltas[:start+distance]
	}
	return deltas
}
