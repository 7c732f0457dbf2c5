package wire

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

// EntryKind is the type of a log entry. A reader skips the kinds that it does not know.
type EntryKind uint8

// The entry kinds. EntryToken and EntryDone are events: each has an event ID.
const (
	EntryTurn EntryKind = iota + 1
	EntryToken
	EntryDone
	// EntryChecksums records the checksums of the next blocks of the context.
	EntryChecksums
	// EntryCached records how many of the turn's input tokens needed no prefill. A later one replaces it.
	EntryCached
	// EntryFault records that an engine failed while it ran the turn.
	EntryFault
	// EntryErase records that a turn was deleted.
	EntryErase
	// EntryStore starts or ends the writing of the log to the store.
	EntryStore
)

// FinishReason is the cause of a turn's end.
type FinishReason uint8

// The finish reasons.
const (
	FinishLength FinishReason = iota
	FinishCancelled
	FinishStop
	FinishToolCalls
)

// String returns the value of finish_reason in the session API.
func (r FinishReason) String() string {
	return [...]string{"length", "cancelled", "stop", "tool_calls"}[r]
}

// Entry is one element of a session's log. Its byte slices alias the decoded
// data, and only the fields of its kind are meaningful.
type Entry struct {
	Kind EntryKind

	// Token, Text, Deltas and Logprobs belong to EntryToken; see engine.Event.
	Token    uint32
	Text     []byte
	Deltas   []engine.Delta
	Logprobs Logprobs

	Checksums    []byte      // EntryChecksums, ChecksumSize bytes each
	CachedTokens int         // EntryCached
	TurnIndex    int         // EntryErase
	Done         Done        // EntryDone
	Turn         *Turn       // EntryTurn
	Store        *StoreEntry // EntryStore
	// IsAmbiguous marks an EntryFault that another input may have caused.
	IsAmbiguous bool
}

// Done is the last event of a turn.
type Done struct {
	Reason FinishReason
	// InputTokens is the length of the request's input, of which CachedTokens were
	// not prefilled.
	InputTokens, CachedTokens int
	OutputTokens              int
	ContextTokens             int
	// State is the engine's state, if the turn has a Source or is in the store; see Request.State.
	State       []byte
	Abandonment Abandonment
	// Refusal is the engine's message for AbandonmentInvalidInput.
	Refusal string
}

// KeyedBillProtocolVersion is the first whose nodes know Turn.KeyedBillID.
const KeyedBillProtocolVersion = 6

// Turn is the request that starts a turn. See Request for most of its fields.
type Turn struct {
	// Digest identifies the request, to tell a repetition from a conflict.
	Digest    uint64   `cbor:"1,keyasint,omitempty"`
	Model     string   `cbor:"2,keyasint,omitempty"`
	Seed      uint64   `cbor:"3,keyasint,omitempty"`
	MaxTokens int      `cbor:"4,keyasint,omitempty"`
	Lifetime  Lifetime `cbor:"5,keyasint,omitempty"`
	Stop      []string `cbor:"6,keyasint,omitempty"`
	Metadata  []byte   `cbor:"7,keyasint,omitempty"`
	Trace     Trace    `cbor:"8,keyasint,omitzero"`
	// InputTokens is the length of the request's input, which ends the context.
	InputTokens int       `cbor:"9,keyasint,omitempty"`
	Signature   Signature `cbor:"10,keyasint,omitzero"`
	// Fingerprint is a hash of the Member.Fingerprint of the nodes that may run the turn. A change
	// invalidates all earlier checksums.
	Fingerprint uint64 `cbor:"11,keyasint,omitempty"`
	// IsReserved reports that the members keep memory for all of MaxTokens, and not only for the next tokens.
	IsReserved bool `cbor:"100,keyasint,omitempty"`
	// HasNonce reports that the request had a Nonce, which none of the session API has.
	HasNonce bool `cbor:"130,keyasint,omitempty"`
	// KeyedNonce is the result of Request.GetKeyedNonce.
	KeyedNonce uint64 `cbor:"440,keyasint,omitempty"`
	// KeyedBillID is set with KeyedNonce if all nodes of the cell know it, and is equal in all turns of one idempotency key
	// and input. It replaces the UID in their usage records, and a random seed, so that a tenant
	// gets no other sample for that one bill.
	KeyedBillID UID `cbor:"900,keyasint,omitempty"`
	// CacheSalt and IsLogOnly are set only in a session's first turn.
	CacheSalt CacheSalt `cbor:"450,keyasint,omitempty"`
	IsLogOnly bool      `cbor:"530,keyasint,omitempty"`
	// PromptForm is that of the Request.
	PromptForm PromptForm `cbor:"290,keyasint,omitempty"`
	// IdleTimeout and Tier are those of the Request.
	IdleTimeout time.Duration `cbor:"550,keyasint,omitempty"`
	Tier        Tier          `cbor:"670,keyasint,omitempty"`
	// HasImages is the result of that function for the turn's whole Parameters.
	HasImages bool `cbor:"751,keyasint,omitempty"`
	// ForcesSingleCall, Features and MinTokens are those of the Request.
	ForcesSingleCall bool            `cbor:"774,keyasint,omitempty"`
	Features         engine.Features `cbor:"770,keyasint,omitempty"`
	MinTokens        int             `cbor:"771,keyasint,omitempty"`

	// Context derives the turn's context from the previous one. Its Keep counts
	// tokens, and its Suffix holds TokenSize bytes for each.
	Context Patch `cbor:"-"`
	// Parameters and Source derive those fields from the previous turn's.
	Parameters Patch `cbor:"-"`
	Source     Patch `cbor:"-"`
}

