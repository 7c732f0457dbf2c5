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
			result = append(result, message{Role: engine.RoleUser, Text: strings.Join(lines, "\n")})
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

// inlineSystemMessages joins each system message from firstIndex on with the user's
// adjacent text, for a template that would reject or omit it.
func inlineSystemMessages(messages []message, firstIndex int) []message {
	result := slices.Clone(messages[:firstIndex])
	for rest := messages[firstIndex:]; len(rest) > 0; {
		var texts []string
		hasSystem := false
		for _, current := range rest {
			if current.Role != engine.RoleSystem && current.Role != engine.RoleUser {
				break
			}
			texts = append(texts, current.Text)
			hasSystem = hasSystem || current.Role == engine.RoleSystem
		}
		count := max(len(texts), 1)
		if hasSystem {
			result = append(result, message{Role: engine.RoleUser, Text: strings.Join(texts, "\n\n")})
		} else {
			result = append(result, rest[:count]...)
		}
		rest = rest[count:]
	}
	return result
}

// joinUserMessages joins adjacent messages of the user, such as a summary and a question, for a
// template whose roles must alternate.
func joinUserMessages(messages []message) (result []message) {
	for len(messages) > 0 {
		current := messages[0]
		var texts []string
		for len(texts) < len(messages) && messages[len(texts)].Role == engine.RoleUser {
			texts = append(texts, messages[len(texts)].Text)
		}
		if len(texts) > 1 {
			current = message{Role: engine.RoleUser, Text: strings.Join(texts, "\n\n")}
		}
		result = append(result, current)
		messages = messages[max(len(texts), 1):]
	}
	return result
}
