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
func readMessageText(options *completion.Options, message *jsonbody.Object) completion.Item {
	roleField := message.GetField("role").Require()
	role := engine.Role(strings.ToLower(roleField.GetString()))
	if !slices.Contains(messageRoles, role) {
		roleField.RecordRefusal("must be system, developer, user, assistant or, in a chat completion, tool; got %s", roleField)
	}
	item := completion.Item{Kind: completion.KindText, Role: role, Name: message.GetField("name").GetString()}
	content := message.GetField("content")
	item.Texts = options.ReadTexts(content)
	if role != engine.RoleAssistant && content.IsNull() {
		options.CheckUnreadContent(message, false) // A misspelled field is the more exact cause.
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
func appendChatMessage(items []completion.Item, options *completion.Options, message *jsonbody.Object) []completion.Item {
	if strings.EqualFold(message.GetField("role").GetString(), "tool") {
		return append(items, readToolResult(options, message, message.GetField("tool_call_id").Require(), "content"))
	}
	text := readMessageText(options, message)
	if text.Role != engine.RoleAssistant {
		options.CheckUnreadContent(message, hasText(text))
		return append(items, text)
	}
	reasoning := cmp.Or(message.GetField("reasoning_content").GetString(), message.GetField("reasoning").GetString())
	if reasoning != "" {
		items = append(items, completion.Item{Kind: completion.KindReasoning, Texts: []string{reasoning}})
	}
	items = append(items, text)
	calls := message.GetField("tool_calls")
	for call := range calls.ListElements("an array") {
		items = append(items, readToolCall(options, call.GetObject(), "id"))
	}
	options.CheckUnreadContent(message, hasText(text) || !calls.IsEmpty())
	return items
}

// readToolCall returns a call of a function or of a custom tool. idName is the field
// with the call's ID.
func readToolCall(options *completion.Options, call *jsonbody.Object, idName string) completion.Item {
	var function *jsonbody.Object
	var arguments string
	if hasCustomType(call) {
		function = completion.GetNested(call, "custom")
		arguments = completion.EncodeCustomInput(function.GetField("input").GetString())
	} else {
		function = completion.GetNested(call, "function")
		arguments = getTextOrJSON(function.GetField("arguments"))
	}
	item := completion.Item{
		Kind:   completion.KindToolCall,
		CallID: call.GetField(idName).Require().GetString(),
		Name:   completion.QualifyToolName(function.GetField("namespace").GetString(), function.GetField("name").Require().GetString()),
		Texts:  []string{arguments},

		IsCustom: hasCustomType(call),
	}
	options.CheckUnreadContent(function, arguments != "")
	if function != call {
		options.CheckUnreadContent(call, true)
	}
	return item
}

func hasCustomType(call *jsonbody.Object) bool {
	return strings.HasPrefix(call.GetField("type").GetString(), "custom")
}

// readToolResult returns a tool's result, given the name of the field with its output.
func readToolResult(options *completion.Options, result *jsonbody.Object, idField jsonbody.Value, outputName string) completion.Item {
	options.AllowMedia()
	output := result.GetField(outputName)
	item := completion.Item{
		Kind:   completion.KindToolResult,
		CallID: idField.GetString(),
		Texts:  options.ReadTexts(output),

		IsCustom: result.GetField("type").Equals(`"custom_tool_call_output"`),
	}
	namespace, name := result.GetField("namespace"), result.GetField("name")
	if item.CallID == "" { // Otherwise they repeat the call's.
		item.Name = completion.QualifyToolName(namespace.GetString(), name.GetString())
	}
	if status := result.GetField("status"); status.IsString() {
		item.AddStatus(status.GetString())
	}
	options.CheckUnreadContent(result, !output.IsNull())
	return item
}

// getTextOrJSON returns a string, or the JSON text of any other value.
func getTextOrJSON(value jsonbody.Value) string {
	if value.IsString() {
		return value.GetString()
	}
	return string(value.GetJSON())
}
