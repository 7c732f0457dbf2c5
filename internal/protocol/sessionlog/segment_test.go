package sessionlog

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestLargeTurnIsDecodedAsItArrivesAndNeverMoves(t *testing.T) {
	const tokenCount, chunkSize = 100_000, 4001
	input := make([]uint32, tokenCount)
	for index := range input {
		input[index] = uint32(index)
	}
	source, l := New(16), New(16)
	source.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: tokenCount, Context: wire.Patch{Suffix: wire.EncodeTokens(input)}}})
	for range tokenCount {
		source.AppendEntry(&wire.Entry{Kind: wire.EntryToken})
	}
	addresses, decodedCount := map[*byte]bool{}, 0
	for chunk := range slices.Chunk(readAllBytes(&source), chunkSize) {
		if err := l.WriteAt(l.GetReceivedLength(), chunk); err != nil {
			t.Fatal(err)
		}
		addresses[&l.readSegment(0)[0]] = true
		addedCount := max(len(l.tokens), len(l.nextTokens)) - decodedCount
		if addedCount > chunkSize/wire.TokenSize+1 {
			t.Fatalf("a chunk of %d bytes caused the decoding of %d tokens", chunkSize, addedCount)
		}
		decodedCount += addedCount
	}
	if len(addresses) > 2 {
		t.Errorf("the turn had %d addresses, expected at most one for its first chunk and one for all", len(addresses))
	}
	if !slices.Equal(l.GetTokens(), source.GetTokens()) {
		t.Error("the context differs from that of the source")
	}
}

// Each fork takes the spare capacity of the tail, so each refused turn costs a segment.
func TestDiscardedForksWasteBoundedCapacity(t *testing.T) {
	l, totalCapacity := New(1), 0
	for range 1000 {
		l.Fork()
		l.AppendEntry(&wire.Entry{Kind: 99})
		totalCapacity += cap(l.tail.data)
	}
	if totalCapacity > 3*l.GetLength() {
		t.Errorf("a log of %d bytes has allocated %d", l.GetLength(), totalCapacity)
	}
}

func TestContextLargerThanItsEntryIsNotAllocated(t *testing.T) {
	// The entry ends with the size of its context, and two empty patches.
	const trailerSize, bodySize = 5, 100
	entry := (&wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: 1}}).Encode(nil)
	entry = binary.AppendUvarint(entry[:len(entry)-trailerSize], 1<<20)
	entry[1] = bodySize
	log := New(16)
	if err := log.WriteAt(0, entry); err != nil || cap(log.nextTokens) > bodySize {
		t.Errorf("WriteAt returned %v and allocated %d tokens for an entry of %d bytes", err, cap(log.nextTokens), bodySize)
	}
}
