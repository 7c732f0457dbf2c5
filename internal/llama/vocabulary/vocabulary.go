// Package vocabulary describes the tokens of a model, independently of llama.cpp.
package vocabulary

// The tags in which models write their reasoning and their tool calls. A tag may be
// one token or several.
const (
	ReasoningStart = "<think>"
	ReasoningEnd   = "</think>"
	CallStart      = "<tool_call>"
	CallEnd        = "</tool_call>"
)

// A tool call is CallStart, BeforeName, the name, BeforeArguments, a JSON object,
// AfterArguments and CallEnd. This is the format of Hermes, Qwen2.5 and Qwen3.
const (
	BeforeName      = "\n{\"name\": \""
	BeforeArguments = "\", \"arguments\": "
	AfterArguments  = "}\n"
)

// ForeignCall describes how a model that was trained on another format starts a tool call. Its zero value describes none.
type ForeignCall struct {
	// ControlToken, unless nil, starts a call.
	ControlToken *uint32
	// Otherwise a call starts with BeforeName, the name and BeforeArguments, unless these are empty.
	BeforeName, BeforeArguments string
}

// Token is an entry of a Vocabulary.
type Token struct {
	// Text may start or end inside a UTF-8 character.
	Text string
	// IsEnd reports that the token ends a turn.
	IsEnd bool
	// IsControl marks a token that structures a conversation and is not shown.
	IsControl bool
	// IsAdded marks a visible token that Tokenize matches wherever its Text occurs.
	IsAdded bool
	// StripsLeft and StripsRight report that the token absorbs adjacent white space.
	StripsLeft, StripsRight bool
}

// Vocabulary is immutable and safe for concurrent use.
type Vocabulary struct {
	// Tokens is indexed by token ID.
	Tokens []Token
	// BeginID and EndID are the tokens around a text, or -1.
	BeginID, EndID int
	// NeedsBeginID reports that every context starts with BeginID.
	NeedsBeginID bool
	// Tokenize converts valid UTF-8 to tokens, none of which has IsControl.
	Tokenize func(text string) []uint32
}

// GetText returns the text of the token id, or "" for -1.
func (v *Vocabulary) GetText(id int) string {
	if id < 0 {
		return ""
	}
	return v.Tokens[id].Text
}

// Decode returns the text of ids, including that of control tokens.
func (v *Vocabulary) Decode(ids []uint32) string {
	var text []byte
	for _, id := range ids {
		text = append(text, v.Tokens[id].Text...)
	}
	return string(text)
}

// ContainsAll reports whether each of ids is a token.
func (v *Vocabulary) ContainsAll(ids []uint32) bool {
	for _, id := range ids {
		if int(id) >= len(v.Tokens) {
			return false
		}
	}
	return true
}
