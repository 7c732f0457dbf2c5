package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestRolloutWithTwoBuddiesServesTurns stops a rollout of four nodes when each engine has two of them.
func TestRolloutWithTwoBuddiesServesTurns(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 4, maxMemoryBlocks)
	w.config.BuddyCount, w.config.Engine.Fingerprint = 2, "vocabulary:old"
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(1)
		w.faults.count++ // so that the clients accept session_unavailable
		w.config.Engine.Fingerprint = "vocabulary:new"
		for index := range 2 {
			old := w.nodes[index]
			old.startDrain(time.Minute, func() { old.restartAfter(0) })
			if w.runFor(5 * time.Second); w.nodes[index] == old {
				w.failCheck("test setup", "%s has not restarted", old.member.Name)
			}
		}
		calls := map[string]*clientCall{
			"create":    w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1}),
			"next turn": w.startCall(wire.Request{Operation: wire.OperationTurn, Key: formatIdleKey(0), After: 2, Input: []byte("next"), MaxTokens: 1}),
		}
		w.waitUntil("call hangs", w.findOpenCall)
		for name, call := range calls {
			if call.cursor <= call.request.After {
				t.Errorf("the %s got no token", name)
			}
		}
	})
}
