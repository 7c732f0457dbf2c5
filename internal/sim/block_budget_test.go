package sim

import (
	"fmt"
	"testing"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/wire"
)

func TestSimultaneousBlocksKeepBudget(t *testing.T) {
	// In the second case every first token completes a block. A buddy cannot stop such
	// a burst from several owners in time, so it has only one.
	for _, turns := range []struct{ seedCount, nodeCount, count, inputTokens int }{{5, 4, 200, 0}, {20, 2, 90, fake.TokensPerBlock - 1}} {
		for seed := range uint64(turns.seedCount) {
			w := newSlowLinkWorld(seed, 0)
			w.nodeCount = turns.nodeCount
			result := w.execute(func() {
				w.startCluster()
				for index := range turns.count {
					w.startCallAt(w.gateways[0], wire.Request{
						Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 40,
						Input: make([]byte, turns.inputTokens*wire.TokenSize),
					})
				}
				w.checkLiveness()
			})
			if result.Violation != nil {
				t.Errorf("%+v, seed %d: %v", turns, seed, result.Violation)
			}
		}
	}
}
