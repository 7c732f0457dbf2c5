package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// runRackLossAfterRestarts refills nodeCount nodes on two racks after each planned restart, and crashes a rack.
func runRackLossAfterRestarts(seed uint64, nodeCount, scatterWidth, restartCount int) *Violation {
	w := newCapacityWorld(seed, nodeCount, 600)
	w.rackCount, w.config.ScatterWidth, w.config.TokenRate = 2, scatterWidth, 1
	return w.execute(func() {
		w.startCluster()
		calls := w.startTurns(25*nodeCount/2, 200, 150)
		for index := range restartCount {
			w.faults.count++
			w.nodes[index].startDrain(time.Minute, func() { w.startNode(index) })
			w.runFor(5 * time.Second)
			calls = w.startTurns(40, 200, 150)
		}
		w.runFor(2 * time.Second)
		w.crashNodes(w.listRackNodes("rack-1")...)
		w.requireStreaming(calls, 8*time.Second)
	}).Violation
}

// TestNarrowScatterWidthSurvivesRackLoss admits turns beside overfull nodes that are no partners.
func TestNarrowScatterWidthSurvivesRackLoss(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(3) {
		for _, scatterWidth := range []int{1, 16} {
			if violation := runRackLossAfterRestarts(seed, 4, scatterWidth, 2); violation != nil {
				t.Errorf("seed %d with a scatter width of %d: %v", seed, scatterWidth, violation)
			}
		}
	}
}

// TestNarrowScatterWidthInLargeCluster does so beside overfull nodes that are neither partners nor fallbacks.
func TestNarrowScatterWidthInLargeCluster(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if violation := runRackLossAfterRestarts(0, 24, 1, 6); violation != nil {
		t.Error(violation)
	}
}
