package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// runWithoutLastOldNode calls run once the last node with the weights of calls has crashed. Three nodes have new weights.
func runWithoutLastOldNode(t *testing.T, run func(w *world, calls []*clientCall, seed uint64)) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newCapacityWorld(seed, 2, maxMemoryBlocks)
			w.config.TokenRate = 30
			requireNoViolation(t, w, func() {
				calls := w.startRollout(6)
				w.addNodes(2)
				w.crashNodes(w.nodes[0])
				w.requireStreaming(calls, time.Duration(seed+3)*time.Second)
				w.crashNodes(w.nodes[1])
				w.config.Engine.Fingerprint = "vocabulary:new"
				w.startNode(0)
				w.runFor(time.Duration(seed%3) * 10 * time.Second)
				run(w, calls, seed)
				for _, call := range calls {
					if record := w.directory.records[call.request.Key]; record.Failure != "" {
						t.Errorf("a session has ended: %+v", record)
					}
				}
			})
		})
	}
}

func TestTurnsContinueWhenTheLastOldNodeReturns(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithoutLastOldNode(t, func(w *world, calls []*clientCall, seed uint64) {
		if seed%2 == 1 { // The waiting turns must not delay a drain, and must survive another crash.
			w.nodes[2].startDrain(time.Hour, func() {})
			w.runFor(10 * time.Second)
			if !w.nodes[2].isDead {
				w.failCheck("drain stalls", "%+v", w.nodes[2].host.GetStats())
			}
			w.crashNodes(w.nodes[3])
			w.runFor(3 * time.Second)
		}
		w.config.Engine.Fingerprint = "vocabulary:old"
		w.startNode(1)
		for _, call := range w.readTurnsAgain(calls) {
			if call.cursor != calls[0].request.MaxTokens+1 {
				w.failCheck("lost turn", "client-%d has ended at event %d", call.index, call.cursor)
			}
		}
	})
}

// readTurnsAgain resumes calls, as their clients would after session_unavailable, and reads to the end.
func (w *world) readTurnsAgain(calls []*clientCall) (readers []*clientCall) {
	w.runFor(maxPause)
	for _, call := range calls {
		readers = append(readers, w.startCall(wire.Request{Operation: wire.OperationRead, Key: call.request.Key, After: call.cursor - 1}))
	}
	w.waitUntil("call hangs", w.findOpenCall)
	return readers
}

func TestSessionsOutlastTheLastOldNode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithoutLastOldNode(t, func(w *world, calls []*clientCall, _ uint64) {
		w.startNode(1)
		w.runFor(wire.RegistrationTTL)
		for _, call := range w.readTurnsAgain(calls) {
			after := call.cursor
			next := w.startCall(wire.Request{Operation: wire.OperationTurn, Key: call.request.Key, After: after, MaxTokens: 5})
			w.waitUntil("call hangs", w.findOpenCall)
			if next.cursor != after+6 {
				w.failCheck("lost turn", "the turn after event %d of %s ended at event %d", after, call.request.Key, next.cursor)
			}
		}
		if count := w.counts["turns without their engine"]; count < len(calls) {
			w.failCheck("test setup", "%d of %d turns have ended for lack of their engine", count, len(calls))
		}
	})
}

// TestWaitingTurnDoesNotBlockFinishedTurns reads the first turn of sessions whose second waits for the last old node.
func TestWaitingTurnDoesNotBlockFinishedTurns(t *testing.T) {
	t.Parallel()
	const firstDoneID = 101
	w := newCapacityWorld(0, 2, maxMemoryBlocks)
	w.config.TokenRate = 30
	requireNoViolation(t, w, func() {
		w.config.Engine.Fingerprint = "vocabulary:old"
		w.startCluster()
		firstTurns := w.startTurns(6, 20, firstDoneID-1)
		w.waitUntil("call hangs", w.findOpenCall)
		var calls []*clientCall
		for _, first := range firstTurns {
			calls = append(calls, w.startCall(wire.Request{Operation: wire.OperationTurn, Key: first.request.Key, After: firstDoneID, MaxTokens: 600}))
		}
		w.runFor(time.Second)
		w.config.Engine.Fingerprint = "vocabulary:new"
		w.addNodes(4)
		w.crashNodes(w.nodes[0])
		w.requireStreaming(calls, 3*time.Second)
		w.crashNodes(w.nodes[1])
		w.waitUntil("call hangs", w.findOpenCall) // The waiting turns' readers still get their error.
		for _, call := range calls {
			reader := w.startCall(wire.Request{Operation: wire.OperationRead, Key: call.request.Key})
			branch := w.startCall(wire.Request{Operation: wire.OperationTurn, Key: call.request.Key, After: firstDoneID, MaxTokens: 5})
			w.runFor(time.Second)
			if reader.cursor != firstDoneID || !branch.hasEnded {
				w.failCheck("call hangs", "the reader of %s is at event %d, expected %d, and the conflicting turn's hasEnded is %t", call.request.Key, reader.cursor, firstDoneID, branch.hasEnded)
			}
		}
		w.config.Engine.Fingerprint = "vocabulary:old"
		w.startNode(1)
		w.readTurnsAgain(calls)
	})
}
