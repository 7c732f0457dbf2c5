package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
)

// In modePlanned, a failed session, a long pause or a drain's timeout is a violation.
func TestEnginesAreReplacedNodeByNode(t *testing.T) {
	// These seeds once failed: by a declined turn that stalled a drain, or a turn that waited for a log's copy.
	seeds := []uint64{214, 249, 453, 503, 748, 1298, 2467}
	for seed := range uint64(100) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		w := newWorld(seed, nil)
		if w.isConstrained {
			continue
		}
		w.mode = modePlanned
		w.changesEngines = true
		w.prefillTokenDuration = time.Second / fake.DefaultPrefillRate // as in every scenario of that mode
		// A drain always leaves enough nodes of one engine to protect a turn.
		w.nodeCount = max(w.nodeCount, 2*w.config.BuddyCount+2)
		w.activeDuration = 10 * time.Second
		w.config.MemoryBytes *= 2 // for the logs of twice the usual activeDuration
		w.config.Engine.Fingerprint = "vocabulary:old"
		result := w.execute(func() {
			w.startCluster()
			w.startWorkload()
			w.config.Engine.Fingerprint = "vocabulary:new"
			for index := range w.nodes {
				w.runFor(w.drawOffset(2 * time.Second))
				old := w.nodes[index]
				old.startDrain(time.Minute, func() { old.restartAfter(0) })
				w.waitUntil("rollout stalls", func() error {
					if stats := w.nodes[index].host.GetStats(); w.nodes[index] == old || !stats.IsReady {
						return fmt.Errorf("%s has %+v", old.member.Name, stats)
					}
					return nil
				})
			}
			w.runFor(w.activeDuration)
			w.workload.isStopped = true
			w.checkLiveness()
		})
		if result.Violation != nil {
			t.Errorf("seed %d (%s): %v", seed, w.describeScenario(), result.Violation)
		}
	}
}
