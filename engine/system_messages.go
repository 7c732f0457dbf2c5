package engine

import "strings"

// LaterSystemRoles are the roles of a conversation that tests a chat template. One that renders
// its messages in their order does not need InlineLaterSystemMessages.
var LaterSystemRoles = []Role{RoleSystem, RoleUser, RoleSystem, RoleUser, RoleAssistant, RoleSystem, RoleAssistant, RoleUser, RoleSystem}

// InlineLaterSystemMessages makes each system message but the first a user's text, for a template that would
// refuse, omit or move it. It joins adjacent messages of the user, so that the roles alternate.
func InlineLaterSystemMessages(messages []Message) (result []Message) {
	const separator = "\n\n"
	for len(messages) > 0 {
		var texts []string
		var images []ImagePosition
		offset := 0
		for _, current := range messages {
			if current.Role == RoleSystem && len(result)+len(texts) > 0 {
				current.Text = "<system>\n" + current.Text + "\n</system>"
			} else if current.Role != RoleUser {
				break
			}
			for _, image := range current.Images {
				images = append(images, ImagePosition{Offset: offset + image.Offset, Digest: image.Digest})
			}
			texts, offset = append(texts, current.Text), offset+len(current.Text)+len(separator)
		}
		first := messages[0]
		if len(texts) > 0 {
			first.Role, first.Text, first.Images = RoleUser, strings.Join(texts, separator), images
		}
		result, messages = append(result, first), messages[max(len(texts), 1):]
	}
	return result
}
