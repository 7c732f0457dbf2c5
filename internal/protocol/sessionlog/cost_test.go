package sessionlog

import (
	"fmt"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newChain returns a log of turnCount stored turns. Each replaces the last token of the previous one, as
// a chat template does.
func newChain(turnCount int) *Log {
	l := new(New(16))
	for range turnCount {
		appendChainTurn(l)
	}
	return l
}

func appendChainTurn(l *Log) {
	turn := &wire.Turn{Digest: uint64(l.CountTurns()) + 1, MaxTokens: 1, Context: wire.Patch{Keep: max(len(l.tokens)-1, 0), Suffix: wire.EncodeTokens([]uint32{1, 2})}}
	l.SetPatches(turn, []byte("parameters"), nil)
	for _, entry := range []wire.Entry{{Kind: wire.EntryTurn, Turn: turn}, {Kind: wire.EntryToken}, {Kind: wire.EntryDone}} {
		l.AppendEntry(&entry)
	}
}

func eraseFromEnd(l *Log, turnCount int) {
	for index := range turnCount {
		l.AppendEntry(&wire.Entry{Kind: wire.EntryErase, TurnIndex: l.CountTurns() - 1 - index})
	}
}

// The tests of cost count allocations, because each decoding of a turn has some.

func TestErasuresDecodeNoTurn(t *testing.T) {
	const turnCount = 300
	l := newChain(turnCount)
	countIndexAllocations := func() float64 {
		data := readAllBytes(l)
		return testing.AllocsPerRun(1, func() { _ = new(New(16)).WriteAt(0, data) })
	}
	chainCount := countIndexAllocations()
	eraseFromEnd(l, turnCount-1)
	if erasedCount := countIndexAllocations(); erasedCount > chainCount+turnCount/4 {
		t.Errorf("indexing %d turns takes %v allocations, and %v with their erasures", turnCount, chainCount, erasedCount)
	}
	if len(l.GetTokens()) != 2 {
		t.Errorf("the context has %d tokens, expected the 2 that the second turn kept", len(l.GetTokens()))
	}
}

func TestTruncationDecodesOnlyTheLastTurns(t *testing.T) {
	for name, appendEntries := range map[string]func(*Log){"turn": appendChainTurn, "erasures": func(l *Log) { eraseFromEnd(l, 3) }} {
		l := newChain(1000)
		length := l.GetLength()
		allocationCount := testing.AllocsPerRun(1, func() {
			appendEntries(l)
			l.Truncate(length)
		})
		if allocationCount > 100 {
			t.Errorf("removing the %s from a log of %d turns takes %v allocations, expected at most 100", name, l.CountTurns(), allocationCount)
		}
		requireFreshIndex(t, l, readAllBytes(newChain(1000)))
	}
}

func TestForkCopiesNoIndex(t *testing.T) {
	l := newChain(1000)
	if fork := l.Fork(); fork.GetTurn(0) != l.GetTurn(0) {
		t.Error("Fork has copied the turns")
	}
}

func BenchmarkChain(b *testing.B) {
	for _, turnCount := range []int{2_500, 250_000} {
		l, erased := newChain(turnCount), newChain(turnCount)
		eraseFromEnd(erased, turnCount-1)
		length, erasedBytes := l.GetLength(), readAllBytes(erased)
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"index_erased", func() { _ = new(New(16)).WriteAt(0, erasedBytes) }},
			{"truncate", func() { appendChainTurn(l); l.Truncate(length) }},
			{"parameters", func() { l.ReadParameters(l.GetLastTurn()) }},
			{"find_digest", func() { l.FindTurnByDigest(0) }},
			{"fork", func() { l.Fork() }},
		} {
			b.Run(fmt.Sprint(operation.name, "/", turnCount), func(b *testing.B) {
				for b.Loop() {
					operation.run()
				}
			})
		}
	}
}
