package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestStandbyStopsProposingEndedSession lets a standby take over a session that the directory has lost.
// After lost frames, each candidate reads the record before it has the log, and so refuses.
func TestStandbyStopsProposingEndedSession(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 5, maxMemoryBlocks)
	w.config.LinkGbps, w.directoryDelay, w.minPadding = 0.05, time.Millisecond, 10*nominalBlockSize
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(1)
		w.minPadding = 0
		w.startTurns(20, 1, 50) // so that all nodes notice the losses
		record := w.directory.records[formatIdleKey(0)]
		standby := w.processes[record.Buddies[1]].node
		w.faults.count++
		(&fault{world: w, duration: time.Second}).addNetworkFault(networkFault{loss: 0.3, matches: func(from, to *wire.Member, _ channel) bool {
			return !hasOwnerOrBuddy(&record, from.ID) && !hasOwnerOrBuddy(&record, to.ID)
		}})
		w.runFor(6 * time.Second)
		w.crashNodes(w.processes[record.Owner].node, w.processes[record.Buddies[0]].node)
		w.directory.restoreCount++
		delete(w.directory.records, formatIdleKey(0))
		w.runFor(30 * time.Second)
		if stats := standby.host.GetStats(); stats.Ownerless != 0 {
			t.Errorf("the standby keeps the session after 30 s: %+v", stats)
		}
	})
}
