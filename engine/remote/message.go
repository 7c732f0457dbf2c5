// Package remote runs an engine in a process of its own. Start is the node's side, and
// Serve is the engine's. README.md specifies what they exchange.
package remote

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

// protocolVersion changes only if ignoring a new field or message type would be wrong.
const protocolVersion = 1

// The file descriptors that an engine process inherits.
const (
	socketDescriptor  = 3
	stagingDescriptor = 4
)

// The types of the node's messages.
const (
	typeRender       = "render"
	typeCancelRender = "cancel_render"
	typeStart        = "start"
	typeAllow        = "allow"
	typeClose        = "close"
	typeReadDone     = "read_done"
	typeWriteDone    = "write_done"
)

// The types of the engine's messages.
const (
	typeHello     = "hello"
	typeHeartbeat = "heartbeat"
	typeRendered  = "rendered"
	typeRead      = "read"
	typeWrite     = "write"
	typeProgress  = "progress"
	typeToken     = "token"
	typeClosed    = "closed"
)

// message has the fields of all types. An absent field has its zero value.
type message struct {
	Type string `cbor:"type"`
	// ID names a sequence or a render request.
	ID uint64 `cbor:"id,omitempty"`

	Version            int          `cbor:"version,omitempty"`
	HeartbeatTimeoutMS int64        `cbor:"heartbeat_timeout_ms,omitempty"`
	Info               *encodedInfo `cbor:"info,omitempty"`

	Model          string `cbor:"model,omitempty"`
	Parameters     []byte `cbor:"parameters,omitempty"`
	Messages       []byte `cbor:"messages,omitempty"`
	Text           string `cbor:"text,omitempty"`
	IsContinuation bool   `cbor:"is_continuation,omitempty"`
	IsRaw          bool   `cbor:"is_raw,omitempty"`
	Date           int64  `cbor:"date,omitempty"`

	Seed        uint64 `cbor:"seed,omitempty"`
	Tokens      []byte `cbor:"tokens,omitempty"`
	OutputStart int    `cbor:"output_start,omitempty"`
	MaxTokens   int    `cbor:"max_tokens,omitempty"`
	State       []byte `cbor:"state,omitempty"`
	IsRebuild   bool   `cbor:"is_rebuild,omitempty"`
	CacheScope  string `cbor:"cache_scope,omitempty"`
	Limit       int    `cbor:"limit,omitempty"`

	BlockIndex int `cbor:"block_index,omitempty"`
	BlockCount int `cbor:"block_count,omitempty"`
	Offset     int `cbor:"offset,omitempty"`

	Token  uint32         `cbor:"token,omitempty"`
	Deltas []encodedDelta `cbor:"deltas,omitempty"`
	Finish engine.Finish  `cbor:"finish,omitempty"`

	Error             string `cbor:"error,omitempty"`
	IsInvalidInput    bool   `cbor:"is_invalid_input,omitempty"`
	IsContextTooLarge bool   `cbor:"is_context_too_large,omitempty"`
}

type encodedDelta struct {
	Kind engine.DeltaKind `cbor:"kind"`
	Text string           `cbor:"text"`
}

type encodedInfo struct {
	Models            []string `cbor:"models"`
	EndlessModels     []string `cbor:"endless_models,omitempty"`
	Fingerprint       string   `cbor:"fingerprint"`
	BlockSize         int      `cbor:"block_size"`
	TokensPerBlock    int      `cbor:"tokens_per_block"`
	TokensPerStep     int      `cbor:"tokens_per_step,omitempty"`
	ExportLagTokens   int      `cbor:"export_lag_tokens,omitempty"`
	PrefillRate       float64  `cbor:"prefill_rate,omitempty"`
	StateSize         int      `cbor:"state_size"`
	IsExact           bool     `cbor:"is_exact"`
	RendersSuffix     bool     `cbor:"renders_suffix,omitempty"`
	SupportsRaw       bool     `cbor:"supports_raw,omitempty"`
	NeedsPacing       bool     `cbor:"needs_pacing,omitempty"`
	MaxSequences      int      `cbor:"max_sequences"`
	MaxContextTokens  int      `cbor:"max_context_tokens"`
	CacheTokens       int      `cbor:"cache_tokens,omitempty"`
	ProgressTimeoutMS int64    `cbor:"progress_timeout_ms"`
}

func encodeInfo(info engine.Info) *encodedInfo {
	return &encodedInfo{
		Models: info.Models, EndlessModels: info.EndlessModels, Fingerprint: info.Fingerprint,
		BlockSize: info.BlockSize, TokensPerBlock: info.TokensPerBlock, StateSize: info.StateSize, IsExact: info.IsExact, RendersSuffix: info.RendersSuffix,
		MaxSequences: info.MaxSequences, MaxContextTokens: info.MaxContextTokens, CacheTokens: info.CacheTokens,
		TokensPerStep: info.TokensPerStep, ExportLagTokens: info.ExportLagTokens, PrefillRate: info.PrefillRate,
		SupportsRaw: info.SupportsRaw, NeedsPacing: info.NeedsPacing, ProgressTimeoutMS: info.ProgressTimeout.Milliseconds(),
	}
}

