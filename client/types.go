package client

import "encoding/json"

// CreateRequest describes a session and its first turn.
type CreateRequest struct {
	// ID is 1 to 128 characters of A-Z, a-z, 0-9, "_" and "-". If it is empty the
	// client generates one, so that a retry cannot create a second session. It also
	// avoids a failed cell, on which an ID of the caller's may depend.
	ID     string `json:"id"`
	Model  string `json:"model"`
	Prompt string `json:"prompt"`
	// MaxTokens of 0 lets the model end the turn, which fake and fake-random never do.
	MaxTokens int `json:"max_tokens,omitempty"`
	// Seed of 0 selects a random seed, except for fake and fake-random.
	Seed uint64 `json:"seed,omitempty"`
	Options
}

// TurnRequest describes a session's next turn.
type TurnRequest struct {
	// After is the ID of the previous turn's done event.
	After     uint64 `json:"after"`
	Input     string `json:"input"`
	MaxTokens int    `json:"max_tokens,omitempty"`
	Options
}

// Options control the generation of one turn. The next turn does not inherit them.
type Options struct {
	// Stop ends the turn at the token that completes one of these strings.
	Stop []string `json:"stop,omitempty"`
	// Temperature, TopP and RepetitionPenalty are 1 if nil.
	Temperature       *float64 `json:"temperature,omitempty"`
	TopP              *float64 `json:"top_p,omitempty"`
	RepetitionPenalty *float64 `json:"repetition_penalty,omitempty"`
	TopK              int      `json:"top_k,omitempty"`
	MinP              float64  `json:"min_p,omitempty"`
	FrequencyPenalty  float64  `json:"frequency_penalty,omitempty"`
	PresencePenalty   float64  `json:"presence_penalty,omitempty"`

	Tools []Tool `json:"tools,omitempty"`
	// ToolChoice is "auto", which is the default, "none" or "required".
	ToolChoice string `json:"tool_choice,omitempty"`
	// ParallelToolCalls is true if nil.
	ParallelToolCalls *bool   `json:"parallel_tool_calls,omitempty"`
	Format            *Format `json:"response_format,omitempty"`
	// ReasoningEffort is a value such as "none", "low" or "high".
	ReasoningEffort string `json:"reasoning_effort,omitempty"`
	// ServiceTier is "priority", "flex" or "default", which is the default.
	ServiceTier string `json:"service_tier,omitempty"`
}

// Tool is a function that the model may call.
type Tool struct {
	Name        string `json:"name"`
	Description string `json:"description,omitempty"`
	// Parameters is the JSON schema of the function's arguments.
	Parameters json.RawMessage `json:"parameters,omitempty"`
}

// Format constrains the text of a turn.
type Format struct {
	// Type is "json_object", or "json_schema" with a Schema.
	Type   string          `json:"type"`
	Schema json.RawMessage `json:"schema,omitempty"`
}

// Values of Delta.Type.
const (
	// DeltaReasoning continues the model's reasoning.
	DeltaReasoning = "reasoning"
	// DeltaToolName starts a tool call, with the whole name of its function.
	DeltaToolName = "tool_name"
	// DeltaToolArguments continues the JSON arguments of the latest tool call.
	DeltaToolArguments = "tool_arguments"
)

// Delta is a token's output that is not part of the answer's text.
type Delta struct {
	Type string `json:"type"`
	Text string `json:"text"`
}

// Event is a token or the end of a turn.
type Event struct {
	// ID counts from 1 across all turns of a session.
	ID     uint64  `json:"-"`
	Token  uint32  `json:"token"`
	Text   string  `json:"text"`
	Deltas []Delta `json:"deltas,omitempty"`
	// Done is set on the last event of a turn, which carries no token.
	Done *Done `json:"-"`
}

// Done summarizes a finished turn.
type Done struct {
	// FinishReason is "length", "stop", "tool_calls" or "cancelled".
	FinishReason  string `json:"finish_reason"`
	InputTokens   int    `json:"input_tokens"`
	OutputTokens  int    `json:"output_tokens"`
	ContextTokens int    `json:"context_tokens"`
}

// Values of Status.State.
const (
	StateGenerating = "generating"
	StateIdle       = "idle"
	StateFailed     = "failed"
)

// Values of Status.Protection.
const (
	// ProtectionFull means that every buddy has the log, and enough blocks to continue within the pause limit.
	// An idle session also reports it if blocks were evicted, which lowers Status.CompleteCopies.
	ProtectionFull = "full"
	// ProtectionLog means that the operator has other nodes keep only the log, so a failover prefills the context again.
	ProtectionLog = "log"
	// ProtectionRepairing means that the session lacks its third node, or that a buddy still lacks blocks.
	ProtectionRepairing = "repairing"
	// ProtectionStored means that the session is only in the store, and returns to a node at its next turn.
	ProtectionStored = "stored"
)

// Status is the state of a session.
type Status struct {
	ID            string   `json:"id"`
	State         string   `json:"state"`
	Cell          string   `json:"cell"`
	Epoch         uint64   `json:"epoch"`
	Owner         string   `json:"owner"`
	Buddies       []string `json:"buddies"`
	Protection    string   `json:"protection"`
	SameRack      bool     `json:"same_rack"`
	LastEventID   uint64   `json:"last_event_id"`
	ContextTokens int      `json:"context_tokens"`
	// Standby is empty while the session has no third voter, or has two buddies.
	Standby string `json:"standby"`
	// CompleteCopies counts the nodes that could continue without recomputing the context.
	CompleteCopies int `json:"complete_copies"`
}
