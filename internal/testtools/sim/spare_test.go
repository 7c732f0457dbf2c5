package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestLoneSurvivorSelectsSpare loses each of two racks. A log takes longer than the longest pause to
// send, so only the spare among the survivor's many peers can become its buddy in time.
func TestLoneSurvivorSelectsSpare(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for rackIndex := range 2 {
		t.Run(fmt.Sprint("rack_", rackIndex), func(t *testing.T) {
			t.Parallel()
			w := newSlowLinkWorld(0, 5)
			w.nodeCount, w.rackCount, w.minPadding = 12, 2, int(2.8*w.config.GetLinkBudget())
			requireNoViolation(t, w, func() {
				w.startCluster()
				w.startLargeSessions(4, 4000)
				w.waitForStandbys()
				w.waitForFullProtection()
				w.faults.count++
				(&fault{world: w, target: w.nodes[rackIndex], duration: time.Minute}).powerOffRack()
				w.requireStreaming(w.workload.calls, 2*maxPause)
			})
		})
	}
}
