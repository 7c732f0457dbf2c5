package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestUncommittedTurnDoesNotExpire cancels a turn while the buddy is paused for longer than
// the idle timeout. The session is idle only on its owner, and checkDeletion fails if it
// expires before its last event is committed.
func TestUncommittedTurnDoesNotExpire(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 10)
	w.config.IdleTimeout = 50 * time.Millisecond
	w.config.SuspectTimeout = time.Second
	result := w.execute(func() {
		w.startCluster()
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 100})
		w.gateways[0].scheduleInput(500*time.Millisecond, localSource, w.workload.calls[0].disconnectClient)
		w.runFor(510 * time.Millisecond)
		w.processes[w.directory.records["key"].Buddies[0]].pauseFor(150 * time.Millisecond)
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCancel, Key: "key", HasAfter: true})
		w.runFor(time.Second)
		if w.directory.records["key"].UID != 0 {
			w.failCheck("leak", "the session has not expired")
		}
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}
