package wire

import (
	"errors"
	"math/rand"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

// deltaSender numbers frames as a link does.
type deltaSender struct {
	DeltaEncoder
	sentAt Instant
}

func (s *deltaSender) encodeFrame(messages ...Message) []byte {
	s.sentAt++
	frame := (&Header{SentAt: s.sentAt, Previous: s.sentAt - 1}).Encode(nil)
	for _, message := range messages {
		frame = s.EncodeMessage(frame, message)
	}
	return frame
}

func decodeFrame(frame []byte, deltas *DeltaDecoder) (messages []Message, err error) {
	var reader FrameReader
	for _, err = reader.ReadHeader(frame, deltas); err == nil; {
		var message Message
		if message, err = reader.ReadMessage(); message == nil || err != nil {
			break
		}
		messages = append(messages, message)
		clear(reader.packed[:]) // the reader must not reuse message
	}
	return messages, err
}

func areEqual[T any](a, b T) bool { return cmp.Equal(a, b, cmpopts.EquateEmpty()) }

func requireFrame(t *testing.T, frame []byte, deltas *DeltaDecoder, expected ...Message) {
	t.Helper()
	if actual, err := decodeFrame(frame, deltas); err != nil || !areEqual(expected, actual) {
		t.Fatalf("frame decoded with error %v and difference %s", err, cmp.Diff(expected, actual))
	}
}

// generateStep returns the Append and the Ack of one token for each session.
func generateStep(sessionCount, step int) (messages []Message) {
	for uid := range UID(sessionCount) {
		checkpoint := Checkpoint{Cursor: 50_000 + step, State: make([]byte, 64), Delivered: uint64(20_000 + step)}
		messages = append(messages,
			&Append{UID: uid, Epoch: 1, Index: uint64(step), Offset: 300_000 + 12*step, Entries: make([]byte, 12), RequiredBlocks: 3000, Checkpoint: checkpoint},
			&Ack{UID: uid, Epoch: 1, Index: uint64(step), Frontier: 3000})
	}
	return messages
}

func TestTokenTakesFourBytesOfFraming(t *testing.T) {
	const sessionCount, slotIndexBytes = 200, 2
	var sender deltaSender
	var deltas DeltaDecoder
	for step := range 3 {
		messages, headerSize := generateStep(sessionCount, step), len(new(Header).Encode(nil))
		frame := sender.encodeFrame(messages...)
		requireFrame(t, frame, &deltas, messages...)
		if expected := headerSize + slotIndexBytes + sessionCount*(64+12+4); step > 0 && len(frame) != expected {
			t.Errorf("step %d takes %d bytes, expected %d", step, len(frame), expected)
		}
	}
}

func TestSessionsBeyondSlotLimitGetFullMessages(t *testing.T) {
	var sender deltaSender
	var deltas DeltaDecoder
	for step := range 2 {
		messages := generateStep(maxSlotCount+2, step)
		requireFrame(t, sender.encodeFrame(messages...), &deltas, messages...)
	}
}

func generateRandomMessage(random *rand.Rand) Message {
	// Small ranges make many predictions correct.
	uid, epoch, index := UID(random.Intn(4)), uint64(random.Intn(8)/7), uint64(random.Intn(3))
	if random.Intn(2) == 0 {
		return &Ack{uid, epoch, index, random.Intn(2), random.Intn(2)}
	}
	message := &Append{
		UID: uid, Epoch: epoch, Index: index, Offset: random.Intn(3), Entries: make([]byte, random.Intn(2)), RequiredBlocks: random.Intn(2),
		Rebuilding: random.Intn(10) == 0, Checkpoint: Checkpoint{Cursor: random.Intn(3), State: []byte{byte(random.Int())}, Delivered: uint64(random.Intn(3))},
	}
	if random.Intn(10) == 0 {
		message.HasGateways, message.Checkpoint.Gateways = true, []MemberID{7}
	}
	return message
}

// Slots are reused for other sessions and epochs, while frames are lost, late,
// repeated or read in part.
func TestDeltaIsDecodedExactlyOrSkipped(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	var sender deltaSender
	var lossless, lossy DeltaDecoder
	var frames [][]byte
	var contents [][]Message
	skippedCount := 0
	for index := range 10_000 {
		if random.Intn(5) == 0 {
			sender.Reset()
		}
		messages := []Message{generateRandomMessage(random), generateRandomMessage(random), generateRandomMessage(random)}
		frames, contents = append(frames, sender.encodeFrame(messages...)), append(contents, messages)
		requireFrame(t, frames[index], &lossless, messages...)
		switch random.Intn(20) {
		case 0:
			continue
		case 1:
			_, _ = new(FrameReader).ReadHeader(frames[index], &lossy)
			continue
		}
		for _, received := range []int{index, max(index-random.Intn(4), 0)} {
			decoded, err := decodeFrame(frames[received], &lossy)
			rest := contents[received]
			for _, message := range decoded {
				position := slices.IndexFunc(rest, func(sent Message) bool { return areEqual(sent, message) })
				if position < 0 {
					t.Fatalf("frame %d gave %+v, which it does not contain", received, message)
				}
				rest = rest[position+1:]
			}
			if skippedCount += len(messages) - len(decoded); err != nil {
				t.Fatal(err)
			}
		}
	}
	if skippedCount == 0 {
		t.Fatal("no delta was skipped")
	}
}

func TestInvalidBindingsAndDeltasAreMalformed(t *testing.T) {
	for name, data := range map[string][]byte{
		"slot index above the limit": EncodeMessage(appendInt([]byte{bindingTag}, maxSlotCount), &Ack{}),
		"binding of another kind":    EncodeMessage([]byte{bindingTag, 0}, &Events{}),
		"binding without a message":  {bindingTag, 0},
		"truncated delta":            {deltaBit | slotBit, 0, 5},
		"frontier above the limit":   {deltaBit | ackBit | 1<<2, 0xff, 0xff, 0xff, 0xff, 0x7f},
	} {
		if _, err := decodeFrame(append(exampleHeader.Encode(nil), data...), new(DeltaDecoder)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s gave error %v", name, err)
		}
	}
}
