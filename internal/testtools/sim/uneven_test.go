package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestTurnsAdmittedAfterDrainsSurviveCrash fills a cluster whose sessions two drains have collected on
// the other two nodes, at once or after they have had the time to move.
func TestTurnsAdmittedAfterDrainsSurviveCrash(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 20 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			for seed := range *capacitySeedCount {
				w := newCapacityWorld(seed, 4, 1000)
				w.config.TokenRate = 2
				requireNoViolation(t, w, func() {
					w.startCluster()
					oldCount := len(w.startTurns(42, 100, 200))
					w.faults.count++
					for _, n := range w.nodes[2:] {
						for n.startDrain(time.Minute, func() {}); !n.isDead; {
							w.runFor(checkInterval)
						}
					}
					w.startNode(2)
					w.startNode(3)
					w.runFor(time.Second + delay)
					calls := w.startTurns(60, 100, 200)
					t.Logf("%d turns before the drains, %d after", oldCount, len(calls))
					if delay > 0 && len(calls) < oldCount*4/3 {
						t.Errorf("%d turns run, expected at least a third more than the %d before the drains", len(calls), oldCount)
					}
					w.crashNodes(w.nodes[2+seed%2])
					w.requireStreaming(calls, 4*time.Second)
				})
			}
		})
	}
}

// TestTurnsAdmittedBesideFullRackSurviveRackLoss drains one node in each of two racks, which fills the other two.
func TestTurnsAdmittedBesideFullRackSurviveRackLoss(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range 10 * *capacitySeedCount {
		w := newCapacityWorld(seed, 4, 600)
		w.rackCount, w.config.TokenRate = 2, 1
		requireNoViolation(t, w, func() {
			w.startCluster()
			w.startTurns(24, 200, 150)
			w.faults.count++
			for _, n := range w.nodes[:2] {
				for n.startDrain(time.Minute, func() {}); !n.isDead; {
					w.runFor(checkInterval)
				}
			}
			w.startNode(0)
			w.startNode(1)
			w.runFor(time.Second)
			calls := w.startTurns(24, 200, 150)
			w.crashNodes(w.nodes[0], w.nodes[2])
			w.requireStreaming(calls, 4*time.Second)
		})
	}
}
