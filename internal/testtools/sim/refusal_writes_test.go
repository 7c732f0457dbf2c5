package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestRefusedTurnsStartFewEpochs repeats the next turn of an idle session while no node has a free slot.
func TestRefusedTurnsStartFewEpochs(t *testing.T) {
	t.Parallel()
	const sessionCount, retryCount = 60, 10
	w := newCapacityWorld(0, 4, maxMemoryBlocks)
	w.config.MaxStreams, w.config.TokenRate = 8, 1
	requireNoViolation(t, w, func() {
		w.startCluster()
		for index := range sessionCount {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: formatIdleKey(index), Model: fake.RandomModel, MaxTokens: 1})
			w.waitUntil("call hangs", w.findOpenCall)
		}
		startTurn := func(index int) *clientCall {
			return w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: formatIdleKey(index), After: 2, MaxTokens: 1000})
		}
		for index := 1; index < sessionCount; index++ {
			startTurn(index)
			w.runFor(100 * time.Millisecond)
		}
		firstEpoch := w.directory.records[formatIdleKey(0)].Epoch
		for range retryCount {
			call := startTurn(0)
			if w.runFor(time.Second); !call.hasEnded {
				w.failCheck("test setup", "the turn was admitted")
			}
		}
		if count := w.directory.records[formatIdleKey(0)].Epoch - firstEpoch; count > retryCount/2 {
			t.Errorf("%d refusals started %d epochs", retryCount, count)
		}
	})
}
