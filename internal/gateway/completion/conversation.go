package completion

import (
	"cmp"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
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

func (i *Item) isInstruction() bool {
	return i.Role == engine.RoleSystem || i.Role == engine.RoleDeveloper
}

// attributionPrefix starts a line that Claude Code puts in front of its system prompt. The line
// addresses the server and changes between requests, so in a prompt it would defeat the cache.
const attributionPrefix = "x-anthropic-billing-header:"

// joinTexts returns the text that the model sees.
func (i *Item) joinTexts() string {
	if i.isInstruction() && len(i.Texts) > 0 && strings.HasPrefix(i.Texts[0], attributionPrefix) {
		_, remainder, _ := strings.Cut(i.Texts[0], "\n")
		return remainder + strings.Join(i.Texts[1:], "")
	}
	return strings.Join(i.Texts, "")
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
		text := item.joinTexts()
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

// NewWholeInput is NewConversationInput for items that start at the beginning of the
// conversation. It adds what the options tell the model: the request for a summary, and which tools it lacks.
func (o *Options) NewWholeInput(items []Item) wire.Request {
	if o.IsCompaction {
		items = append(slices.Clip(items), NewTextItem(engine.RoleUser, cmp.Or(o.SummaryPrompt, DefaultSummaryPrompt)))
	}
	note := o.tools.describeOmittedTools()
	if note == "" {
		return NewConversationInput(items)
	}
	first := NewTextItem(engine.RoleSystem, note)
	if len(items) > 0 && items[0].isInstruction() {
		first = items[0]
		first.Texts = slices.Concat(first.Texts, []string{"\n\n", note})
		items = items[1:]
	}
	return NewConversationInput(slices.Concat([]Item{first}, items))
}