func decodeInfo(info *encodedInfo) engine.Info {
	return engine.Info{
		Models: info.Models, EndlessModels: info.EndlessModels, Fingerprint: info.Fingerprint,
		BlockSize: info.BlockSize, TokensPerBlock: info.TokensPerBlock, StateSize: info.StateSize, IsExact: info.IsExact, RendersSuffix: info.RendersSuffix,
		MaxSequences: info.MaxSequences, MaxContextTokens: info.MaxContextTokens, CacheTokens: info.CacheTokens,
		TokensPerStep: info.TokensPerStep, ExportLagTokens: info.ExportLagTokens, PrefillRate: info.PrefillRate,
		SupportsRaw: info.SupportsRaw, NeedsPacing: info.NeedsPacing, ProgressTimeout: time.Duration(info.ProgressTimeoutMS) * time.Millisecond,
	}
}

func encodeTokens(tokens []uint32) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, tokens) // A slice of integers cannot fail.
	return encoded
}

func decodeTokens(encoded []byte) []uint32 {
	tokens := make([]uint32, len(encoded)/4)
	_, _ = binary.Decode(encoded, binary.LittleEndian, tokens) // encoded is long enough.
	return tokens
}

// engineError is an error that the engine process has reported.
type engineError struct {
	text                              string
	isInvalidInput, isContextTooLarge bool
}

func (e engineError) Error() string { return e.text }

func (e engineError) Is(target error) bool {
	return e.isInvalidInput && (target == engine.ErrInvalidInput || (e.isContextTooLarge && target == engine.ErrContextTooLarge))
}

func (m *message) isCopy() bool { return m.Type == typeRead || m.Type == typeWrite }

func (m *message) setError(err error) {
	if err != nil {
		m.Error = engine.TruncateError(err).Error()
		m.IsInvalidInput = errors.Is(err, engine.ErrInvalidInput)
		m.IsContextTooLarge = errors.Is(err, engine.ErrContextTooLarge)
	}
}

func (m *message) getError() error {
	if m.Error == "" {
		return nil
	}
	return engineError{text: m.Error, isInvalidInput: m.IsInvalidInput, isContextTooLarge: m.IsContextTooLarge}
}

func encodeCommand(command engine.Command) *message {
	m := &message{Type: typeAllow, ID: uint64(command.ID), Limit: command.Limit}
	if command.Kind == engine.CommandClose {
		m.Type = typeClose
	}
	if sequence := command.Sequence; command.Kind == engine.CommandStart {
		m.Type = typeStart
		m.Model = sequence.Model
		m.Seed = sequence.Seed
		m.Parameters = sequence.Parameters
		m.Tokens = encodeTokens(sequence.Tokens)
		m.OutputStart = sequence.OutputStart
		m.MaxTokens = sequence.MaxTokens
		m.State = sequence.State
		m.BlockCount = sequence.Blocks.Len()
		m.IsRebuild = sequence.IsRebuild
		m.IsRaw = sequence.IsRaw
		m.CacheScope = sequence.CacheScope
	}
	return m
}

func decodeSequence(m *message, blocks engine.Blocks) *engine.Sequence {
	return &engine.Sequence{
		Model: m.Model, Seed: m.Seed, Parameters: m.Parameters, Tokens: decodeTokens(m.Tokens),
		OutputStart: m.OutputStart, MaxTokens: m.MaxTokens, State: m.State, Blocks: blocks, IsRebuild: m.IsRebuild,
		IsRaw: m.IsRaw, CacheScope: m.CacheScope,
	}
}

func encodeEvent(event engine.Event) *message {
	m := &message{Type: typeProgress, ID: uint64(event.ID)}
	if event.Kind == engine.EventClosed {
		m.Type = typeClosed
		m.setError(event.Err)
	}
	if event.Kind == engine.EventToken {
		m.Type = typeToken
		m.Token = event.Token
		m.Text = string(event.Text)
		m.Finish = event.Finish
		m.State = bytes.Clone(event.State)
		for _, delta := range event.Deltas {
			m.Deltas = append(m.Deltas, encodedDelta{Kind: delta.Kind, Text: string(delta.Text)})
		}
	}
	return m
}

func decodeToken(m *message) (engine.Event, error) {
	event := engine.Event{Kind: engine.EventToken, ID: engine.SequenceID(m.ID), Token: m.Token, Text: []byte(m.Text), Finish: m.Finish, State: m.State}
	if m.Finish > engine.FinishToolCalls {
		return event, fmt.Errorf("token message has the unknown finish %d", m.Finish)
	}
	for _, delta := range m.Deltas {
		if delta.Kind < engine.DeltaReasoning || delta.Kind > engine.DeltaToolArguments {
			return event, fmt.Errorf("token message has a delta of the unknown kind %d", delta.Kind)
		}
		event.Deltas = append(event.Deltas, engine.Delta{Kind: delta.Kind, Text: []byte(delta.Text)})
	}
	return event, nil
}
