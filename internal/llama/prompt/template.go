package prompt

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ardanlabs/jinja"
	"github.com/ncruces/go-strftime"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/orderedjson"
)

// template executes Jinja source with the variables that transformers provides.
type template struct {
	program   *program
	tokenizer *tokenizer
	// needsParts reports that it reads a message's content as a list of parts.
	needsParts bool
}

// message is an engine.Message whose Text is already escaped, so it can hold markup.
type message engine.Message

func (t template) renderMessages(messages []message, parameters engine.Parameters, date time.Time) (rendered string, err error) {
	// A model's template, run on a client's input, must not end the process.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	var messageValues []jinja.Value
	for _, message := range messages {
		messageValues = append(messageValues, t.convertMessage(message))
	}
	formatDate := func(arguments []jinja.Value, _ map[string]jinja.Value) (jinja.Value, error) {
		return jinja.NewString(strftime.Format(arguments[0].AsString(), date)), nil
	}
	tokens := t.tokenizer.vocabulary
	variables := map[string]jinja.Value{
		"messages":              jinja.NewList(messageValues),
		"tools":                 jinja.None(),
		"add_generation_prompt": jinja.NewBool(true),
		"strftime_now":          jinja.NewCallable("strftime_now", formatDate),
		"bos_token":             jinja.NewString(tokens.GetText(tokens.BeginID)),
		"eos_token":             jinja.NewString(tokens.GetText(tokens.EndID)),
	}
	if len(parameters.Tools) > 0 {
		variables["tools"] = t.convertTools(parameters.Tools)
	}
	if parameters.Reasoning != "" {
		variables["enable_thinking"] = jinja.NewBool(parameters.Reasoning != "none")
		variables["reasoning_effort"] = t.convertValue(parameters.Reasoning)
	}
	return t.program.render(variables)
}

// rendersText reports whether the output for messages and parameters has all of expected.
func (t template) rendersText(messages []message, parameters engine.Parameters, expected ...string) bool {
	rendered, err := t.renderMessages(messages, parameters, time.Time{})
	for _, text := range expected {
		if !strings.Contains(unescaper.Replace(rendered), text) {
			return false
		}
	}
	return err == nil
}

// probeContent sets needsParts. If the template raises an error for the probe, that of each request is left to tell why.
func (t *template) probeContent() error {
	const text = "7391" // A template may change the case or the spaces of words.
	probe := []message{{Role: engine.RoleUser, Text: text}}
	withSystem := append([]message{{Role: engine.RoleSystem, Text: "rules"}}, probe...)
	for _, t.needsParts = range []bool{false, true} {
		if t.rendersText(probe, engine.Parameters{}, text) || t.rendersText(withSystem, engine.Parameters{}, text) {
			return nil
		}
	}
	if t.needsParts = false; t.rendersText(probe, engine.Parameters{}) {
		return errors.New("it omits a user's text")
	}
	return nil
}

// rendersInOrder reports whether the output has the text of messages with roles, in their order.
func (t template) rendersInOrder(roles ...engine.Role) bool {
	messages := make([]message, len(roles))
	for index, role := range roles {
		messages[index] = message{Role: role, Text: fmt.Sprintf("probe %d.", index)}
	}
	rendered, err := t.renderMessages(messages, engine.Parameters{}, time.Time{})
	for _, current := range messages {
		var isFound bool
		if _, rendered, isFound = strings.Cut(rendered, current.Text); !isFound {
			return false
		}
	}
	return err == nil
}

func (t template) convertMessage(source message) jinja.Value {
	var fields orderedjson.Object
	for _, field := range [][2]string{
		{"role", string(source.Role)}, {"name", source.Name}, {"reasoning_content", source.Reasoning}, {"tool_call_id", source.ToolCallID},
	} {
		if field[1] != "" {
			fields.Set(field[0], field[1])
		}
	}
	var calls []any
	for _, call := range source.ToolCalls {
		arguments, err := orderedjson.Decode([]byte(call.Arguments))
		if err != nil {
			// max_tokens can cut a call short.
			arguments = call.Arguments
		}
		var function orderedjson.Object
		function.Set("name", call.Name)
		function.Set("arguments", arguments)
		wrapped := wrapFunction(function)
		wrapped.Set("id", call.ID)
		calls = append(calls, wrapped)
	}
	if len(calls) > 0 {
		fields.Set("tool_calls", calls)
	}
	result := t.convertValue(fields)
	content := jinja.NewString(source.Text)
	if t.needsParts {
		part := jinja.NewDict()
		part.AsDict().Set("type", jinja.NewString("text"))
		part.AsDict().Set("text", content)
		content = jinja.NewList([]jinja.Value{part})
	}
	result.AsDict().Set("content", content)
	return result
}

func (t template) convertTools(tools []engine.Tool) jinja.Value {
	var values []any
	for _, tool := range tools {
		// A tool may have no parameters.
		parameters, err := orderedjson.Decode(tool.Parameters)
		if err != nil {
			parameters = orderedjson.Object{}
		}
		var function orderedjson.Object
		function.Set("name", tool.Name)
		function.Set("description", tool.Description)
		function.Set("parameters", parameters)
		values = append(values, wrapFunction(function))
	}
	return t.convertValue(values)
}

func wrapFunction(function orderedjson.Object) orderedjson.Object {
	var result orderedjson.Object
	result.Set("type", "function")
	result.Set("function", function)
	return result
}

// convertValue converts a result of orderedjson.Decode, and escapes all its strings.
func (t template) convertValue(value any) jinja.Value {
	switch value := value.(type) {
	case string:
		return jinja.NewString(t.tokenizer.escapeText(value))
	case json.Number:
		return convertNumber(value)
	case []any:
		items := make([]jinja.Value, len(value))
		for index, item := range value {
			items[index] = t.convertValue(item)
		}
		return jinja.NewList(items)
	case orderedjson.Object:
		result := jinja.NewDict()
		for _, key := range value.Keys {
			result.AsDict().Set(t.tokenizer.escapeText(key), t.convertValue(value.Values[key]))
		}
		return result
	default:
		return jinja.FromGoValue(value)
	}
}
