package sessionlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// generateEntry returns an entry that may be out of order. Its tokens come from a small
// vocabulary, so that different contexts have common prefixes.
func generateEntry(random *rand.Rand, l *Log) wire.Entry {
	switch random.IntN(16) {
	case 0, 1:
		input := []uint32{random.Uint32N(3), random.Uint32N(3), random.Uint32N(3)}
		return wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{
			Digest: random.Uint64(), MaxTokens: 1 + random.IntN(20), Lifetime: wire.Lifetime(random.IntN(3)), Fingerprint: random.Uint64N(5) / 4,
			Context: wire.Patch{Keep: max(len(l.tokens)-random.IntN(6), 0), Suffix: wire.EncodeTokens(input[:random.IntN(4)])},
		}}
	case 2, 3:
		return wire.Entry{Kind: wire.EntryChecksums, Checksums: binary.LittleEndian.AppendUint64(nil, random.Uint64())}
	case 4:
		return wire.Entry{Kind: wire.EntryDone}
	case 5:
		return wire.Entry{Kind: wire.EntryErase, TurnIndex: random.IntN(l.CountTurns() + 1)}
	case 6:
		return wire.Entry{Kind: []wire.EntryKind{wire.EntryCached, wire.EntryFault, 99}[random.IntN(3)], CachedTokens: 1}
	}
	return wire.Entry{Kind: wire.EntryToken, Token: random.Uint32N(3), Text: make([]byte, random.IntN(5))}
}

func appendRandomEntries(random *rand.Rand, l *Log, attemptCount int) {
	for range attemptCount {
		entry := generateEntry(random, l)
		if l.isValidNext(&entry) {
			l.AppendEntry(&entry)
		}
	}
}

func generateLog(seed uint64) (*Log, *rand.Rand) {
	random := rand.New(rand.NewPCG(seed, 0))
	l := New(1 + random.IntN(3))
	appendRandomEntries(random, &l, 100)
	return &l, random
}

func readAllBytes(l *Log) []byte { return l.ReadRange(0, l.GetReceivedLength()) }

// requireFreshIndex fails unless l equals a new log that has received data at once.
func requireFreshIndex(t *testing.T, l *Log, data []byte) {
	t.Helper()
	expected := New(l.tokensPerBlock)
	err := expected.WriteAt(0, data)
	historyFields := cmpopts.IgnoreFields(Log{}, "segments", "tail", "revision", "baseRevision", "sharesIndexes", "nextTokens", "sharedTokens", "unchangedTokens")
	difference := cmp.Diff(&expected, l, cmp.AllowUnexported(Log{}, Turn{}, faultIndex{}, patchIndex{}, restartPoint{}), cmpopts.EquateEmpty(), historyFields)
	if err != nil || difference != "" || l.CountFaults() != expected.CountFaults() || !bytes.HasPrefix(data, readAllBytes(l)) {
		t.Fatalf("log %x with %d faults differs from a fresh index of %x (error %v): %s", readAllBytes(l), l.CountFaults(), data, err, difference)
	}
}

func TestArbitraryPiecesGiveTheSameIndex(t *testing.T) {
	for seed := range uint64(200) {
		source, random := generateLog(seed)
		requireFreshIndex(t, source, readAllBytes(source))
		l := New(source.tokensPerBlock)
		for l.GetLength() < source.GetLength() {
			// A piece may overlap the log's end or follow a gap.
			expectedLength := l.GetReceivedLength()
			offset := max(expectedLength+5-random.IntN(20), 0)
			piece := source.ReadRange(offset, offset+random.IntN(40))
			if offset <= expectedLength {
				expectedLength = max(expectedLength, offset+len(piece))
			}
			err := l.WriteAt(offset, piece)
			if err != nil || l.GetReceivedLength() != expectedLength {
				t.Fatalf("seed %d: %d bytes at offset %d gave length %d and error %v, expected length %d", seed, len(piece), offset, l.GetReceivedLength(), err, expectedLength)
			}
		}
		requireFreshIndex(t, &l, readAllBytes(source))
	}
}

