package sim

import (
	"testing"
	"time"
)

// TestFailoversShareOneRead powers a node off during an election. Each survivor then waits
// with one read, and each session needs only its swap, and then one for its new third voter.
func TestFailoversShareOneRead(t *testing.T) {
	t.Parallel()
	cluster := scaledCluster{nodeCount: 4, rackCount: 4, streamsPerNode: 12, contextTokens: 32, tokenScale: 1, tokenRate: 40, linkGbps: 10, copyCount: 3}
	cluster.runScript(t, func(f *fleet) {
		victims := f.nodes[:1]
		keys := f.listSessionsOn(victims)
		clear(f.counts)
		f.faults.count++
		f.directory.faults = append(f.directory.faults, directoryFault{end: f.now + 900*time.Millisecond})
		victims[0].terminate(true)
		f.waitForCopies(keys, 2, victims)
		f.waitForCopies(keys, 3, victims)
		if count, limit := f.counts["directory requests"], 2*len(keys)+len(f.nodes)-len(victims); count > limit {
			t.Errorf("%d directory requests for %d sessions, expected at most %d: %v", count, len(keys), limit, f.counts)
		}
	})
}
