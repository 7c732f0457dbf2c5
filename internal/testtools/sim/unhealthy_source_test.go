package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestRepairAvoidsUnhealthyBuddy cuts the block connections of one node. Its replacements
// must get their blocks from the owners, because each lost block stalls a copy.
func TestRepairAvoidsUnhealthyBuddy(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 4, maxMemoryBlocks)
	w.config.LinkGbps, w.config.TokenRate, w.config.LogOnlyStandbys = 0.3, 40, true
	requireNoViolation(t, w, func() {
		w.startCluster()
		calls := w.startTurns(8, 600, 1000)
		w.runFor(2 * time.Second)
		w.faults.count++
		target := w.nodes[0].member.ID
		(&fault{world: w, duration: time.Minute}).addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, kind channel) bool {
			return kind == blockChannel && (from.ID == target || to.ID == target)
		}})
		w.requireStreaming(calls, 4*time.Second)
		for _, call := range calls {
			if record := w.directory.records[call.request.Key]; record.HasMember(target) {
				t.Errorf("the record %+v names node %d after 4 s", record, target)
			}
		}
	})
}
