package sim

import (
	"testing"
	"time"
)

// TestDrainTriesNodeAfterRefusal drains a buddy. The only node on an unused rack lacks the memory for the log.
func TestDrainTriesNodeAfterRefusal(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 3, maxMemoryBlocks)
	w.config.BuddyCount, w.minPadding = 2, 60*nominalBlockSize
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(1)
		record := w.directory.records[formatIdleKey(0)]
		w.config.MemoryBytes = 50 * nominalBlockSize
		w.scheduleEvent(0, func() { w.config.MemoryBytes = maxMemoryBlocks * nominalBlockSize }) // for the checks of the other nodes
		w.addNodes(1)
		// The next node shares the rack of node 0, which stays a member.
		w.nodes = append(w.nodes, nil)
		w.startNode(4)
		w.runFor(time.Second)
		draining := w.processes[record.Buddies[0]].node
		if draining.index == 0 {
			draining = w.processes[record.Buddies[1]].node
		}
		draining.startDrain(time.Minute, func() {})
		if w.runFor(2 * time.Second); !draining.isDead {
			t.Errorf("the drain continues after 2 s, with the record %+v", w.directory.records[formatIdleKey(0)])
		}
	})
}
