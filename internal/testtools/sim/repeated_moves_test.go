package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestRepeatedMovesShareFence drains one buddy after another, just after the crash of a gateway that read the session.
func TestRepeatedMovesShareFence(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 10)
	w.mode = modeMultiple
	requireNoViolation(t, w, func() {
		w.startCluster()
		call := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.RandomModel, MaxTokens: 1000})
		w.runFor(time.Second)
		w.startCallAt(w.gateways[1], wire.Request{Operation: wire.OperationRead, Key: "key"})
		w.runFor(time.Second)
		w.faults.count++
		w.gateways[1].terminate(true)
		for range 6 {
			w.processes[w.directory.records["key"].Buddies[0]].node.startDrain(time.Minute, func() {})
			w.requireStreaming([]*clientCall{call}, 800*time.Millisecond)
		}
	})
}
