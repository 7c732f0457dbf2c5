package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/wire"
)

// TestLargeLogsKeepBudget relies on the checks of every run: no second exceeds the
// link budget, and no client waits for 3 s.
func TestLargeLogsKeepBudget(t *testing.T) {
	// Each log is larger than a second's budget, or all of them together are.
	for _, logs := range []struct {
		count int
		share float64
	}{{1, 1.3}, {8, 0.3}} {
		for seed := range uint64(10) {
			w := newWorld(seed, nil)
			w.mode, w.isConstrained, w.maxPadding, w.workload.isStopped = modeSingle, false, 0, true
			w.nodeCount, w.rackCount, w.keyCount, w.networkDelay = 4, 4, logs.count, time.Millisecond
			c := &w.config
			c.BuddyCount, c.Engine.ExactRebuild, c.HoldUntilCopied, c.ScatterWidth = 1, true, false, 3
			c.LinkGbps, c.TokenRate, c.MaxStreams, c.MemoryBytes = 0.05, 10, 192, maxMemoryBlocks*nominalBlockSize
			c.AbandonTimeout, c.IdleTimeout = time.Minute, time.Hour
			w.minPadding = int(logs.share * c.GetLinkBudget())
			result := w.execute(func() {
				w.startCluster()
				for index := range logs.count {
					w.startCallAt(w.gateways[0], wire.Request{
						Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.RandomModel, MaxTokens: 250,
					})
					w.runFor(time.Second)
				}
				w.runFor(2 * time.Second)
				owner := w.processes[w.directory.records["0"].Owner].node
				w.faults.count++
				owner.terminate(false)
				owner.restartAfter(5 * time.Second)
				w.runFor(6 * time.Second)
				if w.directory.records["0"].Epoch < 2 {
					w.failCheck("no recovery", "session 0 is still in its first epoch")
				}
				w.checkLiveness()
			})
			if result.Violation != nil {
				t.Errorf("%+v, seed %d: %v", logs, seed, result.Violation)
			}
		}
	}
}