// Patch describes a value as the first Keep elements of another, then Suffix.
type Patch struct {
	Keep   int
	Suffix []byte
}

// The encoded sizes of a token and of a block's checksum.
const (
	TokenSize    = 4
	ChecksumSize = 8
)

// EncodeTokens returns the encoding of tokens for Turn.Context.
func EncodeTokens(tokens []uint32) []byte {
	buffer := make([]byte, len(tokens)*TokenSize)
	for index, token := range tokens {
		binary.LittleEndian.PutUint32(buffer[index*TokenSize:], token)
	}
	return buffer
}

// DecodeTokens appends the tokens encoded in input to tokens.
func DecodeTokens(tokens []uint32, input []byte) []uint32 {
	start, count := len(tokens), len(input)/TokenSize
	tokens = slices.Grow(tokens, count)[:start+count]
	for index := range count {
		tokens[start+index] = binary.LittleEndian.Uint32(input[index*TokenSize:])
	}
	return tokens
}

// GetEntrySize returns the size of the turn's encoded Entry, without copying its patches.
func (t *Turn) GetEntrySize() int {
	fields, suffixSize := appendCBOR(nil, t), 0
	for _, patch := range [...]Patch{t.Context, t.Parameters, t.Source} {
		fields = appendInt(appendInt(fields, patch.Keep), len(patch.Suffix))
		suffixSize += len(patch.Suffix)
	}
	bodySize := len(fields) + suffixSize
	return 1 + len(appendInt(nil, bodySize)) + bodySize
}

// IsEvent reports whether clients see the entry.
func (e *Entry) IsEvent() bool { return e.Kind == EntryToken || e.Kind == EntryDone }

// Encode appends the entry to buffer.
func (e *Entry) Encode(buffer []byte) []byte {
	buffer, bodyStart := beginElement(buffer, byte(e.Kind))
	switch e.Kind {
	case EntryToken:
		buffer = appendBytes(binary.LittleEndian.AppendUint32(buffer, e.Token), e.Text)
		for _, delta := range e.Deltas {
			buffer = appendBytes(append(buffer, byte(delta.Kind)), delta.Text)
		}
		if len(e.Logprobs) > 0 {
			buffer = appendBytes(append(buffer, byte(deltaLogprobs)), []byte(e.Logprobs))
		}
	case EntryChecksums:
		buffer = appendBytes(buffer, e.Checksums)
	case EntryCached:
		buffer = appendInt(buffer, e.CachedTokens)
	case EntryFault:
		if e.IsAmbiguous {
			buffer = append(buffer, 1)
		}
	case EntryErase:
		buffer = appendInt(buffer, e.TurnIndex)
	case EntryStore:
		buffer = append(buffer, appendCBOR(nil, e.Store)...)
	case EntryDone:
		done := &e.Done
		for _, count := range [...]int{int(done.Reason), done.InputTokens, done.CachedTokens, done.OutputTokens, done.ContextTokens} {
			buffer = appendInt(buffer, count)
		}
		buffer = appendBytes(buffer, done.State)
		if done.Abandonment != AbandonmentNone {
			buffer = append(buffer, byte(done.Abandonment))
		}
		if done.Abandonment == AbandonmentInvalidInput {
			buffer = appendBytes(buffer, done.Refusal)
		}
	case EntryTurn:
		buffer = append(buffer, appendCBOR(nil, e.Turn)...)
		for _, patch := range [...]Patch{e.Turn.Context, e.Turn.Parameters, e.Turn.Source} {
			buffer = appendBytes(appendInt(buffer, patch.Keep), patch.Suffix)
		}
	}
	return endElement(buffer, bodyStart)
}

