package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestOtherLoadStarvesNoStandby crashes a node while a delay that no background rate lowers slows every
// commit. Two more nodes crash after repairDuration, by when each idle session needs a new standby.
func TestOtherLoadStarvesNoStandby(t *testing.T) {
	t.Parallel()
	const sessionCount, repairDuration = 1000, 5 * time.Second
	w := newSpaciousWorld(0, 5)
	w.mode = modeMultiple
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(sessionCount)
		w.startTurns(20, 20, 200)
		w.runFor(time.Second)
		matchesAll := func(_, _ *wire.Member, _ channel) bool { return true }
		(&fault{world: w, duration: repairDuration}).addNetworkFault(networkFault{fixedDelay: 10 * time.Millisecond, matches: matchesAll})
		w.crashNodes(w.nodes[0])
		w.runFor(repairDuration)
		w.crashNodes(w.nodes[1:3]...)
		for index := range sessionCount {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationStatus, Key: formatIdleKey(index)})
		}
		w.waitUntil("call hangs", w.findOpenCall)
		lostCount := 0
		for index := range sessionCount {
			if w.directory.records[formatIdleKey(index)].Failure != "" {
				lostCount++
			}
		}
		if lostCount > 0 {
			w.failCheck("idle session lost", "%d of %d idle sessions have failed, expected none", lostCount, sessionCount)
		}
	})
}
