package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func (w *world) findOwnerEngine(call *clientCall) *simulatedEngine {
	return w.processes[w.directory.records[call.request.Key].Owner].node.engine
}

// TestStuckSequenceContinuesElsewhere stops one sequence of an engine that goes on serving others.
func TestStuckSequenceContinuesElsewhere(t *testing.T) {
	t.Parallel()
	for expectedRestarts, ignoresClose := range []bool{false, true} {
		w := newCapacityWorld(0, 3, maxMemoryBlocks)
		requireNoViolation(t, w, func() {
			w.startCluster()
			calls := w.startTurns(12, 20, 1000)
			w.faults.count++
			sequence := w.findOwnerEngine(calls[0]).sequences[0]
			sequence.isStuck, sequence.ignoresClose = true, ignoresClose
			w.requireStreaming(calls, 10*time.Second)
			if count := w.counts["engine crashes"]; count != expectedRestarts {
				t.Errorf("%d engines were restarted, expected %d", count, expectedRestarts)
			}
		})
	}
}

// TestTurnBeyondEngineCacheIsReported lets two turns of each engine outgrow its cache, so that one waits.
func TestTurnBeyondEngineCacheIsReported(t *testing.T) {
	t.Parallel()
	const cacheTokens, maxSilence = 40_000, 12 * time.Second
	w := newCapacityWorld(0, 2, 4*maxMemoryBlocks)
	w.config.Engine.CacheTokens, w.config.MaxContextTokens, w.config.TokenRate = cacheTokens, cacheTokens-100, 0
	requireNoViolation(t, w, func() {
		w.startCluster()
		calls := w.startTurns(3, 20, 0)
		w.faults.count++ // permits session_unavailable
		e := slices.MaxFunc(w.nodes, func(a, b *node) int { return len(a.engine.sequences) - len(b.engine.sequences) }).engine
		for len(e.sequences) >= 2 && e.sequences[0].GetLength()+e.sequences[1].GetLength() < cacheTokens {
			w.runFor(checkInterval)
		}
		waiting := e.sequences[1]
		waiting.isStuck = true
		w.runFor(maxSilence)
		if count := w.counts["stream error session_unavailable"]; count != 1 {
			t.Errorf("%d of %d streams got session_unavailable, expected 1", count, len(calls))
		}
		if waiting.isClosing {
			t.Error("the waiting sequence was closed, although it had not failed")
		}
		waiting.isStuck = false
		w.runFor(time.Second)
		w.requireStreaming(w.listOpenCalls(), 5*time.Second)
	})
}

// TestSlowImportsBeyondEngineSlots leaves 16 slots to more turns, each of whose imports takes half of maxPause.
func TestSlowImportsBeyondEngineSlots(t *testing.T) {
	t.Parallel()
	for _, turnCount := range []int{17, 18, 20} {
		t.Run(fmt.Sprint(turnCount), func(t *testing.T) {
			w := newCapacityWorld(0, 4, 4*maxMemoryBlocks)
			w.config.Engine.MaxSequences, w.config.EngineTimeout = 8, 10*time.Second
			requireNoViolation(t, w, func() {
				w.startCluster()
				calls := w.startTurns(turnCount, 20, 2000)
				if len(calls) != turnCount {
					w.failCheck("test setup", "%d turns were admitted, expected %d", len(calls), turnCount)
				}
				for _, n := range w.nodes {
					n.engine.importDuration = maxPause / 2
				}
				for _, n := range w.nodes[:2] {
					w.crashNodes(n)
					w.runFor(5 * time.Second)
				}
				w.requireStreaming(calls, 20*time.Second)
			})
		})
	}
}