// HasWholeEntry reports whether data starts with an entry that is not cut off.
func HasWholeEntry(data []byte) bool {
	d := decoder{data: data}
	d.readByte()
	d.readBytes()
	return !d.failed
}

// PeekEntrySize returns the size of the entry that starts with data, or 0 if data does not state it yet.
func PeekEntrySize(data []byte) int {
	d := decoder{data: data}
	d.readByte()
	bodySize := d.readInt()
	if d.failed {
		return 0
	}
	return len(data) - len(d.data) + bodySize
}

// PeekContext returns the part of Turn.Context that is in data, the start of an entry, and the number
// of tokens in its whole Suffix. It returns zero values if data has no such part.
func PeekContext(data []byte) (context Patch, tokenCount int) {
	d := decoder{data: data}
	if EntryKind(d.readByte()) != EntryTurn {
		return Patch{}, 0
	}
	bodySize := d.readInt()
	d.readCBOR(new(Turn))
	keptCount, suffixSize := d.readInt(), d.readInt()
	if d.failed || suffixSize > min(bodySize, MaxLogSize) {
		return Patch{}, 0
	}
	return Patch{keptCount, d.data[:min(suffixSize, len(d.data))]}, suffixSize / TokenSize
}

// Decode reads the first entry of data into e and returns the remainder. It reuses
// the memory of e.Deltas.
func (e *Entry) Decode(data []byte) ([]byte, error) {
	// Almost all entries are tokens with a short text and no deltas: kind, body size, token, text size, text.
	const textOffset = 3 + TokenSize
	if len(data) >= textOffset && EntryKind(data[0]) == EntryToken && data[1] < 0x80 {
		if end := textOffset + int(data[textOffset-1]); end == 2+int(data[1]) && end <= len(data) {
			e.Kind, e.Token, e.Text, e.Deltas = EntryToken, binary.LittleEndian.Uint32(data[2:]), data[textOffset:end:end], e.Deltas[:0]
			e.Logprobs = nil
			return data[end:], nil
		}
	}
	return e.decodeAnyKind(data)
}

func (e *Entry) decodeAnyKind(data []byte) ([]byte, error) {
	outer := decoder{data: data}
	e.Kind = EntryKind(outer.readByte())
	d := decoder{data: outer.readBytes()}
	if outer.failed {
		return nil, ErrMalformed
	}
	switch e.Kind {
	case EntryToken:
		e.Token = d.readUint32()
		e.Text = d.readBytes()
		e.Deltas, e.Logprobs = e.Deltas[:0], nil
		for len(d.data) > 0 {
			if delta := (engine.Delta{Kind: engine.DeltaKind(d.readByte()), Text: d.readBytes()}); delta.Kind == deltaLogprobs {
				e.Logprobs = delta.Text
			} else {
				e.Deltas = append(e.Deltas, delta)
			}
		}
	case EntryChecksums:
		e.Checksums = d.readBytes()
	case EntryCached:
		e.CachedTokens = d.readInt()
	case EntryFault:
		e.IsAmbiguous = len(d.data) > 0 && d.readByte() != 0
	case EntryErase:
		e.TurnIndex = d.readInt()
	case EntryStore:
		e.Store = new(StoreEntry)
		d.readCBOR(e.Store)
	case EntryDone:
		e.Done = Done{FinishReason(d.readByte()), d.readInt(), d.readInt(), d.readInt(), d.readInt(), d.readBytes(), AbandonmentNone, ""}
		if len(d.data) > 0 {
			e.Done.Abandonment = Abandonment(d.readByte())
		}
		if e.Done.Abandonment == AbandonmentInvalidInput {
			e.Done.Refusal = string(d.readBytes())
		}
		if e.Done.Reason > FinishToolCalls {
			e.Done.Reason = FinishStop // a reason of a later protocol version
		}
	case EntryTurn:
		e.Turn = new(Turn)
		d.readCBOR(e.Turn)
		for _, patch := range [...]*Patch{&e.Turn.Context, &e.Turn.Parameters, &e.Turn.Source} {
			*patch = Patch{d.readInt(), d.readBytes()}
		}
	}
	return outer.data, d.getError()
}
