package openai

import (
	"cmp"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

var messageRoles = []engine.Role{engine.RoleSystem, engine.RoleDeveloper, engine.RoleUser, engine.RoleAssistant}

// readMessageText returns the role and the content of a message of either endpoint.
func readMessageText(message *jsonbody.Object) completion.Item {
	roleField := message.GetField("role").Require()
	role := engine.Role(strings.ToLower(roleField.GetString()))
	if !slices.Contains(messageRoles, role) {
		roleField.RecordRefusal("must be system, developer, user, assistant or, in a chat completion, tool; got %s", roleField)
	}
	item := completion.Item{Kind: completion.KindText, Role: role, Name: message.GetField("name").GetString()}
	content := message.GetField("content")
	item.Texts = completion.ReadTexts(content)
	if role != engine.RoleAssistant && content.IsNull() {
		completion.RefuseUnreadContent(message, false) // A misspelled field is the more exact cause.
		content.Require()
	}
	refusal := message.GetField("refusal").GetString()
	if refusal != "" {
		item.Texts = append(item.Texts, refusal)
	}
	return item
}

func hasText(item completion.Item) bool {
	return slices.ContainsFunc(item.Texts, func(text string) bool { return text != "" })
}

// appendChatMessage appends the items of an element of a chat completion's messages.
func appendChatMessage(items []completion.Item, message *jsonbody.Object) []completion.Item {
	if strings.EqualFold(message.GetField("role").GetString(), "tool") {
		return append(items, readToolResult(message, "tool_call_id", "content"))
	}
	text := readMessageText(message)
	if text.Role != engine.RoleAssistant {
		completion.RefuseUnreadContent(message, hasText(text))
		return append(items, text)
	}
	reasoning := cmp.Or(message.GetField("reasoning_content").GetString(), message.GetField("reasoning").GetString())
	if reasoning != "" {
		items = append(items, completion.Item{Kind: completion.KindReasoning, Texts: []string{reasoning}})
	}
	items = append(items, text)
	calls := message.GetField("tool_calls")
	for call := range calls.ListElements("an array") {
		items = append(items, readToolCall(call.GetObject(), "id"))
	}
	completion.RefuseUnreadContent(message, hasText(text) || !calls.IsEmpty())
	return items
}

// readToolCall returns a call of a function or of a custom tool. idName is the field
// with the call's ID.
func readToolCall(call *jsonbody.Object, idName string) completion.Item {
	var function *jsonbody.Object
	var arguments string
	if strings.HasPrefix(call.GetField("type").GetString(), "custom") {
		function = completion.GetNested(call, "custom")
		arguments = string(jsonbody.Append(nil, map[string]string{"input": function.GetField("input").GetString()}))
	} else {
		function = completion.GetNested(call, "function")
		arguments = getTextOrJSON(function.GetField("arguments"))
	}
	item := completion.Item{
		Kind:   completion.KindToolCall,
		CallID: call.GetField(idName).Require().GetString(),
		Name:   completion.QualifyToolName(function.GetField("namespace").GetString(), function.GetField("name").Require().GetString()),
		Texts:  []string{arguments},
	}
	completion.RefuseUnreadContent(function, arguments != "")
	completion.RefuseUnreadContent(call, true)
	return item
}

// readToolResult returns a tool's result, given the names of its two fields.
func readToolResult(result *jsonbody.Object, idName, outputName string) completion.Item {
	output := result.GetField(outputName)
	item := completion.Item{
		Kind:   completion.KindToolResult,
		CallID: result.GetField(idName).Require().GetString(),
		Texts:  completion.ReadTexts(output),
	}
	result.GetField("name") // It repeats the name in the call.
	completion.RefuseUnreadContent(result, !output.IsNull())
	return item
}

// getTextOrJSON returns a string, or the JSON text of any other value.
func getTextOrJSON(value jsonbody.Value) string {
	if value.IsString() {
		return value.GetString()
	}
	return string(value.GetJSON())
}
