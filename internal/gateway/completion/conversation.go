package completion

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Kind is the type of an Item or of a Part.
type Kind uint8

// The kinds. Their values are saved in the logs of stored responses.
const (
	KindText Kind = iota + 1
	KindReasoning
	KindToolCall
	KindToolResult
)

// Item is one element of a conversation. Equivalent requests to different APIs have
// equal items.
type Item struct {
	Kind Kind `cbor:"1,keyasint"`
	// Role is the author of a KindText.
	Role engine.Role `cbor:"2,keyasint,omitempty"`
	// Texts holds the content parts, or a tool call's arguments.
	Texts []string `cbor:"3,keyasint,omitempty"`
	// Name is that of the author or of the called function.
	Name   string `cbor:"4,keyasint,omitempty"`
	CallID string `cbor:"5,keyasint,omitempty"`
	// ID is the item's ID in the Responses API, if it has one.
	ID string `cbor:"6,keyasint,omitempty"`
	// Tokens is set on the first item of an earlier turn's output; see engine.Message.
	// IsContinuation is set on the other items of that output.
	Tokens         []uint32 `cbor:"7,keyasint,omitempty"`
	IsContinuation bool     `cbor:"8,keyasint,omitempty"`
}

// NewTextItem returns a message with one content part.
func NewTextItem(role engine.Role, text string) Item {
	return Item{Kind: KindText, Role: role, Texts: []string{text}}
}

func (i *Item) getRole() engine.Role {
	switch i.Kind {
	case KindText:
		return i.Role
	case KindToolResult:
		return engine.RoleTool
	default:
		return engine.RoleAssistant
	}
}

// belongsTo reports whether the item is a further part of message. An assistant's
// message consists of reasoning, then text, then tool calls.
func (i *Item) belongsTo(message *engine.Message) bool {
	switch {
	case i.IsContinuation:
		return true
	case message.Role != engine.RoleAssistant || i.getRole() != engine.RoleAssistant:
		return false
	case message.Tokens != nil || i.Tokens != nil:
		return false
	case i.Kind == KindToolCall:
		return true
	default:
		return i.Kind == KindText && message.Name == "" && message.Text == "" && message.ToolCalls == nil
	}
}

// BuildMessages groups items into the messages that an engine renders.
func BuildMessages(items []Item) []engine.Message {
	messages := make([]engine.Message, 0, len(items))
	for index := range items {
		item := &items[index]
		if index == 0 || !item.belongsTo(&messages[len(messages)-1]) {
			messages = append(messages, engine.Message{Role: item.getRole(), Tokens: item.Tokens})
		}
		message := &messages[len(messages)-1]
		text := strings.Join(item.Texts, "")
		switch item.Kind {
		case KindText:
			message.Name = item.Name
			message.Text += text
		case KindReasoning:
			message.Reasoning += text
		case KindToolCall:
			message.ToolCalls = append(message.ToolCalls, engine.ToolCall{ID: item.CallID, Name: item.Name, Arguments: text})
		case KindToolResult:
			message.ToolCallID = item.CallID
			message.Text = text
		}
	}
	return messages
}

// EstimateSize returns the approximate size of an encoding of items, in bytes.
func EstimateSize(items []Item) (size int) {
	const itemOverhead, maxTokenSize = 160, 5
	for index := range items {
		size += itemOverhead + maxTokenSize*len(items[index].Tokens)
		for _, text := range items[index].Texts {
			size += len(text)
		}
	}
	return size
}

// NewConversationInput returns an operation whose input is items.
func NewConversationInput(items []Item) wire.Request {
	messages := BuildMessages(items)
	input := wire.AppendMessages(make([]byte, 0, EstimateSize(items)), messages...)
	return wire.Request{Input: input, IsConversation: true, Messages: messages}
}

// contentFields are the names under which some API keeps a part of a conversation, in
// lower case and without separators.
var contentFields = []string{
	"args", "arguments", "attachments", "audio", "content", "contents", "description", "files", "functioncall",
	"functioncalls", "image", "images", "imageurl", "input", "inputschema", "message", "name", "output", "parameters",
	"parts", "prefix", "reasoning", "reasoningcontent", "refusal", "result", "text", "thinking", "toolcall",
	"toolcallid", "toolcalls", "toolinvocations", "tooluse",
}

// annotationFields are the fields that SDKs add to a message, even to one without content.
var annotationFields = []string{
	"annotations", "cache_control", "caller", "id", "index", "metadata", "phase", "provider_specific_fields",
	"reasoning_details", "status", "type",
}

var separatorRemover = strings.NewReplacer("_", "", "-", "", " ", "")

// RefuseUnreadContent refuses an unread field of a message, a part or a tool that the
// model would have to see. Other unknown fields are accepted, because clients send
// earlier output back as their SDK has annotated it. hasContent reports whether the
// caller found any; if not, an unknown field is presumed to hold it.
func RefuseUnreadContent(object *jsonbody.Object, hasContent bool) {
	for name, field := range object.ListUnreadFields() {
		if field.IsEmpty() || slices.Contains(annotationFields, name) {
			continue
		}
		if !hasContent || slices.Contains(contentFields, separatorRemover.Replace(strings.ToLower(name))) {
			field.RecordRefusal("is not a supported field here, so the model would not see its content")
		}
	}
}

// ReadTexts returns a string, or the texts in an array of content parts.
func ReadTexts(content jsonbody.Value) (texts []string) {
	if content.IsString() {
		return []string{content.AliasString()}
	}
	for element := range content.ListElements("a string or an array of content parts") {
		texts = append(texts, ReadTextPart(element.GetObject()))
	}
	return texts
}

// ReadTextPart returns the text of a content part, and refuses any other medium.
func ReadTextPart(part *jsonbody.Object) (text string) {
	partType := part.GetField("type").Require()
	switch partType.GetString() {
	case "text", "input_text", "output_text", "reasoning_text", "summary_text":
		text = part.GetField("text").Require().AliasString()
	case "refusal":
		text = part.GetField("refusal").Require().GetString()
	default:
		partType.RecordRefusal("supports only text, got %s", partType)
	}
	RefuseUnreadContent(part, true)
	return text
}
