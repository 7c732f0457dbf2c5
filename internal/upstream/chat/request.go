// Package chat has what the drivers for vLLM and SGLang share: the dialect of OpenAI's chat API that
// both servers speak, and the rendering of a conversation with the server's own template.
package chat

import (
	"cmp"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
)

// Object is a JSON object.
type Object = map[string]any

// JSONOptions tolerate what the gateway has accepted in a client's schemas and arguments.
var JSONOptions = []jsontext.Options{jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)}

// PlaceholderMessage is the conversation of a request whose prompt the server does not render, or the driver does not use.
var PlaceholderMessage = engine.Message{Role: engine.RoleUser, Text: "."}

// Tool is a function in a request. A template shows its fields in this order.
type Tool struct {
	Type     string `json:"type"`
	Function struct {
		Name        string         `json:"name"`
		Description string         `json:"description,omitempty"`
		Parameters  jsontext.Value `json:"parameters,omitzero"`
		Strict      bool           `json:"strict,omitzero"`
	} `json:"function"`
}

// ConvertTools returns tools in the form of a request.
func ConvertTools(tools []engine.Tool) []Tool {
	converted := make([]Tool, len(tools))
	for index, tool := range tools {
		converted[index].Type = "function"
		function := &converted[index].Function
		function.Name, function.Description, function.Parameters, function.Strict = tool.Name, tool.Description, jsontext.Value(tool.Parameters), tool.Strict
	}
	return converted
}

// ListCallableTools returns the tools that the turn may call.
func ListCallableTools(parameters engine.Parameters) []engine.Tool {
	return slices.DeleteFunc(slices.Clone(parameters.Tools), func(tool engine.Tool) bool {
		return parameters.ToolChoice == engine.ToolChoiceNone || len(parameters.AllowedTools) > 0 && !slices.Contains(parameters.AllowedTools, tool.Name)
	})
}

func convertMessage(message engine.Message) Object {
	converted := Object{"role": message.Role, "content": message.Text}
	// vLLM reads "reasoning", and SGLang "reasoning_content".
	for name, value := range map[string]string{
		"name": message.Name, "tool_call_id": message.ToolCallID, "reasoning": message.Reasoning, "reasoning_content": message.Reasoning,
	} {
		if value != "" {
			converted[name] = value
		}
	}
	var calls []Object
	for _, call := range message.ToolCalls {
		calls = append(calls, Object{"id": call.ID, "type": "function", "function": Object{"name": call.Name, "arguments": cmp.Or(call.Arguments, "{}")}})
	}
	if calls != nil {
		converted["tool_calls"] = calls
	}
	return converted
}

// NewRequest returns a request without sampling options. tools replaces those of parameters.
func NewRequest(model string, parameters engine.Parameters, tools []engine.Tool, messages ...engine.Message) Object {
	converted := make([]Object, len(messages))
	for index, message := range messages {
		converted[index] = convertMessage(message)
	}
	request := Object{"model": model, "messages": converted}
	if len(tools) > 0 {
		request["tools"], request["tool_choice"] = ConvertTools(tools), cmp.Or(parameters.ToolChoice, "auto")
		request["parallel_tool_calls"] = !parameters.SingleToolCall
	}
	if len(parameters.Schema) > 0 && parameters.ToolChoice != engine.ToolChoiceRequired {
		request["response_format"] = Object{"type": "json_schema", "json_schema": Object{"name": "answer", "schema": jsontext.Value(parameters.Schema)}}
	}
	if parameters.Reasoning != "" {
		request["reasoning_effort"] = parameters.Reasoning
	}
	return request
}

// NewSamplingOptions returns every option but the log probabilities, so that the server's defaults do
// not apply. The turn has generated outputCount tokens, and maxTokens more may follow.
func NewSamplingOptions(parameters engine.Parameters, outputCount, maxTokens int) Object {
	one := new(1.0)
	options := Object{
		"temperature": cmp.Or(parameters.Temperature, one), "top_p": cmp.Or(parameters.TopP, one), "top_k": cmp.Or(parameters.TopK, -1),
		"min_p": parameters.MinP, "repetition_penalty": cmp.Or(parameters.RepetitionPenalty, one),
		"frequency_penalty": parameters.FrequencyPenalty, "presence_penalty": parameters.PresencePenalty, "max_tokens": maxTokens,
		"min_tokens": min(max(parameters.MinTokens-outputCount, 0), maxTokens), "ignore_eos": parameters.IgnoresEOS,
	}
	if len(parameters.StopTokens) > 0 {
		options["stop_token_ids"] = parameters.StopTokens
	}
	if len(parameters.LogitBias) > 0 {
		options["logit_bias"] = parameters.LogitBias
	}
	if parameters.TopP != nil && *parameters.TopP == 0 { // It keeps only the likeliest token. The servers require a positive value.
		options["top_p"], options["top_k"] = 1, 1
	}
	return options
}

// SkipParsers returns request, as a raw one if its prompt is a plain text and it has no tools. The servers' parsers
// assume the prompt of a template, so many would take all output for reasoning.
func SkipParsers(request *upstream.Request) *upstream.Request {
	raw := *request
	raw.IsRaw = raw.IsRaw || raw.IsPlainText && len(ListCallableTools(raw.Parameters)) == 0
	return &raw
}
