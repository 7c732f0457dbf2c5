package completion

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
)

const missingResultNote = "[This call has no result.]"

// normalizeMessages returns messages in the order of roles that chat templates require; see
// engine.Input.Messages. The result for the messages before an assistant's does not depend on
// later ones, so a conversation that grows keeps its cached prefix.
func normalizeMessages(messages []engine.Message) []engine.Message {
	normalized := make([]engine.Message, 0, len(messages))
	// toolNames maps the ID of each call so far to its function.
	toolNames := map[string]string{}
	for len(messages) > 0 {
		var answers, inputs []engine.Message
		answers, messages = cutMessages(messages, func(role engine.Role) bool { return role == engine.RoleAssistant })
		inputs, messages = cutMessages(messages, func(role engine.Role) bool { return role != engine.RoleAssistant })
		normalized = appendJoinedMessage(normalized, engine.RoleAssistant, answers)
		if len(answers) > 0 && len(inputs) > 0 {
			var results []engine.Message
			results, inputs = pairResults(normalized[len(normalized)-1].ToolCalls, inputs, toolNames)
			normalized = append(normalized, results...)
		}
		for len(inputs) > 0 {
			var instructions, texts []engine.Message
			instructions, inputs = cutMessages(inputs, isInstructionRole)
			texts, inputs = cutMessages(inputs, func(role engine.Role) bool { return !isInstructionRole(role) })
			normalized = appendJoinedMessage(normalized, engine.RoleSystem, instructions)
			normalized = appendJoinedMessage(normalized, engine.RoleUser, labelResults(texts, toolNames))
		}
	}
	return normalized
}

func isInstructionRole(role engine.Role) bool {
	return role == engine.RoleSystem || role == engine.RoleDeveloper
}

// cutMessages splits messages at the first one whose role is not selected.
func cutMessages(messages []engine.Message, isSelected func(engine.Role) bool) (selected, remainder []engine.Message) {
	count := 0
	for count < len(messages) && isSelected(messages[count].Role) {
		count++
	}
	return messages[:count], messages[count:]
}

// appendJoinedMessage appends one message by role that has the content of parts, if there are any.
func appendJoinedMessage(messages []engine.Message, role engine.Role, parts []engine.Message) []engine.Message {
	if len(parts) == 0 {
		return messages
	}
	joined := parts[0]
	joined.Role = role
	if len(parts) == 1 {
		return append(messages, joined)
	}
	joined.ToolCalls, joined.Tokens = nil, nil // The tokens describe only one of the parts.
	var texts, reasoningTexts []string
	for index, part := range parts {
		// The first author stays in Name, so that a further part does not change the message's start.
		if index > 0 && part.Name != "" && part.Name != parts[index-1].Name {
			part.Text = part.Name + ": " + part.Text
		}
		texts, reasoningTexts = append(texts, part.Text), append(reasoningTexts, part.Reasoning)
		joined.ToolCalls = append(joined.ToolCalls, part.ToolCalls...)
	}
	joined.Text, joined.Reasoning = joinParagraphs(texts), joinParagraphs(reasoningTexts)
	return append(messages, joined)
}

func joinParagraphs(texts []string) string {
	return strings.Join(slices.DeleteFunc(texts, func(text string) bool { return text == "" }), "\n\n")
}

// pairResults returns one result for each of calls, in their order, because most templates render no
// IDs. It also returns the other inputs, and adds calls to toolNames.
func pairResults(calls []engine.ToolCall, inputs []engine.Message, toolNames map[string]string) (results, others []engine.Message) {
	if len(calls) == 0 {
		return nil, inputs
	}
	// Clients may repeat an ID. Its last call then gets all surplus results.
	indexesByID := make(map[string][]int, len(calls))
	for index, call := range calls {
		indexesByID[call.ID] = append(indexesByID[call.ID], index)
		toolNames[call.ID] = call.Name
	}
	texts := make([][]string, len(calls))
	for _, input := range inputs {
		indexes := indexesByID[input.ToolCallID]
		if input.Role != engine.RoleTool || indexes == nil {
			others = append(others, input)
			continue
		}
		texts[indexes[0]] = append(texts[indexes[0]], input.Text)
		if len(indexes) > 1 {
			indexesByID[input.ToolCallID] = indexes[1:]
		}
	}
	// A result whose ID is empty or invented can only be paired by its position. Only an empty one has a Name.
	freeIndex := 0
	others = slices.DeleteFunc(others, func(input engine.Message) bool {
		for freeIndex < len(calls) && texts[freeIndex] != nil {
			freeIndex++
		}
		_, isKnown := toolNames[input.ToolCallID]
		if input.Role != engine.RoleTool || isKnown || freeIndex == len(calls) || input.Name != "" && input.Name != calls[freeIndex].Name {
			return false
		}
		texts[freeIndex] = []string{input.Text}
		return true
	})
	results = make([]engine.Message, len(calls))
	for index, call := range calls {
		results[index] = engine.Message{Role: engine.RoleTool, ToolCallID: call.ID, Text: missingResultNote}
		if texts[index] != nil {
			results[index].Text = joinParagraphs(texts[index])
		}
	}
	return results, others
}

// labelResults turns the tool results among inputs into text for a user's message.
func labelResults(inputs []engine.Message, toolNames map[string]string) []engine.Message {
	for index, input := range inputs {
		if input.Role == engine.RoleTool {
			name := cmp.Or(input.Name, toolNames[input.ToolCallID])
			// The limit keeps short results from multiplying a long name.
			inputs[index] = engine.Message{Text: fmt.Sprintf("<tool_result name=%.256q call_id=%q>\n%s\n</tool_result>", name, input.ToolCallID, input.Text)}
		}
	}
	return inputs
}
