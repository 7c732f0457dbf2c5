package wire

import "bytes"

// ReasoningTags tells how a text completion, which has no field for reasoning, restores the tags
// that an engine removes when it separates reasoning from text.
type ReasoningTags uint8

// The values of ReasoningTags.
const (
	// TagsNone keeps the reasoning apart from the text.
	TagsNone ReasoningTags = iota
	TagsBoth
	// TagsEnd follows a prompt that ends with the start tag.
	TagsEnd
)

const reasoningStart, reasoningEnd = "<think>", "</think>"

// NewReasoningTags returns the tags of the text completion of prompt.
func NewReasoningTags(prompt []byte) ReasoningTags {
	if bytes.HasSuffix(bytes.TrimSpace(prompt), []byte(reasoningStart)) {
		return TagsEnd
	}
	return TagsBoth
}

// GetSeparator returns the text between two consecutive parts of the output. The first part
// counts as following text.
func (t ReasoningTags) GetSeparator(wasReasoning, isReasoning bool) string {
	switch {
	case wasReasoning && !isReasoning && t != TagsNone:
		return "\n" + reasoningEnd + "\n\n"
	case isReasoning && !wasReasoning && t == TagsBoth:
		return reasoningStart + "\n"
	default:
		return ""
	}
}

// AllowsLargeTokenLimit reports whether MaxTokens may exceed the context of a model that ends its
// turns. That holds for a conversation and a text completion, whose clients send a fixed, large limit.
func (r *Request) AllowsLargeTokenLimit() bool {
	return r.IsConversation || r.ReasoningTags != TagsNone
}
