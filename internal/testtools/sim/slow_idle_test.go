package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestSlowNodeKeepsIdleSessionsUntilItDrains also requires that their next turns are served meanwhile.
func TestSlowNodeKeepsIdleSessionsUntilItDrains(t *testing.T) {
	t.Parallel()
	const idleCount = 30
	w := newSlowLinkWorld(0, 10)
	requireNoViolation(t, w, func() {
		w.startCluster()
		for index := range idleCount {
			w.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint("idle-", index), Model: fake.Model, MaxTokens: 1})
		}
		w.runFor(time.Second)
		idle, slow := maps.Clone(w.directory.records), w.nodes[0]
		w.startStreams(12)
		w.addPacketLoss(slow, 0.05, true)
		w.runFor(2 * maxPause)
		if slow.host.GetStats().IsReady {
			t.Error("the slow node is ready")
		}
		for key, record := range idle {
			if current := w.directory.records[key]; current.Epoch != record.Epoch {
				t.Errorf("the idle session %s has moved from %+v to %+v", key, record, current)
			}
		}
		for index := range idleCount / 3 {
			w.startCall(wire.Request{Operation: wire.OperationTurn, Key: fmt.Sprint("idle-", index), After: 2, MaxTokens: 1})
		}
		w.runFor(maxPause)
		slow.startDrain(time.Minute, func() {})
		w.runFor(2 * maxPause)
		if keys := w.listSessionsOn([]*node{slow}); len(keys) > 0 {
			t.Errorf("the draining node still has %q", keys)
		}
	})
}
