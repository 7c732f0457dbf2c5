package anthropic

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

var messageRoles = []engine.Role{engine.RoleUser, engine.RoleAssistant, engine.RoleSystem}

// skippedBlocks address the server, or hold another model's reasoning.
var skippedBlocks = []string{"fallback", "mcp_tool_listing", "redacted_thinking"}

func (r *messageRequest) readMessages(field jsonbody.Value) {
	var messages []*jsonbody.Object
	lastUserIndex := 0
	for element := range field.ListElements("an array") {
		message := element.GetObject()
		if strings.EqualFold(message.GetField("role").AliasString(), string(engine.RoleUser)) {
			lastUserIndex = len(messages)
		}
		messages = append(messages, message)
		r.unreadSummaryCount += countSummaries(message.GetField("content"))
	}
	r.items = slices.Grow(r.items, len(messages))
	for index, message := range messages {
		r.readMessage(message, index < lastUserIndex)
	}
	r.options.BindImages(r.items)
	r.items = completion.RemoveSummarizedItems(r.items)
}

// countSummaries returns the number of compaction blocks in content that replace something.
func countSummaries(content jsonbody.Value) (count int) {
	if !content.IsArray() {
		return 0
	}
	for element := range content.ListElements("an array") {
		if block := element.GetObject(); block.GetField("type").AliasString() == "compaction" && block.GetField("content").AliasString() != "" {
			count++
		}
	}
	return count
}

// readMessage adds the items of an element of messages. precedesUser reports whether a later
// element has the role user.
func (r *messageRequest) readMessage(message *jsonbody.Object, precedesUser bool) {
	roleField := message.GetField("role").Require()
	role := engine.Role(strings.ToLower(roleField.GetString()))
	if !slices.Contains(messageRoles, role) {
		roleField.RecordRefusal("must be user, assistant or system, got %s", roleField)
	}
	content, outputConfig := message.GetField("content"), message.GetField("output_config").GetObject()
	r.readEffort(outputConfig.GetField("effort"))
	r.options.CheckUnreadOptions(outputConfig)
	if isClearedByUser(message.GetField("clear_at"), role) && precedesUser {
		return
	}
	r.options.CheckUnreadContent(message, !content.IsEmpty())
	if content.IsEmpty() && !outputConfig.IsEmpty() {
		return
	}
	r.endsWithAssistant = false
	if content.Require().IsString() {
		r.endsWithAssistant = role == engine.RoleAssistant && !content.IsEmpty()
		r.items = append(r.items, completion.NewTextItem(role, content.AliasString()))
		return
	}
	var lastKind completion.Kind
	for element := range content.ListElements("a string or an array of content blocks") {
		block := element.GetObject()
		blockType := block.GetField("type").Require().GetString()
		if slices.Contains(skippedBlocks, blockType) {
			r.options.IgnoreField(element)
			continue
		}
		if blockType == "compaction" {
			if r.readCompactionBlock(block) {
				r.endsWithAssistant, lastKind = false, 0
			}
			continue
		}
		r.endsWithAssistant = role == engine.RoleAssistant
		item := r.readBlock(role, blockType, block)
		if item.Kind == lastKind && (item.Kind == completion.KindText || item.Kind == completion.KindReasoning) {
			last := &r.items[len(r.items)-1]
			last.Texts = append(last.Texts, item.Texts...)
			last.Tools = append(last.Tools, item.Tools...)
			last.ToolChanges = append(last.ToolChanges, item.ToolChanges...)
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
