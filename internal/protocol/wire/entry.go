package wire

import "encoding/binary"

// EntryKind is the type of a log entry.
type EntryKind uint8

// The entry kinds. EntryToken and EntryDone are events: each has an event ID.
const (
	EntryTurn EntryKind = iota + 1
	EntryBlock
	EntryToken
	EntryDone
)

// FinishReason is the cause of a turn's end.
type FinishReason uint8

// The finish reasons.
const (
	FinishLength FinishReason = iota
	FinishCancelled
	FinishStop
)

// String returns the value of finish_reason in the session API.
func (r FinishReason) String() string {
	return [...]string{"length", "cancelled", "stop"}[r]
}

// Entry is one element of a session's log. Its byte slices alias the decoded
// data, and only the fields of its kind are meaningful.
type Entry struct {
	Kind EntryKind

	Token uint32 // EntryToken
	Text  []byte // EntryToken

	BlockIndex int    // EntryBlock
	Checksum   uint64 // EntryBlock

	Done Done // EntryDone
	Turn Turn // EntryTurn
}

// Done is the last event of a turn.
type Done struct {
	Reason        FinishReason
	InputTokens   int
	OutputTokens  int
	ContextTokens int
}

// Turn is the request that starts a turn.
type Turn struct {
	// Digest identifies the request, to tell a repetition from a conflict.
	Digest    uint64
	MaxTokens int
	Lifetime  Lifetime
	Stop      []string
	Metadata  []byte
	// Input holds the input tokens, TokenSize bytes each.
	Input []byte
}

// TokenSize is the encoded size of a token.
const TokenSize = 4

// EncodeTokens returns the encoding of tokens for Turn.Input.
func EncodeTokens(tokens []uint32) []byte {
	buffer := make([]byte, 0, len(tokens)*TokenSize)
	for _, token := range tokens {
		buffer = binary.LittleEndian.AppendUint32(buffer, token)
	}
	return buffer
}

// DecodeTokens appends the tokens encoded in input to tokens.
func DecodeTokens(tokens []uint32, input []byte) []uint32 {
	for ; len(input) >= TokenSize; input = input[TokenSize:] {
		tokens = append(tokens, binary.LittleEndian.Uint32(input))
	}
	return tokens
}

// IsEvent reports whether clients see the entry.
func (e *Entry) IsEvent() bool { return e.Kind >= EntryToken }

// Encode appends the entry to buffer.
func (e *Entry) Encode(buffer []byte) []byte {
	buffer = append(buffer, byte(e.Kind))
	switch e.Kind {
	case EntryToken:
		buffer = appendBytes(binary.LittleEndian.AppendUint32(buffer, e.Token), e.Text)
	case EntryBlock:
		buffer = appendUint64(appendInt(buffer, e.BlockIndex), e.Checksum)
	case EntryDone:
		buffer = append(buffer, byte(e.Done.Reason))
		buffer = appendInt(buffer, e.Done.InputTokens)
		buffer = appendInt(buffer, e.Done.OutputTokens)
		buffer = appendInt(buffer, e.Done.ContextTokens)
	case EntryTurn:
		buffer = appendUint64(buffer, e.Turn.Digest)
		buffer = append(appendInt(buffer, e.Turn.MaxTokens), byte(e.Turn.Lifetime))
		buffer = appendInt(buffer, len(e.Turn.Stop))
		for _, stop := range e.Turn.Stop {
			buffer = appendBytes(buffer, stop)
		}
		buffer = appendBytes(appendBytes(buffer, e.Turn.Metadata), e.Turn.Input)
	}
	return buffer
}

// Decode reads the first entry of data into e and returns the remainder.
func (e *Entry) Decode(data []byte) ([]byte, error) {
	d := decoder{data: data}
	switch e.Kind = EntryKind(d.readByte()); e.Kind {
	case EntryToken:
		e.Token, e.Text = d.readUint32(), d.readBytes()
	case EntryBlock:
		e.BlockIndex, e.Checksum = d.readInt(), d.readUint64()
	case EntryDone:
		e.Done = Done{FinishReason(d.readByte()), d.readInt(), d.readInt(), d.readInt()}
		if e.Done.Reason > FinishStop {
			d.markMalformed()
		}
	case EntryTurn:
		e.Turn = Turn{Digest: d.readUint64(), MaxTokens: d.readInt(), Lifetime: Lifetime(d.readByte())}
		stopCount := d.readInt()
		if stopCount > MaxStopCount {
			return nil, ErrMalformed
		}
		for range stopCount {
			e.Turn.Stop = append(e.Turn.Stop, string(d.readBytes()))
		}
		e.Turn.Metadata, e.Turn.Input = d.readBytes(), d.readBytes()
		if len(e.Turn.Input)%TokenSize != 0 {
			d.markMalformed()
		}
	default:
		d.markMalformed()
	}
	return d.data, d.getError()
}
