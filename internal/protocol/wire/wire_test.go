package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/caldera-inference/tandem/engine"
)

var exampleHeader = Header{SentAt: 900, Previous: 800, Echo: 7, LossAt: 6, Ping: true, HasDirectPath: true, Load: Load{LoadReady | LoadFull, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}}

// equateAbsent equates nil and empty slices, and all signatures without hashes.
var equateAbsent = cmp.Options{
	cmpopts.EquateEmpty(),
	cmp.FilterValues(func(a, b Signature) bool { return a.IsZero() && b.IsZero() }, cmp.Ignore()),
}

// exampleEntries has one entry of each kind.
var exampleEntries = []Entry{
	{Kind: EntryTurn, Turn: &Turn{
		Digest: 1, Model: "model", Seed: 2, MaxTokens: 3, Lifetime: LifetimeEphemeral, Stop: []string{"a", "\xff"}, Metadata: []byte{4},
		Trace: Trace{RequestID: "request", Parent: "parent", ArrivalTime: 7}, InputTokens: 5, Fingerprint: 12, Signature: Signature{Hashes: []uint64{6}},
		Context: Patch{7, EncodeTokens([]uint32{8, 9})}, Parameters: Patch{10, []byte("{}")}, Source: Patch{11, []byte("source")},
	}},
	{Kind: EntryToken, Token: math.MaxUint32, Text: []byte(" 漢字"), Deltas: []engine.Delta{{Kind: 1, Text: []byte("a")}, {Kind: 2, Text: []byte("b")}}},
	{Kind: EntryDone, Done: Done{FinishToolCalls, 1, 2, 3, 400, []byte{5}, AbandonmentGatewayLost, ""}},
	{Kind: EntryDone, Done: Done{FinishCancelled, 1, 2, 3, 400, []byte{5}, AbandonmentInvalidInput, "refusal"}},
	{Kind: EntryChecksums, Checksums: []byte("12345678")},
	{Kind: EntryCached, CachedTokens: 300},
	{Kind: EntryFault, IsAmbiguous: true},
	{Kind: EntryErase, TurnIndex: 2},
}

// generateMessages returns a message of every kind with random valid fields.
func generateMessages(seed uint64) []Message {
	random := rand.New(rand.NewPCG(seed, 0))
	var messages []Message
	for messageKind := range kind(len(messageTypes)) {
		message := newMessage(messageKind)
		fillValue(reflect.ValueOf(message).Elem(), random)
		switch message := message.(type) {
		case *Append:
			message.CommittedLength %= message.Checkpoint.Length + 1
			message.Checkpoint.Turn.IdleFor &= math.MaxInt64
			message.Checkpoint.Turn.ReaderWait &= math.MaxInt64
		case *Fetch:
			message.Priority %= TransferPriorityCount
		}
		messages = append(messages, message)
	}
	return messages
}

// fillValue sets every encoded field of value. Numbers have all magnitudes.
func fillValue(value reflect.Value, random *rand.Rand) {
	number := random.Uint64() >> random.IntN(64)
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			if value.Type().Field(index).Tag.Get("cbor") != "-" {
				fillValue(value.Field(index), random)
			}
		}
	case reflect.Slice:
		length := random.IntN(5)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			fillValue(value.Index(index), random)
		}
	case reflect.String:
		value.SetString(fmt.Sprint("\xffé", number))
	case reflect.Bool:
		value.SetBool(number%2 == 1)
	case reflect.Int:
		value.SetInt(int64(number & math.MaxInt32))
	case reflect.Int8, reflect.Int64:
		value.SetInt(int64(number))
	default:
		value.SetUint(number)
	}
}

func decodeMessage(frame []byte) (Header, Message, error) {
	var reader FrameReader
	header, err := reader.ReadHeader(frame)
	if err != nil {
		return header, nil, err
	}
	message, err := reader.ReadMessage()
	return header, message, err
}

