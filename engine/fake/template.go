package fake

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/caldera-inference/tandem/engine"
)

// markerStart and markerEnd enclose the name of a segment.
const markerStart, markerEnd = "\n<|", "|>\n"

// The segment names besides the roles of messages.
const (
	segmentName       = "name" // the author of the next segment
	segmentTools      = "tools"
	segmentToolCall   = "tool_call"
	segmentToolResult = "tool_result"
)

// prompt is the text of a conversation. Each segment is "\n<|NAME|>\nTEXT".
//
// "<|" in a text becomes "<||". No name starts with "|", so text cannot contain a marker.
type prompt struct{ text []byte }

var promptPool = sync.Pool{New: func() any { return new(prompt) }}

// RenderInput is Engine.Render, which depends on no setting.
func RenderInput(input engine.Input) ([]uint32, error) {
	if err := checkModel(input.Model); err != nil {
		return nil, fmt.Errorf("%w: %w", engine.ErrInvalidInput, err)
	}
	if err := checkParameters(input.Model, input.Parameters); err != nil {
		return nil, err
	}
	if len(input.Tokens) > 0 {
		return input.Tokens, nil // The vocabulary has every uint32.
	}
	if len(input.Messages) == 0 {
		return tokenizeText([]byte(input.Text)), nil
	}
	p := promptPool.Get().(*prompt)
	defer promptPool.Put(p)
	p.text = slices.Grow(p.text[:0], estimatePromptSize(input.Messages))
	if len(input.Parameters.Tools) > 0 && input.Parameters.ToolChoice != engine.ToolChoiceNone && !input.IsContinuation {
		if err := p.appendTools(input.Parameters.ListTemplateTools()); err != nil {
			return nil, err
		}
	}
	for _, message := range input.Messages {
		p.appendImages(message.Images)
		p.appendMessage(message)
	}
	p.appendMarker(string(engine.RoleAssistant))
	return tokenizeText(p.text), nil
}

func estimatePromptSize(messages []engine.Message) (size int) {
	const markerSize = 32
	for index := range messages {
		size += markerSize + len(messages[index].Text)
	}
	return size
}

// toolsCache saves the formatting of the tools that an agent sends with every turn.
var toolsCache, _ = lru.New[digest, string](32) // A positive size cannot fail.

func (p *prompt) appendTools(tools []engine.Tool) (err error) {
	hasher := sha256.New()
	for _, tool := range tools {
		fmt.Fprintf(hasher, "%d %d %d %t %s%s%s", len(tool.Name), len(tool.Description), len(tool.Parameters), tool.Strict,
			tool.Name, tool.Description, []byte(tool.Parameters))
	}
	key := digest(hasher.Sum(nil))
	text, isCached := toolsCache.Get(key)
	if !isCached {
		text, err = formatTools(tools)
		if err != nil {
			return err
		}
		toolsCache.Add(key, text)
	}
	p.appendSegment(segmentTools, text)
	return nil
}

// formatTools normalizes each schema: keys are sorted, and numbers keep their text.
func formatTools(tools []engine.Tool) (string, error) {
	type definition struct {
		Type        string         `json:"type"`
		Name        string         `json:"name"`
		Description string         `json:"description,omitempty"`
		Parameters  map[string]any `json:"parameters"`
		Strict      bool           `json:"strict"`
	}
	definitions := make([]definition, len(tools))
	for index, tool := range tools {
		definitions[index] = definition{Type: "function", Name: tool.Name, Description: tool.Description, Strict: tool.Strict}
		if len(tool.Parameters) == 0 {
			continue
		}
		decoder := json.NewDecoder(bytes.NewReader(tool.Parameters))
		decoder.UseNumber()
		if err := decoder.Decode(&definitions[index].Parameters); err != nil {
			return "", fmt.Errorf("%w: the parameters of tool %q must be a JSON object: %w", engine.ErrInvalidInput, tool.Name, err)
		}
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(definitions)
	return strings.TrimSuffix(text.String(), "\n"), err
}

func (p *prompt) appendMessage(message engine.Message) {
	if message.Role == engine.RoleTool {
		p.appendObjectSegment(segmentToolResult, field{"id", message.ToolCallID}, field{"output", message.Text})
		return
	}
	if message.Name != "" {
		p.appendSegment(segmentName, message.Name)
	}
	if message.Role == engine.RoleAssistant && len(message.Tokens) > 0 {
		p.appendGeneratedTokens(message.Tokens)
		return
	}
	if message.Role != engine.RoleAssistant || message.Text != "" {
		p.appendSegment(string(message.Role), message.Text)
	}
	for _, call := range message.ToolCalls {
		p.appendObjectSegment(segmentToolCall, field{"arguments", call.Arguments}, field{"id", call.ID}, field{"name", call.Name})
	}
}

// appendGeneratedTokens reproduces the context of the turn that generated tokens.
func (p *prompt) appendGeneratedTokens(tokens []uint32) {
	p.appendMarker(string(engine.RoleAssistant))
	p.alignToToken()
	for _, token := range tokens {
		p.text = binary.LittleEndian.AppendUint32(p.text, token)
	}
}

func (p *prompt) alignToToken() {
	for len(p.text)%tokenSize != 0 {
		p.text = append(p.text, 0)
	}
}

func (p *prompt) appendMarker(name string) {
	p.text = append(append(append(p.text, markerStart...), name...), markerEnd...)
}

func (p *prompt) appendSegment(name, text string) {
	p.appendMarker(name)
	p.text = append(p.text, text...)
	p.escapeText(len(p.text) - len(text))
}

type field struct{ name, value string }

func (p *prompt) appendObjectSegment(name string, fields ...field) {
	p.appendMarker(name)
	start := len(p.text)
	p.text = append(p.text, '{')
	for _, f := range fields {
		p.text = append(appendJSONString(p.text, f.name), ':')
		p.text = append(appendJSONString(p.text, f.value), ',')
	}
	p.text[len(p.text)-1] = '}'
	p.escapeText(start)
}

// escapeText escapes the text from offset start on.
func (p *prompt) escapeText(start int) {
	if text := p.text[start:]; bytes.Contains(text, []byte("<|")) {
		p.text = append(p.text[:start], bytes.ReplaceAll(text, []byte("<|"), []byte("<||"))...)
	}
}

// tokenizeText makes one token of every 4 bytes, and pads the last with zeros.
func tokenizeText(text []byte) []uint32 {
	tokens := make([]uint32, 0, (len(text)+tokenSize-1)/tokenSize)
	for ; len(text) >= tokenSize; text = text[tokenSize:] {
		tokens = append(tokens, binary.LittleEndian.Uint32(text))
	}
	if len(text) > 0 {
		var padded [tokenSize]byte
		copy(padded[:], text)
		tokens = append(tokens, binary.LittleEndian.Uint32(padded[:]))
	}
	return tokens
}
