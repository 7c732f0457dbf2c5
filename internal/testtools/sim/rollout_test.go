package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// In modePlanned, a failed session, a long pause or a drain's timeout is a violation.
func TestEnginesAreReplacedNodeByNode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	// These seeds once failed: by a declined turn that stalled a drain, or a turn that waited for a log's copy.
	seeds := []uint64{214, 249, 453, 503, 748, 1298, 2467}
	for seed := range uint64(100) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		result := runRollout(seed)
		if result.Violation != nil {
			t.Errorf("seed %d (%s): %v", seed, result.Scenario, result.Violation)
		}
	}
}

// runRollout restarts each node with new weights. It skips a constrained scenario.
func runRollout(seed uint64) Result { return newWorld(seed, nil).runRollout() }

func (w *world) runRollout() Result {
	if w.isConstrained {
		return Result{}
	}
	w.mode = modePlanned
	w.changesEngines = true
	w.prefillTokenDuration = time.Second / fake.DefaultPrefillRate // as in every scenario of that mode
	// A drain always leaves enough nodes of one engine to protect a turn.
	w.nodeCount = max(w.nodeCount, 2*w.config.BuddyCount+2)
	w.activeDuration = 10 * time.Second
	w.config.Engine.Fingerprint = "vocabulary:old"
	return w.execute(func() {
		w.startCluster()
		w.startWorkload()
		w.config.Engine.Fingerprint = "vocabulary:new"
		for index := range w.nodes {
			w.runFor(w.drawOffset(2 * time.Second))
			old := w.nodes[index]
			old.startDrain(time.Minute, func() { old.restartAfter(0) })
			w.waitUntil("rollout stalls", func() error {
				if stats := w.nodes[index].host.GetStats(); w.nodes[index] == old || !stats.IsReady {
					return fmt.Errorf("%s has %+v", old.member.Name, stats)
				}
				return nil
			})
		}
		w.runFor(w.activeDuration)
		w.workload.isStopped = true
		w.checkLiveness()
	})
}

// startRollout returns the turns of a cluster to which it has then added two nodes with new weights.
func (w *world) startRollout(turnCount int) []*clientCall {
	w.config.Engine.Fingerprint = "vocabulary:old"
	w.startCluster()
	calls := w.startTurns(turnCount, 20, 600)
	w.config.Engine.Fingerprint = "vocabulary:new"
	w.addNodes(2)
	return calls
}

func TestTurnsFinishOnTheLastOldNode(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 2, maxMemoryBlocks)
	requireNoViolation(t, w, func() {
		calls := w.startRollout(6)
		w.crashNodes(w.nodes[0])
		w.requireStreaming(calls, 35*time.Second)
		if stats := w.nodes[1].host.GetStats(); stats.Repairing != len(calls) {
			t.Errorf("%d sessions report that they lack full protection, expected %d", stats.Repairing, len(calls))
		}
		(&fault{world: w, target: w.nodes[1], duration: 4 * time.Second}).pauseNode()
		w.waitUntil("call hangs", w.findOpenCall)
		for _, call := range calls {
			if call.cursor != call.request.MaxTokens+1 {
				t.Errorf("client-%d ended at event %d", call.index, call.cursor)
			}
		}
	})
}

func TestRolloutDoesNotOverloadTheOldNodes(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 4, maxMemoryBlocks)
	w.config.MaxStreams = 8
	w.recoveryTimeout = time.Minute // Up to 12 turns of 60 s share 8 slots, and so end after up to 90 s.
	requireNoViolation(t, w, func() {
		calls := w.startRollout(24)
		w.faults.count++ // a drain uses the takeover reserve
		for _, n := range w.nodes[:2] {
			n.startDrain(time.Hour, func() {})
			w.requireStreaming(calls, 15*time.Second)
		}
		if w.nodes[1].isDead {
			t.Errorf("the second drain has left %d turns to two nodes with %d slots each", len(calls), w.config.MaxStreams)
		}
		w.waitUntil("call hangs", w.findOpenCall)
		w.runFor(10 * time.Second)
		if !w.nodes[0].isDead || !w.nodes[1].isDead {
			t.Error("the drains have not ended with the turns")
		}
	})
}

// TestNextTurnDoesNotStartOnDrainingBuddy requests a turn while the idle session moves from its
// draining buddy to a node with new weights.
func TestNextTurnDoesNotStartOnDrainingBuddy(t *testing.T) {
	t.Parallel()
	const firstTokenCount = 40
	w := newCapacityWorld(0, 2, maxMemoryBlocks)
	w.minPadding = 1 << 20 // the copy of the log outlasts the next request's delivery
	w.config.Engine.Fingerprint = "vocabulary:old"
	requireNoViolation(t, w, func() {
		w.startCluster()
		first := w.startTurns(1, 20, firstTokenCount)[0]
		w.config.Engine.Fingerprint = "vocabulary:new"
		w.addNodes(2)
		buddy := w.processes[w.directory.records[first.request.Key].Buddies[0]].node
		w.faults.count++
		buddy.startDrain(time.Hour, func() {})
		for deadline := w.now + maxPause; !first.hasEnded && w.now < deadline; {
			w.runFor(time.Millisecond)
		}
		next := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: first.request.Key, After: firstTokenCount + 1, MaxTokens: 1000})
		w.requireStreaming([]*clientCall{next}, 10*time.Second)
		if !buddy.isDead {
			t.Errorf("%s still drains, for a turn that was requested after the start of its drain", buddy.member.Name)
		}
	})
}
