package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestTurnsOutgrowMemory admits turns without max_tokens, which reserve only a part of their memory, and
// together need more than the nodes have. All must run to their ends.
func TestTurnsOutgrowMemory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const turnCount, maxTokens = 3, 16_000
	for name, inject := range map[string]func(*fault){"crash": (*fault).crashNode, "pause": (*fault).pauseNode, "drain": (*fault).drainNode} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newSlowLinkWorld(0, 0)
			w.nodeCount, w.isConstrained, w.unreliableShare = 3, true, 0
			w.config.LinkGbps, w.config.MemoryBytes = 10, 1800*nominalBlockSize
			w.config.MaxContextTokens = maxTokens
			result := w.execute(func() {
				w.startCluster()
				for index := range turnCount {
					w.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.RandomModel})
					w.runFor(time.Second)
				}
				calls := w.listOpenCalls()
				if len(calls) < 2 {
					w.failCheck("test setup", "%d turns were admitted, expected at least 2", len(calls))
				}
				w.runFor(55 * time.Second)
				w.faults.count++
				inject(&fault{world: w, target: w.processes[w.directory.records["0"].Owner].node, duration: 8 * time.Second})
				w.runFor(time.Minute)
				w.checkLiveness()
				for _, call := range calls {
					// A client resumes after session_unavailable with a new call.
					hasFinished := func(other *clientCall) bool { return other.history == call.history && other.cursor == maxTokens+1 }
					if !slices.ContainsFunc(w.workload.calls, hasFinished) {
						w.failCheck("lost turn", "client-%d ended at event %d: %v", call.index, call.cursor, w.counts)
					}
				}
			})
			if result.Violation != nil {
				t.Error(result.Violation)
			}
		})
	}
}

// TestReservedTurnIsNotSuspended starts one turn with max_tokens, and others without that outgrow both nodes.
func TestReservedTurnIsNotSuspended(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const contextTokens, maxTokens, memoryBlocks, otherCount = 36_000, 30_000, 8800, 4
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newCapacityWorld(seed, 2, memoryBlocks)
			w.config.TokenRate, w.config.MaxContextTokens = 0, contextTokens
			requireNoViolation(t, w, func() {
				w.startCluster()
				w.startTurns(otherCount, 20, 0)
				calls := w.startTurns(1, 20, maxTokens)
				w.faults.count++ // permits session_unavailable
				if len(calls) != otherCount+1 {
					w.failCheck("test setup", "%d turns were admitted, expected %d", len(calls), otherCount+1)
				}
				for calls[otherCount].cursor < maxTokens*98/100 {
					w.requireStreaming(calls[otherCount:], checkInterval)
				}
				if w.countAwaitingMemory() == 0 {
					w.failCheck("test setup", "no turn was suspended")
				}
			})
		})
	}
}
