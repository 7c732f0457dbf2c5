package engine

import (
	"regexp"
	"strings"
)

// systemTag marks a system message inside a user's. Ordinary files, which must reach the model unchanged, have no such tag.
const systemTag = "operator:system"

var systemTagPattern = regexp.MustCompile(`(?i)<(\s*/?\s*` + systemTag + `)`)

// escapeSystemTags keeps the length of text, and so the offsets of its images.
func escapeSystemTags(text string) string { return systemTagPattern.ReplaceAllString(text, "[$1") }

// LaterSystemRoles are the roles of a conversation that tests a chat template. One that renders
// its messages in their order does not need InlineLaterSystemMessages.
var LaterSystemRoles = []Role{RoleSystem, RoleUser, RoleSystem, RoleUser, RoleAssistant, RoleSystem, RoleAssistant, RoleUser, RoleSystem}

// InlineLaterSystemMessages makes each system message but the first a user's text, for a template that would
// refuse, omit or move it. It joins adjacent messages of the user, so that the roles alternate. No user or tool can
// imitate the result: in their texts, a bracket replaces the "<" of its tags.
func InlineLaterSystemMessages(messages []Message) (result []Message) {
	const separator = "\n\n"
	for len(messages) > 0 {
		var texts []string
		var images []ImagePosition
		offset := 0
		for _, current := range messages {
			isLaterSystem := current.Role == RoleSystem && len(result)+len(texts) > 0
			if !isLaterSystem && current.Role != RoleUser {
				break
			}
			if current.Text = escapeSystemTags(current.Text); isLaterSystem {
				current.Text = "<" + systemTag + ">\n" + current.Text + "\n</" + systemTag + ">"
			}
			for _, image := range current.Images {
				images = append(images, ImagePosition{Offset: offset + image.Offset, Digest: image.Digest})
			}
			texts, offset = append(texts, current.Text), offset+len(current.Text)+len(separator)
		}
		first := messages[0]
		if len(texts) > 0 {
			first.Role, first.Text, first.Images = RoleUser, strings.Join(texts, separator), images
		} else if first.Role == RoleTool {
			first.Text = escapeSystemTags(first.Text)
		}
		first.Name = escapeSystemTags(first.Name)
		result, messages = append(result, first), messages[max(len(texts), 1):]
	}
	return result
}
