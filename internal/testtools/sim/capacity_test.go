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

func (w *world) getOwner(call *clientCall) *node {
	return w.processes[w.directory.records[call.request.Key].Owner].node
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
