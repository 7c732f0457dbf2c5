// Package remote runs an engine in a process of its own. Start is the node's side, and
// Serve is the engine's. README.md specifies what they exchange.
package remote

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
)

// The protocol's versions. One is added only if ignoring a new field or message type would be wrong.
const (
	blocksVersion = 1
	groupsVersion = 2
)

// The file descriptors that an engine process inherits.
const (
	socketDescriptor      = 3
	stagingDescriptor     = 4
	blockMemoryDescriptor = 5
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
	typeImage        = "image"
	typeLocated      = "located"
)

// The types of the engine's messages.
const (
	typeHello     = "hello"
	typeHeartbeat = "heartbeat"
	typeRendered  = "rendered"
	typeRead      = "read"
	typeWrite     = "write"
	typeLocate    = "locate"
	typeReadImage = "read_image"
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

	Model             string `cbor:"model,omitempty"`
	Parameters        []byte `cbor:"parameters,omitempty"`
	Messages          []byte `cbor:"messages,omitempty"`
	Text              string `cbor:"text,omitempty"`
	IsContinuation    bool   `cbor:"is_continuation,omitempty"`
	IsRaw             bool   `cbor:"is_raw,omitempty"`
	KeepsPlaceholders bool   `cbor:"keeps_placeholders,omitempty"`
	Date              int64  `cbor:"date,omitempty"`

	Seed        uint64 `cbor:"seed,omitempty"`
	Tokens      []byte `cbor:"tokens,omitempty"`
	OutputStart int    `cbor:"output_start,omitempty"`
	MaxTokens   int    `cbor:"max_tokens,omitempty"`
	State       []byte `cbor:"state,omitempty"`
	IsPlainText bool   `cbor:"is_plain_text,omitempty"`
	IsRebuild   bool   `cbor:"is_rebuild,omitempty"`
	CacheScope  string `cbor:"cache_scope,omitempty"`
	Limit       int    `cbor:"limit,omitempty"`

	Images []string `cbor:"images,omitempty"`
	Digest string   `cbor:"digest,omitempty"`
	Data   []byte   `cbor:"data,omitempty"`

	BlockIndex int `cbor:"block_index,omitempty"`
	BlockCount int `cbor:"block_count,omitempty"`
	Offset     int `cbor:"offset,omitempty"`

	RestorePosition   int              `cbor:"restore_position,omitempty"`
	Objects           []encodedObjects `cbor:"objects,omitempty"`
	SnapshotSpacing   int              `cbor:"snapshot_spacing,omitempty"`
	SnapshotPositions []int            `cbor:"snapshot_positions,omitempty"`
	Group             int              `cbor:"group,omitempty"`
	ObjectIndex       int              `cbor:"object_index,omitempty"`
	ObjectCount       int              `cbor:"object_count,omitempty"`

	Token    uint32           `cbor:"token,omitempty"`
	Deltas   []encodedDelta   `cbor:"deltas,omitempty"`
	Logprobs []encodedLogprob `cbor:"logprobs,omitempty"`
	Finish   engine.Finish    `cbor:"finish,omitempty"`

	Preceding []message `cbor:"preceding,omitempty"`

	Error             string `cbor:"error,omitempty"`
	IsInvalidInput    bool   `cbor:"is_invalid_input,omitempty"`
	IsContextTooLarge bool   `cbor:"is_context_too_large,omitempty"`
}

type encodedDelta struct {
	Kind engine.DeltaKind `cbor:"kind"`
	Text string           `cbor:"text"`
}

type encodedLogprob struct {
	Token uint32  `cbor:"token"`
	Value float32 `cbor:"logprob"`
	Bytes []byte  `cbor:"bytes,omitempty"`
}

// encodedObjects lists consecutive objects of one group in the block memory.
type encodedObjects struct {
	FirstIndex  int    `cbor:"first_index,omitempty"`
	SegmentSize int    `cbor:"segment_size"`
	Offsets     []byte `cbor:"offsets,omitempty"`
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

func (m *message) isMemoryRequest() bool {
	return m.Type == typeRead || m.Type == typeWrite || m.Type == typeLocate
}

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
	m := &message{Type: typeAllow, ID: uint64(command.ID), Limit: command.Limit, SnapshotSpacing: command.Spacing}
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
		m.IsRaw, m.IsPlainText = sequence.IsRaw, sequence.IsPlainText
		m.CacheScope = sequence.CacheScope
		m.SnapshotSpacing, m.SnapshotPositions = sequence.Schedule.Spacing, sequence.Schedule.Positions
	}
	return m
}

func decodeSequence(m *message) *engine.Sequence {
	return &engine.Sequence{
		Model: m.Model, Seed: m.Seed, Parameters: m.Parameters, Tokens: decodeTokens(m.Tokens),
		OutputStart: m.OutputStart, MaxTokens: m.MaxTokens, State: m.State, IsRebuild: m.IsRebuild,
		IsRaw: m.IsRaw, IsPlainText: m.IsPlainText, CacheScope: m.CacheScope,
		RestorePosition: m.RestorePosition, Schedule: cachelayout.Schedule{Spacing: m.SnapshotSpacing, Positions: m.SnapshotPositions},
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
		for _, earlier := range event.Preceding {
			m.Preceding = append(m.Preceding, *encodeEvent(earlier))
		}
		for _, delta := range event.Deltas {
			m.Deltas = append(m.Deltas, encodedDelta{Kind: delta.Kind, Text: string(delta.Text)})
		}
		for _, logprob := range event.Logprobs {
			m.Logprobs = append(m.Logprobs, encodedLogprob{Token: logprob.Token, Value: logprob.Value, Bytes: bytes.Clone(logprob.Bytes)})
		}
	}
	return m
}

func decodeToken(m *message) (engine.Event, error) {
	event := engine.Event{Kind: engine.EventToken, ID: engine.SequenceID(m.ID), Token: m.Token, Text: []byte(m.Text), Finish: m.Finish, State: m.State}
	if m.Finish > engine.FinishToolCalls {
		return event, fmt.Errorf("token message has the unknown finish %d", m.Finish)
	}
	for index := range m.Preceding {
		earlier, err := decodeToken(&m.Preceding[index])
		if err != nil {
			return event, err
		}
		event.Preceding = append(event.Preceding, earlier)
	}
	for _, delta := range m.Deltas {
		if delta.Kind < engine.DeltaReasoning || delta.Kind > engine.DeltaToolArguments {
			return event, fmt.Errorf("token message has a delta of the unknown kind %d", delta.Kind)
		}
		event.Deltas = append(event.Deltas, engine.Delta{Kind: delta.Kind, Text: []byte(delta.Text)})
	}
	for _, logprob := range m.Logprobs {
		event.Logprobs = append(event.Logprobs, engine.Logprob(logprob))
	}
	return event, nil
}
