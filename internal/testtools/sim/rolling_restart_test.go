package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// restartNodes drains and restarts one node after another.
func (w *world) restartNodes() {
	w.faults.count++
	for index, old := range w.nodes {
		for old.startDrain(time.Minute, func() {}); !old.isDead; {
			w.runFor(checkInterval)
		}
		w.startNode(index)
		w.runFor(3 * time.Second)
	}
}

// startTurnsAfterRestart fills three quarters of the usable slots with the next turns of idle sessions,
// which a rolling restart has collected on the first nodes. It repeats a refused turn every second.
func startTurnsAfterRestart(seed uint64, nodeCount, rackCount, maxAttempts int, queueTimeout time.Duration) error {
	const slotCount = 12
	w := newCapacityWorld(seed, nodeCount, maxMemoryBlocks)
	w.rackCount, w.config.MaxStreams, w.config.TokenRate, w.config.IdleTimeout = rackCount, slotCount, 2, time.Hour
	w.queueTimeout = queueTimeout
	result := w.execute(func() {
		w.startCluster()
		calls := make([]*clientCall, slotCount*(nodeCount-nodeCount/rackCount)*3/4)
		w.startIdleSessions(len(calls))
		w.restartNodes()
		isRefused := func(call *clientCall) bool { return call == nil || call.hasEnded }
		for attempt := 0; slices.ContainsFunc(calls, isRefused); attempt++ {
			if attempt == maxAttempts {
				w.failCheck("refused turn", "%d of %d turns run after %d attempts", len(w.listOpenCalls()), len(calls), attempt)
			}
			for index, call := range calls {
				if isRefused(call) {
					calls[index] = w.startCall(wire.Request{Operation: wire.OperationTurn, Key: formatIdleKey(index), After: 2, MaxTokens: 200})
					w.runFor(20 * time.Millisecond)
				}
			}
			for w.runFor(time.Second); slices.ContainsFunc(calls, (*clientCall).isWaiting); {
				w.runFor(checkInterval)
			}
		}
		w.crashNodes(w.nodes[0])
		w.requireStreaming(calls, 4*time.Second)
	})
	if result.Violation != nil {
		return result.Violation
	}
	return nil
}

func testTurnsAfterRestart(t *testing.T, seedCount uint64, maxAttempts int, queueTimeout time.Duration) {
	for _, size := range []struct{ nodeCount, rackCount int }{{6, 3}, {6, 2}, {4, 4}, {12, 4}} {
		t.Run(fmt.Sprintf("%d nodes on %d racks", size.nodeCount, size.rackCount), func(t *testing.T) {
			t.Parallel()
			for seed := range seedCount {
				if err := startTurnsAfterRestart(seed, size.nodeCount, size.rackCount, maxAttempts, queueTimeout); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

func TestNextTurnsAreAdmittedAfterRollingRestart(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	testTurnsAfterRestart(t, 5, 12, 0)
}

func TestFirstAttemptIsAdmittedAfterRollingRestart(t *testing.T) {
	t.Parallel()
	testTurnsAfterRestart(t, longtest.Choose[uint64](1, 5), 1, 10*time.Second)
}