func TestTruncationGivesTheIndexOfThePrefix(t *testing.T) {
	for seed := range uint64(100) {
		l, random := generateLog(seed)
		var shared, expectedShared [][]uint32
		for range 15 {
			if random.IntN(3) == 0 {
				shared = append(shared, l.ShareTokens())
				expectedShared = append(expectedShared, slices.Clone(l.GetTokens()))
			}
			l.TakeUnchangedTokens()
			formerTokens := slices.Clone(l.GetTokens())
			length := max(l.GetLength()-random.IntN(150), 0)
			if l.CountEvents() > 0 && random.IntN(2) == 0 {
				length = int(l.eventOffsets[max(len(l.eventOffsets)-1-random.IntN(6), 0)])
			}
			prefix := slices.Clone(l.ReadRange(0, length))
			l.Truncate(length)
			requireFreshIndex(t, l, prefix)
			// The next epoch continues differently.
			appendRandomEntries(random, l, random.IntN(30))
			count := l.TakeUnchangedTokens()
			if count > CountCommonPrefix(formerTokens, l.GetTokens()) {
				t.Fatalf("seed %d: %d tokens count as unchanged from %v to %v", seed, count, formerTokens, l.GetTokens())
			}
		}
		if !slices.EqualFunc(shared, expectedShared, slices.Equal) {
			t.Fatalf("seed %d: shared contexts changed from %v to %v", seed, expectedShared, shared)
		}
	}
}

func TestTruncationKeepsUnchangedTokens(t *testing.T) {
	for seed := range uint64(300) {
		l, random := generateLog(seed)
		l.TakeUnchangedTokens()
		formerTokens := l.ShareTokens()
		l.Truncate(max(l.GetLength()-random.IntN(60), 0))
		actual := l.TakeUnchangedTokens()
		if expected := CountCommonPrefix(formerTokens, l.GetTokens()); actual != expected {
			t.Fatalf("seed %d: %d tokens count as unchanged, expected %d", seed, actual, expected)
		}
	}
}

func TestEveryEventIsFoundOnce(t *testing.T) {
	for seed := range uint64(100) {
		l, random := generateLog(seed)
		var actual [][]byte
		for after := uint64(0); after < l.CountEvents(); {
			turn := l.FindTurn(after)
			if after < turn.After || (turn.DoneID != 0 && after >= turn.DoneID) || l.FindTurnByDigest(turn.Digest) != turn {
				t.Fatalf("seed %d: event %d is found in turn %+v", seed, after+1, turn)
			}
			entries, endID := l.ReadEvents(after, min(after+1+random.Uint64N(8), l.CountEvents()), random.IntN(60))
			actual = append(actual, listEvents(t, entries)...)
			if endID != uint64(len(actual)) {
				t.Fatalf("seed %d: endID is %d after %d events", seed, endID, len(actual))
			}
			after = endID
		}
		if expected := listEvents(t, readAllBytes(l)); !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("seed %d: events are %x, expected %x", seed, actual, expected)
		}
	}
}

func listEvents(t *testing.T, data []byte) (events [][]byte) {
	for len(data) > 0 {
		var entry wire.Entry
		rest, err := entry.Decode(data)
		if err != nil {
			t.Fatal(err)
		}
		if entry.IsEvent() {
			events = append(events, entry.Encode(nil))
		}
		data = rest
	}
	return events
}

func TestOversizedLogIsRejected(t *testing.T) {
	l := New(1)
	err := l.WriteAt(0, make([]byte, wire.MaxLogSize+1))
	if !errors.Is(err, wire.ErrMalformed) || l.GetReceivedLength() != 0 {
		t.Fatalf("the log has %d bytes after error %v", l.GetReceivedLength(), err)
	}
}

// FuzzWriteAt checks that any bytes from a peer leave a log that can be read and truncated.
func FuzzWriteAt(f *testing.F) {
	for seed := range uint64(20) {
		l, random := generateLog(seed)
		f.Add(l.ReadRange(0, random.IntN(l.GetLength()+1)), random.Uint(), random.Uint())
	}
	f.Fuzz(func(t *testing.T, data []byte, split, length uint) {
		l := New(1)
		for _, piece := range [][]byte{data[:split%uint(len(data)+1)], data} {
			err := l.WriteAt(0, piece)
			if err != nil && !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("error %v is not ErrMalformed", err)
			}
		}
		for index := range l.CountTurns() {
			turn := l.GetTurn(index)
			if size := len(l.ReadSource(turn, 0, wire.MaxLogSize)) + len(l.ReadParameters(turn)); size > len(data) {
				t.Fatalf("turn %d has a request of %d bytes in a log of %d", index, size, len(data))
			}
		}
		requireFreshIndex(t, &l, data[:l.GetReceivedLength()])
		length %= uint(l.GetReceivedLength() + 1)
		l.Truncate(int(length))
		requireFreshIndex(t, &l, data[:length])
	})
}
