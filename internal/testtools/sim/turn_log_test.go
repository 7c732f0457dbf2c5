package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func startNextTurn(w *world, index int) *clientCall {
	return w.startCall(wire.Request{Operation: wire.OperationTurn, Key: formatIdleKey(index), After: 2, Input: []byte("next"), MaxTokens: 1})
}

// TestLongTurnLogsStayWithinMemory fills the nodes and their standbys with next turns whose logs
// each take a tenth of a node's memory. The round trips outlast checkInterval.
func TestLongTurnLogsStayWithinMemory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const memoryBlocks, sessionCount = 100, 40
	results := []Result{Run(86690, nil)}
	for seed := range uint64(3) {
		w := newCapacityWorld(seed, 8, memoryBlocks)
		w.config.DiskBytes = 0
		results = append(results, w.execute(func() {
			w.startCluster()
			w.startIdleSessions(sessionCount)
			w.networkDelay, w.minPadding = 20*time.Millisecond, memoryBlocks/10*nominalBlockSize
			for index := range sessionCount {
				startNextTurn(w, index)
				w.runFor(time.Second)
			}
			if refusalCount := w.counts["reply no_capacity"]; refusalCount == 0 || refusalCount > sessionCount*3/4 {
				w.failCheck("test setup", "%d turns were refused, expected 1 to %d", refusalCount, sessionCount*3/4)
			}
		}))
	}
	for _, result := range results {
		if result.Violation != nil {
			t.Error(result.Violation)
		}
	}
}

// TestFullStandbyIsDropped grows a log beyond the memory of the standby, which must not refuse the turn.
func TestFullStandbyIsDropped(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 2, maxMemoryBlocks)
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(1)
		w.nodes = append(w.nodes, nil)
		w.startSmallNode(2, 100)
		if w.runFor(maxPause); !hasAnyMember(w.directory.records[formatIdleKey(0)], w.nodes[2:]) {
			w.failCheck("test setup", "the small node is not the standby")
		}
		w.addNodes(3)
		w.minPadding = 110 * nominalBlockSize
		call := startNextTurn(w, 0)
		if w.runFor(maxPause); call.cursor == call.request.After {
			t.Errorf("the turn is at event %d, after %v", call.cursor, w.counts)
		}
	})
}
