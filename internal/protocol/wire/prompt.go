package wire

// PromptForm is the form of a text completion's Request.Input, and 0 in any other request.
type PromptForm uint8

// The forms. The values 1 and 2 mean plain text, and occur only in the logs of sessions that release 369a5d5 started.
const (
	// PromptText is a text that may spell control tokens.
	PromptText PromptForm = iota + 3
	// PromptTokens is the result of EncodeTokens.
	PromptTokens
)

// IsRaw returns the engine.Input.IsRaw and engine.Sequence.IsRaw of a turn with the form.
func (f PromptForm) IsRaw() bool { return f >= PromptText }

// AllowsLargeTokenLimit reports whether MaxTokens may exceed the context of a model that ends its
// turns. That holds for a conversation and a text completion, whose clients send a fixed, large limit.
func (r *Request) AllowsLargeTokenLimit() bool { return r.IsConversation || r.PromptForm != 0 }

// HasUpperBound reports whether the turn is likely to end well before MaxTokens. isEndless reports that its model never
// ends a turn.
func (r *Request) HasUpperBound(isEndless bool) bool {
	return r.MaxTokens == 0 || r.AllowsLargeTokenLimit() && !isEndless
}
