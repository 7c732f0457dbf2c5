package sessionlog

import (
	"slices"
	"sync"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestForkAndBaseChangeIndependently(t *testing.T) {
	for seed := range uint64(300) {
		base, random := generateLog(seed)
		if base.IsRunning() {
			base.AppendEntry(&wire.Entry{Kind: wire.EntryDone})
		}
		formerData := slices.Clone(readAllBytes(base))
		expectedData := map[*Log][]byte{}
		var group sync.WaitGroup
		for token := range uint32(2) {
			context := wire.Patch{Keep: max(len(base.tokens)-random.IntN(2), 0), Suffix: wire.EncodeTokens([]uint32{7 + token})}
			fork, entry := base.Fork(), &wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: 9, Context: context}}
			expectedData[fork] = entry.Encode(slices.Clone(formerData))
			group.Go(func() { fork.AppendEntry(entry) })
		}
		base.Truncate(max(base.GetLength()-random.IntN(2)*random.IntN(50), 0))
		isUnchanged := base.GetLength() == len(formerData)
		appendRandomEntries(random, base, random.IntN(2)*20)
		isUnchanged = isUnchanged && base.GetLength() == len(formerData)
		group.Wait()

		requireFreshIndex(t, base, readAllBytes(base))
		for fork, data := range expectedData {
			if fork.IsForkOf(base) != isUnchanged {
				t.Fatalf("seed %d: IsForkOf is %t, expected %t", seed, !isUnchanged, isUnchanged)
			}
			if isUnchanged {
				requireFreshIndex(t, fork, data)
			}
		}
	}
}
