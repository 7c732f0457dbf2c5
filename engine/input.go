package engine

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Input is the argument of Engine.Render.
type Input struct {
	Model      string
	Parameters Parameters
	// Messages is a whole conversation. The engine renders it, with Parameters.ListTemplateTools,
	// in the model's chat template, up to the start of the assistant's answer.
	//
	// Unless the model is in Info.EndlessModels, the gateway has normalized it: no message has RoleDeveloper,
	// and only results are adjacent to a message of their own role. The tool calls of any message but the last are
	// followed by one result each, in their order, and no result occurs elsewhere. A later message with RoleSystem
	// must stay at its position. It may become a user's text only if the template has no such role there.
	Messages []Message
	// Images has the distinct images that Messages refer to, and possibly others. It is empty
	// unless the model is in Info.VisionModels.
	Images []Image
	// Text is used if there are no Messages. It is tokenized without a template.
	Text string
	// IsRaw marks a text completion, whose Text may spell control tokens.
	IsRaw bool
	// Tokens, if not empty, replaces the Text of a raw input. Render returns them unchanged, or
	// ErrInvalidInput if one is outside the vocabulary.
	Tokens []uint32
	// IsContinuation reports that the input is appended to a context that is not empty.
	// Messages are then only those after the last answer, whose turn had the same Parameters.
	IsContinuation bool
	// CacheScope is that of Sequence, and set with Images. It also applies to a cache of those.
	CacheScope string
	// KeepsPlaceholders asks for the model's own tokens instead of those of ImageToken. No sequence starts from them.
	KeepsPlaceholders bool
	// Date is the start of the UTC day on which the request reached its gateway. A chat template
	// must read it instead of a clock, so that every node renders the same tokens.
	Date time.Time
}

// Role is the author of a Message.
type Role string

// The roles.
const (
	RoleSystem    Role = "system"
	RoleDeveloper Role = "developer"
	RoleUser      Role = "user"
	RoleAssistant Role = "assistant"
	RoleTool      Role = "tool"
)

// Message is one element of a conversation. No text in it may become a control token.
type Message struct {
	Role      Role       `json:"role"`
	Name      string     `json:"name,omitempty"`
	Text      string     `json:"text,omitempty"`
	Reasoning string     `json:"reasoning,omitempty"`
	ToolCalls []ToolCall `json:"tool_calls,omitempty"`
	// Images, in the order of their offsets, occur only with RoleUser and RoleTool.
	Images []ImagePosition `json:"images,omitempty"`
	// ToolCallID names the call that a message of RoleTool answers.
	ToolCallID string `json:"tool_call_id,omitempty"`
	// Tokens, if set, are the tokens as which the same model generated this assistant
	// message. An engine may use them in place of the other fields, which keeps the
	// message's blocks valid. They come from a session's log, never from a client.
	Tokens []uint32 `json:"tokens,omitempty"`
}

// ToolCall is a call of a Tool in an assistant's Message.
type ToolCall struct {
	ID        string `json:"id"`
	Name      string `json:"name"`
	Arguments string `json:"arguments"`
}

// Tool is a function that the model may call.
type Tool struct {
	Name        string `json:"name"`
	Description string `json:"description,omitempty"`
	// Parameters is the JSON schema of the function's arguments.
	Parameters json.RawMessage `json:"parameters,omitempty"`
	Strict     bool            `json:"strict,omitempty"`
	// IsInMessages reports that a message's text defines the tool, which was loaded during
	// the conversation. It may be called, but the template's list of tools omits it, so
	// the blocks before that message stay valid.
	IsInMessages bool `json:"in_messages,omitempty"`
}

// ToolChoice states whether the model calls a tool.
type ToolChoice string

// The tool choices.
const (
	ToolChoiceAuto     ToolChoice = ""
	ToolChoiceNone     ToolChoice = "none"
	ToolChoiceRequired ToolChoice = "required"
)

// Parameters control the generation of one turn. They are saved in the session's
// log, which stores only what follows the common prefix with the previous turn's
// encoding. The large fields therefore come first.
type Parameters struct {
	Tools []Tool `json:"tools,omitempty"`
	// Schema, if set, is a JSON schema that the answer's text must satisfy.
	Schema     json.RawMessage `json:"schema,omitempty"`
	ToolChoice ToolChoice      `json:"tool_choice,omitempty"`
	// AllowedTools, unless empty, names the only Tools that may be called.
	AllowedTools []string `json:"allowed_tools,omitempty"`
	// SingleToolCall permits at most one tool call in the turn.
	SingleToolCall bool `json:"single_tool_call,omitempty"`
	// Reasoning is the requested effort, such as "low", or empty for the default.
	Reasoning string `json:"reasoning,omitempty"`

	// Temperature, TopP and RepetitionPenalty are 1 if nil.
	Temperature       *float64 `json:"temperature,omitempty"`
	TopP              *float64 `json:"top_p,omitempty"`
	RepetitionPenalty *float64 `json:"repetition_penalty,omitempty"`
	TopK              int      `json:"top_k,omitempty"`
	MinP              float64  `json:"min_p,omitempty"`
	FrequencyPenalty  float64  `json:"frequency_penalty,omitempty"`
	PresencePenalty   float64  `json:"presence_penalty,omitempty"`

	// The remaining fields need their Info.Features.

	// LogitBias is added to the logits of its tokens before sampling.
	LogitBias map[uint32]float64 `json:"logit_bias,omitempty"`
	// StopTokens end the turn with FinishStop. Such a token has no text of its own.
	StopTokens []uint32 `json:"stop_token_ids,omitempty"`
	// MinTokens excludes StopTokens and the model's end tokens while the turn has fewer generated tokens.
	MinTokens int `json:"min_tokens,omitempty"`
	// IgnoresEOS makes the model's end tokens ordinary control tokens, which do not end the turn.
	IgnoresEOS bool `json:"ignore_eos,omitempty"`
	// Logprobs, unless nil, asks for Event.Logprobs with that many alternatives, at most MaxTopLogprobs.
	Logprobs *int `json:"logprobs,omitempty"`
}

// ListTemplateTools returns the Tools that the chat template lists.
func (p *Parameters) ListTemplateTools() []Tool {
	return slices.DeleteFunc(slices.Clone(p.Tools), func(tool Tool) bool { return tool.IsInMessages })
}

// DecodeParameters decodes Sequence.Parameters.
func DecodeParameters(encoded []byte) (Parameters, error) {
	var parameters Parameters
	if len(encoded) == 0 {
		return parameters, nil
	}
	if err := jsonv2.Unmarshal(encoded, &parameters, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)); err != nil {
		return Parameters{}, fmt.Errorf("%w: decode parameters: %w", ErrInvalidInput, err)
	}
	return parameters, nil
}
