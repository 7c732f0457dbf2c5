// Package prefix finds the sessions that hold a prefix of an input, without a central index.
//
// A gateway reduces each input to a wire.Signature. The signature's anchors select a few
// nodes on a Ring, each of which keeps an Index of hints. Hints are only advice: an owner
// compares the tokens before it continues a session, and blocks are shared by their keys.
// A wrong, outdated or lost hint therefore costs time, and never changes an answer.
package prefix

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// rootLength is the number of bytes that RootAnchor covers, and so the shortest prefix
	// that is found between two conversations.
	rootLength = 256
	// A signature has hashes at 2^precisionBits multiples of each power of two, near the
	// input's start and near its end.
	precisionBits = 2
	// maxTurnEnds is the number of earlier turns at whose ends a signature has hashes.
	maxTurnEnds = 4
	// separator precedes each field of an input.
	separator = "\x00"
)

// content is an input as a sequence of bytes that only grows when its last message does.
type content struct {
	parts  []string
	length int
	// turnEnds are the lengths of the conversation's earlier inputs.
	turnEnds []int
}

func (c *content) appendFields(fields ...string) {
	for _, field := range fields {
		if field != "" {
			c.parts = append(c.parts, separator, field)
			c.length += len(separator) + len(field)
		}
	}
}

// appendMessages omits reasoning, which clients often drop from earlier turns.
func (c *content) appendMessages(messages []engine.Message) {
	c.parts = slices.Grow(c.parts, 4*len(messages)) // a role and a text, each with its separator
	hasUserMessage := false
	for index := range messages {
		message := &messages[index]
		if hasUserMessage && message.Role == engine.RoleAssistant && messages[index-1].Role != engine.RoleAssistant {
			c.turnEnds = append(c.turnEnds, c.length)
		}
		hasUserMessage = hasUserMessage || message.Role == engine.RoleUser
		c.appendFields(string(message.Role), message.Name, message.ToolCallID)
		offset := 0
		for _, image := range message.Images {
			c.appendFields(message.Text[offset:image.Offset], string(image.Digest[:]))
			offset = image.Offset
		}
		c.appendFields(message.Text[offset:])
		for _, call := range message.ToolCalls {
			c.appendFields(call.ID, call.Name, call.Arguments)
		}
	}
}

func readContent(request *wire.Request) (*content, error) {
	tools, messages := request.Tools, request.Messages
	if messages == nil {
		text, _ := request.SplitParameters()
		parameters, err := engine.DecodeParameters(text)
		if err == nil && request.IsConversation {
			messages, err = wire.DecodeMessages(request.Input)
		}
		if err != nil {
			return nil, err
		}
		tools = parameters.ListTemplateTools()
	}
	c := &content{}
	for _, tool := range tools {
		c.appendFields(tool.Name, tool.Description, string(tool.Parameters))
	}
	if request.IsConversation {
		c.appendMessages(messages)
	} else {
		c.appendFields(string(request.Input))
	}
	return c, nil
}

// listOffsets returns the lengths of the prefixes to hash, in increasing order. If one input
// extends another, all of its offsets within the shorter one are offsets of that one too.
func (c *content) listOffsets() []int {
	offsets := slices.Concat(c.turnEnds[:min(len(c.turnEnds), 1)], c.turnEnds[max(len(c.turnEnds)-maxTurnEnds, 0):], []int{c.length})
	for offset := rootLength; offset < c.length; offset += max(1<<(bits.Len(uint(offset))-1-precisionBits), rootLength) {
		offsets = append(offsets, offset)
	}
	for step := rootLength; step < c.length; step *= 2 {
		for multiple := c.length / step; multiple > max(c.length/step-1<<precisionBits, 0); multiple-- {
			offsets = append(offsets, multiple*step)
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

// hashPrefixes returns the hashes of scope followed by the content up to each of offsets.
func (c *content) hashPrefixes(scope string, offsets []int) []uint64 {
	hasher, hashes, position := xxh3.New(), make([]uint64, 0, len(offsets)), 0
	_, _ = hasher.WriteString(scope)
	for _, part := range c.parts {
		for part != "" {
			size := min(len(part), offsets[len(hashes)]-position)
			_, _ = hasher.WriteString(part[:size])
			part = part[size:]
			position += size
			if position == offsets[len(hashes)] {
				hashes = append(hashes, hasher.Sum64())
			}
		}
	}
	return hashes
}

// GetTenant returns the tenant of a session's key; see wire.Request.Key.
func GetTenant(key string) string {
	name, _, _ := strings.Cut(key, "/")
	return name
}

// ComputeSignature returns the signature of a create, or the zero value if its input is
// empty or malformed. Its cost is proportional to the input.
func ComputeSignature(request *wire.Request) wire.Signature {
	c, err := readContent(request)
	if err != nil || c.length == 0 {
		return wire.Signature{}
	}
	signature := wire.Signature{Length: c.length, Offsets: c.listOffsets(), IsContinuable: request.KeyIsNew && request.Nonce != 0}
	scope := GetTenant(request.Key) + "/" + request.Model
	if request.CacheSalt != 0 {
		scope = fmt.Sprint(request.CacheSalt, "/", scope)
	}
	signature.Hashes = c.hashPrefixes(scope, signature.Offsets)
	if index := slices.Index(signature.Offsets, rootLength); index >= 0 {
		signature.RootAnchor = signature.Hashes[index]
	}
	if request.IsConversation {
		signature.FirstTurnLength = append(c.turnEnds, c.length)[0]
		signature.ConversationAnchor = signature.Hashes[slices.Index(signature.Offsets, signature.FirstTurnLength)]
	}
	if len(c.turnEnds) > 0 {
		signature.LastTurnLength = c.turnEnds[len(c.turnEnds)-1]
	}
	if signature.RootAnchor == 0 && signature.ConversationAnchor == 0 {
		return wire.Signature{}
	}
	return signature
}
