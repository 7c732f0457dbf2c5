package anthropic

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// errorPrefix marks the result of a failed tool call, for which templates have no field.
const errorPrefix = "Error: "

var messageRoles = []engine.Role{engine.RoleUser, engine.RoleAssistant, engine.RoleSystem}

// skippedBlocks hold encrypted state or the steps of a hosted tool, and so does each
// type that ends with "_tool_result".
var skippedBlocks = []string{"container_upload", "fallback", "mcp_tool_listing", "mcp_tool_use", "redacted_thinking", "server_tool_use"}

func (r *messageRequest) readMessages(field jsonbody.Value) {
	var messages []*jsonbody.Object
	lastUserIndex := 0
	for element := range field.ListElements("an array") {
		message := element.GetObject()
		if strings.EqualFold(message.GetField("role").AliasString(), string(engine.RoleUser)) {
			lastUserIndex = len(messages)
		}
		messages = append(messages, message)
	}
	r.items = slices.Grow(r.items, len(messages))
	for index, message := range messages {
		r.readMessage(message, index < lastUserIndex)
	}
}

// readMessage adds the items of an element of messages. precedesUser reports whether a later
// element has the role user.
func (r *messageRequest) readMessage(message *jsonbody.Object, precedesUser bool) {
	roleField := message.GetField("role").Require()
	role := engine.Role(strings.ToLower(roleField.GetString()))
	if !slices.Contains(messageRoles, role) {
		roleField.RecordRefusal("must be user, assistant or system, got %s", roleField)
	}
	content := message.GetField("content")
	if isClearedByUser(message.GetField("clear_at"), role) && precedesUser {
		return
	}
	completion.RefuseUnreadContent(message, !content.IsEmpty())
	r.endsWithAssistant = role == engine.RoleAssistant && !content.IsEmpty()
	if content.Require().IsString() {
		r.items = append(r.items, completion.NewTextItem(role, content.AliasString()))
		return
	}
	var lastKind completion.Kind
	for element := range content.ListElements("a string or an array of content blocks") {
		block := element.GetObject()
		blockType := block.GetField("type").Require().GetString()
		if slices.Contains(skippedBlocks, blockType) || strings.HasSuffix(blockType, "_tool_result") {
			r.options.IgnoreField(element)
			continue
		}
		item := readBlock(role, blockType, block)
		if item.Kind == lastKind && (item.Kind == completion.KindText || item.Kind == completion.KindReasoning) {
			last := &r.items[len(r.items)-1]
			last.Texts = append(last.Texts, item.Texts...)
		} else {
			r.items = append(r.items, item)
		}
		lastKind = item.Kind
	}
}

// isClearedByUser reports whether clearAt hides its message once a user's message follows.
func isClearedByUser(clearAt jsonbody.Value, role engine.Role) bool {
	if clearAt.IsNull() || clearAt.GetString() == "never" {
		return false
	}
	if clearAt.GetString() != "next_user_message" || role != engine.RoleSystem {
		clearAt.RecordRefusal("must be never or, in a system message, next_user_message; got %s", clearAt)
	}
	return true
}

func readBlock(role engine.Role, blockType string, block *jsonbody.Object) (item completion.Item) {
	switch blockType {
	case "thinking":
		item.Kind = completion.KindReasoning
		item.Texts = []string{block.GetField("thinking").Require().GetString()}
	case "tool_use":
		item.Kind = completion.KindToolCall
		item.CallID = block.GetField("id").Require().GetString()
		item.Name = block.GetField("name").Require().GetString()
		item.Texts = []string{string(block.GetField("input").Require().GetObjectJSON())}
	case "tool_result":
		item.Kind = completion.KindToolResult
		item.CallID = block.GetField("tool_use_id").Require().GetString()
		item.Texts = readResultTexts(block)
	default:
		item.Kind = completion.KindText
		item.Role = role
		item.Texts = readBlockTexts(block)
	}
	completion.RefuseUnreadContent(block, item.Texts != nil)
	return item
}

func readResultTexts(result *jsonbody.Object) (texts []string) {
	if result.GetField("is_error").GetBool() || result.GetField("status").GetString() == "failed" {
		texts = append(texts, errorPrefix)
	}
	content := result.GetField("content")
	if content.IsString() {
		return append(texts, content.AliasString())
	}
	for element := range content.ListElements("a string or an array of content blocks") {
		texts = append(texts, readBlockTexts(element.GetObject())...)
	}
	return texts
}

// readBlockTexts returns the text of a block, and refuses any other medium.
func readBlockTexts(block *jsonbody.Object) []string {
	switch block.GetField("type").GetString() {
	case "compaction":
		return []string{block.GetField("content").GetString()}
	case "tool_reference":
		return readLines(block, "tool_name")
	case "search_result":
		return append(readLines(block, "source", "title"), completion.ReadTexts(block.GetField("content"))...)
	case "document":
		source := block.GetField("source").Require().GetObject()
		sourceType := source.GetField("type")
		if sourceType.GetString() != "text" && sourceType.GetString() != "content" {
			sourceType.RecordRefusal("supports only text and content, got %s", sourceType)
		}
		return slices.Concat(readLines(block, "title", "context"), readLines(source, "data"), completion.ReadTexts(source.GetField("content")))
	default:
		return []string{completion.ReadTextPart(block)}
	}
}

// readLines returns one line for each of the named fields that is not empty.
func readLines(object *jsonbody.Object, names ...string) (lines []string) {
	for _, name := range names {
		text := object.GetField(name).GetString()
		if text != "" {
			lines = append(lines, text+"\n")
		}
	}
	return lines
}
