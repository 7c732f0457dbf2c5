package wire

import (
	"bytes"
	"errors"
	"math"
	"math/rand"
	"reflect"
	"runtime"
	"testing"
	"testing/quick"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

var exampleHeader = Header{SentAt: 900, Previous: 800, Echo: 7, LossAt: 6, Ping: true, BlockEcho: 5, Load: Load{Flags: LoadReady, Generating: 1, Backed: 4, FreeBlocks: 3, SharedBlocks: 2}}

// generateMessages returns a message of every kind with random valid fields.
func generateMessages(seed int64) []Message {
	random := rand.New(rand.NewSource(seed))
	var messages []Message
	for messageKind := kindAppend; newMessage(messageKind) != nil; messageKind++ {
		message := newMessage(messageKind)
		fillValue(reflect.ValueOf(message).Elem(), random)
		switch message := message.(type) {
		case *Append:
			message.HasGateways = true
		case *Request:
			message.KeyIsNew = false
		}
		messages = append(messages, message)
	}
	return messages
}

func fillValue(value reflect.Value, random *rand.Rand) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), random)
		}
	case reflect.Int:
		value.SetInt(int64(random.Int31()))
	default:
		generated, _ := quick.Value(value.Type(), random)
		value.Set(generated)
	}
}

func decodeMessage(frame []byte) (Header, Message, error) {
	var reader FrameReader
	header, err := reader.ReadHeader(frame, new(DeltaDecoder))
	if err != nil {
		return header, nil, err
	}
	message, err := reader.ReadMessage()
	return header, message, err
}

func requireRoundTrip(t *testing.T, expectedHeader Header, expected Message) {
	t.Helper()
	header, actual, err := decodeMessage(EncodeMessage(expectedHeader.Encode(nil), expected))
	if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); err != nil || header != expectedHeader || difference != "" {
		t.Fatalf("%T decoded with error %v, header %+v and difference %s", expected, err, header, difference)
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for seed := range int64(20) {
		for _, message := range generateMessages(seed) {
			requireRoundTrip(t, exampleHeader, message)
		}
	}
}

func TestTruncatedMessagesAreMalformed(t *testing.T) {
	header := exampleHeader.Encode(nil)
	for _, message := range generateMessages(1) {
		frame := EncodeMessage(header, message)
		for size := len(header) + 1; size < len(frame); size++ {
			if _, _, err := decodeMessage(frame[:size]); !errors.Is(err, ErrMalformed) {
				t.Fatalf("%d of %d bytes of %T gave error %v", size, len(frame), message, err)
			}
		}
	}
}

// requireBoundedAllocation fails if decode allocates out of proportion to input.
func requireBoundedAllocation(t *testing.T, input []byte, decode func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	decode()
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > uint64(1<<20+32*len(input)) {
		t.Fatalf("decoding %d bytes allocated %d bytes", len(input), allocated)
	}
}

func FuzzFrameReader(f *testing.F) {
	for _, message := range generateMessages(1) {
		f.Add(EncodeMessage(exampleHeader.Encode(nil), message))
	}
	// A Request whose Stop claims 2^32-1 elements.
	f.Add(append(exampleHeader.Encode(nil), byte(kindRequest), 0xa1, 12, 0x9a, 0xff, 0xff, 0xff, 0xff))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var (
			header  Header
			message Message
			err     error
		)
		requireBoundedAllocation(t, frame, func() { header, message, err = decodeMessage(frame) })
		if err == nil && message != nil {
			requireRoundTrip(t, header, message)
		}
	})
}

func FuzzEntry(f *testing.F) {
	for _, entry := range []Entry{
		{Kind: EntryToken, Token: math.MaxUint32, Text: []byte(" 漢字")},
		{Kind: EntryBlock, BlockIndex: 300, Checksum: math.MaxUint64},
		{Kind: EntryDone, Done: Done{FinishStop, 1, 2, 3}},
		{Kind: EntryTurn, Turn: Turn{Digest: 1, MaxTokens: 2, Stop: []string{"a", "bc"}, Metadata: []byte{3}, Input: EncodeTokens([]uint32{4, 5})}},
	} {
		var decoded Entry
		if rest, err := decoded.Decode(entry.Encode(nil)); err != nil || len(rest) > 0 || !cmp.Equal(entry, decoded) {
			f.Fatalf("%+v decoded as %+v with error %v", entry, decoded, err)
		}
		f.Add(entry.Encode(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Entry
		var err error
		if requireBoundedAllocation(t, data, func() { _, err = first.Decode(data) }); err != nil {
			return
		}
		if _, err := second.Decode(first.Encode(nil)); err != nil || !cmp.Equal(first, second) {
			t.Fatalf("%+v decoded as %+v with error %v", first, second, err)
		}
		if input := first.Turn.Input; first.Done.Reason.String() == "" || !bytes.Equal(EncodeTokens(DecodeTokens(nil, input)), input) {
			t.Fatalf("%+v has an invalid finish reason or input", first)
		}
	})
}

func FuzzBlockHeader(f *testing.F) {
	f.Add((&BlockHeader{UID: 1, Epoch: 2, Checksum: 3, Sequence: 4, Ticket: 5, Index: 6}).Encode(nil))
	f.Add(make([]byte, BlockHeaderSize-1))
	f.Fuzz(func(t *testing.T, data []byte) {
		var header BlockHeader
		err := header.Decode(data)
		if (err == nil) != (len(data) >= BlockHeaderSize) || err == nil && !bytes.Equal(header.Encode(nil), data[:BlockHeaderSize]) {
			t.Fatalf("%x decoded as %+v with error %v", data, header, err)
		}
	})
}
