package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// startTurns requests count sessions, one after the other, and returns the calls of the admitted ones.
func (w *world) startTurns(count, inputTokens int, maxTokens uint64) []*clientCall {
	for range count {
		input := workload.Text{Seed: w.random.Uint64(), TokenCount: inputTokens}
		w.startCallAt(w.gateways[0], wire.Request{
			Operation: wire.OperationCreate, Key: fmt.Sprint(input.Seed), Model: fake.RandomModel, Input: []byte(input.Generate()), MaxTokens: maxTokens,
		})
		w.runFor(100 * time.Millisecond)
	}
	w.runFor(time.Second)
	calls := w.listOpenCalls()
	if len(calls) == 0 {
		w.failCheck("test setup", "none of %d turns was admitted", count)
	}
	return calls
}

// crashNodes ends nodes without restarting them.
func (w *world) crashNodes(nodes ...*node) {
	w.faults.count++
	for _, n := range nodes {
		n.terminate(false)
	}
}

// requireStreaming runs for duration, in which each of calls must stay open and pause for at most maxPause.
func (w *world) requireStreaming(calls []*clientCall, duration time.Duration) {
	for deadline := w.now + duration; w.now < deadline; w.runFor(checkInterval) {
		for _, call := range calls {
			if call.hasEnded || w.now-call.progressAt > maxPause {
				w.failCheck("stopped stream", "client-%d of %d (ended: %t) is at event %d of %+v",
					call.index, len(calls), call.hasEnded, call.cursor, w.directory.records[call.request.Key])
			}
		}
	}
}

func requireNoViolation(t *testing.T, w *world, run func()) {
	t.Helper()
	if result := w.execute(run); result.Violation != nil {
		t.Error(result.Violation)
	}
}

func TestTurnsBeyondEngineSlotsContinue(t *testing.T) {
	w := newSpaciousWorld(0, 4)
	w.mode, w.allowsRefusals, w.config.Engine.MaxSequences = modeMultiple, true, 4
	requireNoViolation(t, w, func() {
		w.startCluster()
		calls := w.startTurns(20, 20, 1000)
		if len(calls) <= 2*w.config.Engine.MaxSequences {
			w.failCheck("test setup", "the %d admitted turns fit the slots of two nodes", len(calls))
		}
		for _, n := range w.nodes[:2] {
			w.crashNodes(n)
			w.requireStreaming(calls, 10*time.Second)
		}
	})
}

// TestIdenticalTurnsStayWithinMemory generates equal blocks in many sequences, beside idle contexts that fill the memory.
func TestIdenticalTurnsStayWithinMemory(t *testing.T) {
	const memoryBlocks, turnCount = 600, 6
	w := newSpaciousWorld(0, 2)
	w.config.MemoryBytes = memoryBlocks * nominalBlockSize
	requireNoViolation(t, w, func() {
		w.startCluster()
		for range 10 {
			w.startTurns(1, 1000, 20)
		}
		w.waitUntil("call hangs", w.findOpenCall)
		for index := range turnCount {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: formatKey(0, fmt.Sprint(index)), Model: fake.Model, MaxTokens: 500})
		}
		w.requireStreaming(w.listOpenCalls(), 45*time.Second)
		for _, n := range w.nodes {
			// Each sequence may have a block that no reconcile has counted yet.
			if count := n.store.CountReferenced(); count > memoryBlocks+turnCount {
				t.Errorf("%s stores %d blocks, but has memory for %d", n.member.Name, count, memoryBlocks)
			}
		}
	})
}
