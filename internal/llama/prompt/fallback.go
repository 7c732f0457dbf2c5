package prompt

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

func formatCall(name, arguments string) string {
	return vocabulary.CallStart + vocabulary.BeforeName + name + vocabulary.BeforeArguments + arguments + vocabulary.AfterArguments + vocabulary.CallEnd
}

// inlineTools writes tools, calls and results into the text of messages, for a
// template that has no tools or another format for them.
func inlineTools(messages []message, tools []engine.Tool, escapeText func(string) string) []message {
	var result []message
	for len(messages) > 0 {
		current := messages[0]
		var lines []string
		for len(messages) > 0 && messages[0].Role == engine.RoleTool {
			lines = append(lines, "<tool_response>", messages[0].Text, "</tool_response>")
			messages = messages[1:]
		}
		if len(lines) > 0 {
			current = message{Role: engine.RoleUser}
			current.Text, messages = appendUserText(strings.Join(lines, "\n"), messages)
			result = append(result, current)
			continue
		}
		if current.Text != "" {
			lines = append(lines, current.Text)
		}
		for _, call := range current.ToolCalls {
			lines = append(lines, formatCall(escapeText(call.Name), escapeText(call.Arguments)))
		}
		current.Text = strings.Join(lines, "\n")
		current.ToolCalls = nil
		result = append(result, current)
		messages = messages[1:]
	}
	if len(tools) == 0 {
		return result
	}
	if result[0].Role != engine.RoleSystem {
		return slices.Insert(result, 0, message{Role: engine.RoleSystem, Text: describeTools(tools, escapeText)})
	}
	result[0].Text += "\n\n" + describeTools(tools, escapeText)
	return result
}

func describeTools(tools []engine.Tool, escapeText func(string) string) string {
	var text strings.Builder
	text.WriteString("You can call these functions:\n")
	for _, tool := range tools {
		text.WriteString(escapeText("\n" + tool.Name + ": " + tool.Description + "\n"))
		if len(tool.Parameters) > 0 {
			text.WriteString("JSON schema of its arguments: " + escapeText(string(tool.Parameters)) + "\n")
		}
	}
	text.WriteString("\nTo call a function, write:\n" + formatCall("function name", `{"argument name": "value"}`))
	return text.String()
}

func inlineLaterSystemMessages(messages []message) (result []message) {
	sources := make([]engine.Message, len(messages))
	for index, current := range messages {
		sources[index] = engine.Message(current)
	}
	for _, current := range engine.InlineLaterSystemMessages(sources) {
		result = append(result, message(current))
	}
	return result
}

// inlineSystemMessage makes a leading system message a part of the user's first, for a template without that role.
func inlineSystemMessage(messages []message) []message {
	if messages[0].Role != engine.RoleSystem {
		return messages
	}
	text, rest := appendUserText(messages[0].Text, messages[1:])
	return append([]message{{Role: engine.RoleUser, Text: text}}, rest...)
}

// appendUserText moves the first of messages to the end of text if it is the user's, so that the roles still alternate.
func appendUserText(text string, messages []message) (string, []message) {
	if len(messages) == 0 || messages[0].Role != engine.RoleUser {
		return text, messages
	}
	return text + "\n\n" + messages[0].Text, messages[1:]
}
