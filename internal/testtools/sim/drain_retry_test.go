package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestDrainUsesMemoryThatBecomesFree drains a node whose only replacement has memory for one of two
// sessions, and deletes that one once the other's move has failed for 9 s.
func TestDrainUsesMemoryThatBecomesFree(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 2, maxMemoryBlocks)
	w.minPadding = 30 * nominalBlockSize
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(2)
		w.config.MemoryBytes = 50 * nominalBlockSize
		w.scheduleEvent(0, func() { w.config.MemoryBytes = maxMemoryBlocks * nominalBlockSize }) // for the checks of the other nodes
		w.addNodes(1)
		draining, replacement := w.nodes[1], w.nodes[2]
		draining.startDrain(time.Minute, func() {})
		w.runFor(9 * time.Second)
		for index := range 2 {
			if record := w.directory.records[formatIdleKey(index)]; record.HasMember(replacement.member.ID) {
				w.startCall(wire.Request{Operation: wire.OperationDelete, Key: formatIdleKey(index)})
			}
		}
		if draining.isDead || len(w.listOpenCalls()) != 1 {
			w.failCheck("test setup", "%d sessions have moved, expected 1", len(w.listOpenCalls()))
		}
		if w.runFor(2 * time.Second); !draining.isDead {
			t.Errorf("the drain continues 2 s after the deletion: %+v", draining.host.GetStats())
		}
	})
}
