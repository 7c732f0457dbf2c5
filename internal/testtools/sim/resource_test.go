package sim

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestRefusalNamesTheResourceOfTheBuddy fills two nodes, of which each can restore only one turn of the other.
func TestRefusalNamesTheResourceOfTheBuddy(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 2, maxMemoryBlocks)
	w.config.Engine.CacheTokens, w.config.RestoreRate = 1<<20, 10*nominalBlockSize
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(1)
		if calls := w.startTurns(3, 200, 200); len(calls) != 2 {
			w.failCheck("test setup", "%d turns were admitted, expected 2", len(calls))
		}
		startNextTurn(w, 0)
		w.runFor(maxPause)
		if count := w.counts["refusal "+string(wire.ResourceRestore)]; count != 2 || count != w.counts["reply no_capacity"] {
			t.Errorf("%d refusals name the restore limit, expected those of the create and the next turn: %v", count, w.counts)
		}
		if headroom := w.sumStats(func(stats host.Stats) int { return stats.Headroom }); headroom != 0 {
			t.Errorf("the headroom is %d while turns are refused", headroom)
		}
	})
}
