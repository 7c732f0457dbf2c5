package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// runRackLossAfterRestarts refills four nodes on two racks after each of two planned restarts, and crashes a rack.
func runRackLossAfterRestarts(seed uint64, scatterWidth int) *Violation {
	w := newCapacityWorld(seed, 4, 600)
	w.rackCount, w.config.ScatterWidth, w.config.TokenRate = 2, scatterWidth, 1
	return w.execute(func() {
		w.startCluster()
		calls := w.startTurns(50, 200, 150)
		for index := range 2 {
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

// TestNarrowScatterWidthKeepsReserve shows that admission ignores the overfull nodes that are no partners.
func TestNarrowScatterWidthKeepsReserve(t *testing.T) {
	var violations []string
	for seed := range uint64(3) {
		if violation := runRackLossAfterRestarts(seed, 16); violation != nil {
			t.Errorf("seed %d with the default width: %v", seed, violation)
		}
		if violation := runRackLossAfterRestarts(seed, 1); violation != nil {
			violations = append(violations, violation.Error())
		}
	}
	knownissue.Issue{Violation: "^stopped stream "}.CheckViolations(t, violations...)
}