func requireRoundTrip(t *testing.T, expectedHeader Header, expected Message) {
	t.Helper()
	header, actual, err := decodeMessage(EncodeMessage(expectedHeader.Encode(nil), expected))
	if difference := cmp.Diff(expected, actual, equateAbsent); err != nil || header != expectedHeader || difference != "" {
		t.Fatalf("%T decoded with error %v, header %+v and difference %s", expected, err, header, difference)
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for seed := range uint64(50) {
		for _, message := range generateMessages(seed) {
			requireRoundTrip(t, exampleHeader, message)
		}
	}
}

func TestTruncatedMessagesAreMalformed(t *testing.T) {
	header := exampleHeader.Encode(nil)
	for _, message := range generateMessages(1) {
		frame := EncodeMessage(header, message)
		for size := range frame {
			if _, _, err := decodeMessage(frame[:size]); size != len(header) && !errors.Is(err, ErrMalformed) {
				t.Fatalf("%d of %d bytes of %T gave error %v", size, len(frame), message, err)
			}
		}
	}
}

func requireEntry(t *testing.T, expected Entry, encoded []byte) {
	t.Helper()
	var actual Entry
	rest, err := actual.Decode(encoded)
	if difference := cmp.Diff(expected, actual, equateAbsent); err != nil || len(rest) > 0 || difference != "" {
		t.Fatalf("entry of kind %d decoded with error %v, %d remaining bytes and difference %s", expected.Kind, err, len(rest), difference)
	}
}

func TestEntriesRoundTrip(t *testing.T) {
	entries := slices.Clone(exampleEntries)
	// The size of the body needs a second byte from 128 on, and a third from 16,384 on.
	for _, textSize := range []int{122, 123, 16377, 16378} {
		entries = append(entries, Entry{Kind: EntryToken, Text: bytes.Repeat([]byte("x"), textSize)})
	}
	for _, entry := range entries {
		encoded := entry.Encode([]byte("prefix"))[len("prefix"):]
		requireEntry(t, entry, encoded)
		for size := range encoded {
			_, err := new(Entry).Decode(encoded[:size])
			if HasWholeEntry(encoded[:size]) || !errors.Is(err, ErrMalformed) {
				t.Fatalf("%d of %d bytes of an entry of kind %d are accepted", size, len(encoded), entry.Kind)
			}
		}
	}
}

func generateConversation() []engine.Message {
	var messages [3]engine.Message
	fillValue(reflect.ValueOf(&messages).Elem(), rand.New(rand.NewPCG(1, 0)))
	for _, message := range messages {
		for index := range message.Images {
			message.Images[index].Offset = min(index, len(message.Text))
		}
	}
	return messages[:]
}

func requireConversation(t *testing.T, expected []engine.Message, input []byte) {
	t.Helper()
	actual, err := DecodeMessages(input)
	if difference := cmp.Diff(expected, actual, equateAbsent); err != nil || difference != "" {
		t.Fatalf("conversation decoded with error %v and difference %s", err, difference)
	}
}

func TestContinuationExtendsEncodedConversation(t *testing.T) {
	messages := generateConversation()
	input := AppendMessages(nil, messages...)
	requireConversation(t, messages, input)
	if prefix := AppendMessages(nil, messages[:2]...); !bytes.HasPrefix(input, prefix) {
		t.Fatalf("input %x does not start with %x", input, prefix)
	}
}

func TestImageOffsetsMustAscendWithinText(t *testing.T) {
	for _, images := range [][]engine.ImagePosition{{{Offset: 3}}, {{Offset: 2}, {Offset: 1}}} {
		if _, err := DecodeMessages(AppendMessages(nil, engine.Message{Text: "ab", Images: images})); !errors.Is(err, ErrMalformed) {
			t.Errorf("images %v gave error %v, expected ErrMalformed", images, err)
		}
	}
}

func appendElement(buffer []byte, tag byte, body []byte) []byte {
	return appendBytes(append(buffer, tag), body)
}

// addUnknownFields returns element as a later protocol version might encode it: with
// trailing bytes and, if it starts with a CBOR map, with key 99 in that map.
func addUnknownFields(t *testing.T, element []byte, hasMap bool) []byte {
	d := decoder{data: element[1:]}
	body := d.readBytes()
	if hasMap {
		var fields map[int]any
		rest, err := cborDecoder.UnmarshalFirst(body, &fields)
		if err != nil {
			t.Fatal(err)
		}
		fields[99] = []string{"unknown"}
		body = append(appendCBOR(nil, fields), rest...)
	}
	return appendElement(nil, element[0], append(body, 0xff, 0xff))
}

func TestUnknownMessageKindsAndFieldsAreSkipped(t *testing.T) {
	// The second message of each packed kind is decoded into the memory of the first.
	messages := append(generateMessages(1), generateMessages(2)...)
	frame := addUnknownFields(t, exampleHeader.Encode(nil), false)
	for _, message := range messages {
		_, isPacked := message.(packedMessage)
		frame = append(frame, addUnknownFields(t, EncodeMessage(nil, message), !isPacked)...)
		frame = appendElement(frame, byte(len(messageTypes)), make([]byte, 200))
	}
	var reader FrameReader
	header, err := reader.ReadHeader(frame)
	if err != nil || header != exampleHeader {
		t.Fatalf("header decoded as %+v with error %v", header, err)
	}
	for _, expected := range append(messages, nil) {
		actual, err := reader.ReadMessage()
		if difference := cmp.Diff(expected, actual, equateAbsent); err != nil || difference != "" {
			t.Fatalf("%T decoded with error %v and difference %s", expected, err, difference)
		}
	}
}

func TestUnknownEntryKindsAndFieldsAreSkipped(t *testing.T) {
	for _, entry := range exampleEntries {
		if entry.Kind != EntryToken {
			requireEntry(t, entry, addUnknownFields(t, entry.Encode(nil), entry.Kind == EntryTurn))
		}
	}
	requireEntry(t, Entry{Kind: 99}, appendElement(nil, 99, make([]byte, 200)))
	requireEntry(t, Entry{Kind: EntryDone, Done: Done{Reason: FinishStop}}, (&Entry{Kind: EntryDone, Done: Done{Reason: 99}}).Encode(nil))
	// A token ends with its deltas, so it is extended by a delta of a new kind.
	token := Entry{Kind: EntryToken, Deltas: []engine.Delta{{Kind: 99, Text: []byte("a")}}}
	requireEntry(t, token, token.Encode(nil))
}

func TestPackedMessagesAllocateNothing(t *testing.T) {
	var reader FrameReader
	buffer := make([]byte, 0, 1024)
	for _, message := range generateMessages(1) {
		if _, isPacked := message.(packedMessage); !isPacked {
			continue
		}
		allocationCount := testing.AllocsPerRun(10, func() {
			_, headerErr := reader.ReadHeader(EncodeMessage(exampleHeader.Encode(buffer), message))
			_, err := reader.ReadMessage()
			if headerErr != nil || err != nil {
				t.Fatal(headerErr, err)
			}
		})
		if allocationCount > 0 {
			t.Errorf("a round trip of %T makes %v allocations", message, allocationCount)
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
	f.Add(appendElement(exampleHeader.Encode(nil), byte(new(Request).getKind()), []byte{0xa1, 12, 0x9a, 0xff, 0xff, 0xff, 0xff}))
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
		requireBoundedAllocation(t, frame, func() { AppendSessionUIDs(nil, frame) })
	})
}

func TestSessionUIDsAreThoseOfAppendsAndAcks(t *testing.T) {
	frame := exampleHeader.Encode(nil)
	for _, message := range []Message{&Append{UID: 1}, &Fetch{UID: 2}, &Reject{UID: 3}, &Ack{UID: 4}} {
		frame = EncodeMessage(frame, message)
	}
	if actual, expected := AppendSessionUIDs(nil, frame), []UID{1, 4}; !slices.Equal(actual, expected) {
		t.Errorf("the UIDs are %v, expected %v", actual, expected)
	}
}

func FuzzEntry(f *testing.F) {
	for _, entry := range exampleEntries {
		f.Add(entry.Encode(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var entry Entry
		var err error
		requireBoundedAllocation(t, data, func() { _, err = entry.Decode(data) })
		if err != nil {
			return
		}
		if !HasWholeEntry(data) || entry.Done.Reason.String() == "" {
			t.Fatalf("%x decoded as %+v, but is cut off or has no finish reason", data, entry)
		}
		requireEntry(t, entry, entry.Encode(nil))
	})
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(AppendMessages(nil, generateConversation()...))
	f.Fuzz(func(t *testing.T, input []byte) {
		messages, err := DecodeMessages(input)
		if err == nil {
			requireConversation(t, messages, AppendMessages(nil, messages...))
		} else if !errors.Is(err, ErrMalformed) {
			t.Fatalf("error %v is not ErrMalformed", err)
		}
	})
}

func FuzzBlockHeader(f *testing.F) {
	f.Add((&BlockHeader{UID: 1, Key: BlockKey{2}, Checksum: 3, Ticket: 4, Index: 5, IsLast: true}).Encode(nil))
	f.Add(make([]byte, BlockHeaderSize-1))
	f.Fuzz(func(t *testing.T, data []byte) {
		var header BlockHeader
		err := header.Decode(data)
		if (err == nil) != (len(data) >= BlockHeaderSize) {
			t.Fatalf("%d bytes decoded with error %v", len(data), err)
		}
		encoded := header.Encode(nil)
		var decoded BlockHeader
		err = decoded.Decode(encoded)
		if err != nil || decoded != header || len(encoded) != BlockHeaderSize {
			t.Fatalf("%+v took %d bytes and decoded as %+v with error %v", header, len(encoded), decoded, err)
		}
	})
}
