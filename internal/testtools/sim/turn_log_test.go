package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func startNextTurn(w *world, index int) *clientCall {
	return w.startCall(wire.Request{Operation: wire.OperationTurn, Key: formatIdleKey(index), After: 2, Input: []byte("next"), MaxTokens: 1})
}

// TestLongTurnLogsStayWithinMemory fills the nodes and their voting standbys with next turns whose logs
// each take a tenth of a node's memory. The round trips outlast checkInterval. It shows that a node exceeds
// its memory until the standbys have resigned, as in seed 86690.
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
	var violations []string
	for _, result := range results {
		if result.Violation != nil {
			violations = append(violations, result.Violation.Error())
		}
	}
	knownissue.Issue{Violation: "^memory limit"}.CheckViolations(t, violations...)
}

// TestStandbyLogsRefuseNoTurn fills the nodes with the logs of idle sessions, of which the standbys have a third.
// A next turn whose log takes over 1/32 of a node's memory must then be admitted at its first attempt.
func TestStandbyLogsRefuseNoTurn(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const nodeCount, memoryBlocks, logBlocks = 8, 400, 4
	const turnBytes = memoryBlocks / 21 * nominalBlockSize
	for seed := range uint64(3) {
		w := newCapacityWorld(seed, nodeCount, memoryBlocks)
		w.config.DiskBytes = 0
		requireNoViolation(t, w, func() {
			const sessionCount = nodeCount * memoryBlocks / logBlocks / 3
			w.startCluster()
			w.startIdleSessions(sessionCount + 1)
			w.minPadding = logBlocks * nominalBlockSize
			for index := range sessionCount {
				startNextTurn(w, index)
				w.runFor(50 * time.Millisecond)
			}
			w.runFor(3 * time.Second)
			for _, n := range w.nodes {
				if logBytes := n.host.GetStats().LogBytes; logBytes+turnBytes <= w.config.MemoryBytes {
					w.failCheck("test setup", "the turn fits beside the %d bytes of logs on %s", logBytes, n.member.Name)
				}
			}
			w.minPadding = turnBytes
			call := startNextTurn(w, sessionCount)
			if w.waitUntil("call hangs", w.findOpenCall); call.cursor == call.request.After {
				t.Errorf("seed %d: the turn was refused", seed)
			}
		})
	}
}
