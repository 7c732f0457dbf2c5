package completion

import (
	"strings"

	"github.com/caldera-inference/tandem/engine"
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
	// Name is that of the author, of the called function, or of the tool whose result has no CallID.
	Name   string `cbor:"4,keyasint,omitempty"`
	CallID string `cbor:"5,keyasint,omitempty"`
	// ID is the item's ID in the Responses API, if it has one.
	ID string `cbor:"6,keyasint,omitempty"`
	// Tokens is set on the first item of an earlier turn's output; see engine.Message.
	// IsContinuation is set on the other items of that output.
	Tokens         []uint32 `cbor:"7,keyasint,omitempty"`
	IsContinuation bool     `cbor:"8,keyasint,omitempty"`
	// IsSummary marks the result of NewSummaryItem.
	IsSummary bool `cbor:"9,keyasint,omitempty"`
	// Tools holds the arguments of LoadTool, and ToolsJSON their notation in the Responses API.
	Tools     []Tool `cbor:"10,keyasint,omitempty"`
	ToolsJSON []byte `cbor:"11,keyasint,omitempty"`
	// ReplacesUserMessages marks a summary in front of which only the instructions remain.
	ReplacesUserMessages bool `cbor:"12,keyasint,omitempty"`
	// IsCustom marks the call or the result of a ToolCustom.
	IsCustom bool `cbor:"13,keyasint,omitempty"`
	// SummarizedTools holds the tools that the items before a summary have loaded.
	SummarizedTools []Tool `cbor:"290,keyasint,omitempty"`
	// ToolChanges holds the item's changes in their order. A summary repeats those before it.
	ToolChanges []ToolChange `cbor:"440,keyasint,omitempty"`
	// Update is set only in an instruction, which outlasts a summary.
	Update *Update `cbor:"441,keyasint,omitempty"`
	// Images is in the order of Texts. All copies of the item share its elements.
	Images []*Image `cbor:"750,keyasint,omitempty"`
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

func (i *Item) isInstruction() bool { return isInstructionRole(i.Role) }

// attributionPrefix starts a line that Claude Code puts in front of its system prompt. The line
// addresses the server and changes between requests, so in a prompt it would defeat the cache.
const attributionPrefix = "x-anthropic-billing-header:"

// joinTexts returns the text that the model sees.
func (i *Item) joinTexts(separator string) string {
	texts := i.Texts
	if i.isInstruction() && len(texts) > 0 && strings.HasPrefix(texts[0], attributionPrefix) {
		_, remainder, _ := strings.Cut(texts[0], "\n")
		texts = append([]string{remainder}, texts[1:]...)
	}
	return JoinParts(texts, separator)
}

// JoinParts puts separator between content parts that no line feed or image separates already. A model's
// template has its own markup around an image.
func JoinParts(texts []string, separator string) string {
	if len(texts) == 1 {
		return texts[0]
	}
	isBoundary := func(character byte) bool { return character == '\n' || character == imageMarker[0] }
	var joined strings.Builder
	for _, text := range texts {
		if joined.Len() > 0 && text != "" && !isBoundary(text[0]) && !isBoundary(joined.String()[joined.Len()-1]) {
			joined.WriteString(separator)
		}
		joined.WriteString(text)
	}
	return joined.String()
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

// GroupItems returns items as messages, in their order and without a separator between text parts.
func GroupItems(items []Item) []engine.Message { return groupItems(items, "") }

func groupItems(items []Item, separator string) []engine.Message {
	messages := make([]engine.Message, 0, len(items))
	for index := range items {
		item := &items[index]
		if item.Update != nil && len(item.Texts) == 0 {
			continue
		}
		if len(messages) == 0 || !item.belongsTo(&messages[len(messages)-1]) {
			messages = append(messages, engine.Message{Role: item.getRole(), Tokens: item.Tokens})
		}
		message := &messages[len(messages)-1]
		text := item.joinTexts(separator)
		switch item.Kind {
		case KindText:
			message.Name = item.Name
			message.Text += text
		case KindReasoning:
			message.Reasoning += text
		case KindToolCall:
			message.ToolCalls = append(message.ToolCalls, engine.ToolCall{ID: item.CallID, Name: item.Name, Arguments: text})
		case KindToolResult:
			message.ToolCallID, message.Name = item.CallID, item.Name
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
