package sglang

import (
	"context"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

const (
	reasoningStart, reasoningEnd = "<think>", "</think>"
	// maxPromptSuffix is the number of tokens at the end of a prompt in which a template opens or closes reasoning.
	maxPromptSuffix = 3
)

// format has the markup that the server's parsers have confirmed. Output in another format is withheld until the turn ends.
type format struct {
	// hasReasoningTags reports that the reasoning is between reasoningStart and reasoningEnd, which are these tokens.
	hasReasoningTags     bool
	startToken, endToken uint32
	// callStart precedes the first tool call, or is empty.
	callStart string
}

func (d *driver) probeFormat(ctx context.Context, s *server) (result format, err error) {
	if s.ReasoningParser != "" {
		tokens, err := s.renderer.TokenizeText(ctx, reasoningStart+reasoningEnd, false)
		if err != nil {
			return result, err
		}
		reasoning, answer, err := d.separateReasoning(ctx, s, reasoningStart+"a"+reasoningEnd+"b")
		if err != nil {
			return result, err
		}
		if len(tokens) == 2 && reasoning == "a" && answer == "b" {
			result = format{hasReasoningTags: true, startToken: tokens[0], endToken: tokens[1]}
		}
	}
	if s.ToolParser != "" {
		result.callStart, err = d.probeCallStart(ctx, s)
	}
	return result, err
}

// probeCallStart takes the tag that the template writes between a message's text and its call.
func (d *driver) probeCallStart(ctx context.Context, s *server) (string, error) {
	const answer, callResult = "probe answer", "probe result"
	tools := []engine.Tool{{Name: "probe", Description: "A probe.", Parameters: []byte(`{"type":"object","properties":{"a":{"type":"string"}}}`)}}
	call := engine.ToolCall{ID: "probecall", Name: tools[0].Name, Arguments: `{"a": "b"}`}
	prompt, err := s.renderer.RenderProbe(ctx, tools, chat.PlaceholderMessage,
		engine.Message{Role: engine.RoleAssistant, Text: answer, ToolCalls: []engine.ToolCall{call}},
		engine.Message{Role: engine.RoleTool, ToolCallID: call.ID, Text: callResult})
	_, markup, _ := strings.Cut(prompt, answer)
	markup, _, _ = strings.Cut(strings.TrimSpace(markup), callResult)
	tag := chat.TagPattern.FindString(markup)
	if err != nil || tag == "" || !strings.HasPrefix(markup, tag) {
		return "", err
	}
	parsed, err := d.parseCalls(ctx, s, tools, markup)
	if err != nil || !chat.HasToolCall(parsed) || strings.Contains(string(parsed.Text), tag) {
		return "", err
	}
	return tag, nil
}

// findInitialPhase returns the phase in which the output after prompt starts.
func (f format) findInitialPhase(prompt []uint32) phase {
	if !f.hasReasoningTags {
		return phaseAnswer
	}
	for _, token := range slices.Backward(prompt[max(len(prompt)-maxPromptSuffix, 0):]) {
		switch token {
		case f.startToken:
			return phaseReasoning
		case f.endToken:
			return phaseAnswer
		}
	}
	return phaseUndecided
}

func (d *driver) separateReasoning(ctx context.Context, s *server, text string) (reasoning, answer string, err error) {
	var response struct {
		Reasoning string `json:"reasoning_text"`
		Answer    string `json:"text"`
	}
	err = d.client.PostJSON(ctx, "/separate_reasoning", chat.Object{"text": text, "reasoning_parser": s.ReasoningParser}, &response)
	return response.Reasoning, response.Answer, err
}

// parseCalls returns the calls in answer and its other text. The server omits a call that is cut off or names none of tools.
func (d *driver) parseCalls(ctx context.Context, s *server, tools []engine.Tool, answer string) (upstream.Chunk, error) {
	var response struct {
		Text  string `json:"normal_text"`
		Calls []struct {
			Name      string `json:"name"`
			Arguments string `json:"parameters"`
		} `json:"calls"`
	}
	err := d.client.PostJSON(ctx, "/parse_function_call", chat.Object{"text": answer, "tool_call_parser": s.ToolParser, "tools": chat.ConvertTools(tools)}, &response)
	chunk := upstream.Chunk{Text: []byte(response.Text)}
	for _, call := range response.Calls {
		chat.AddDelta(&chunk, engine.DeltaToolName, call.Name)
		chat.AddDelta(&chunk, engine.DeltaToolArguments, call.Arguments)
	}
	return chunk, err
}
