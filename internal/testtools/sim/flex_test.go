package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func (w *world) countPausedTurns() (count int) {
	for _, n := range w.nodes {
		if !n.isDead {
			count += n.host.GetStats().Paused
		}
	}
	return count
}

// requireSequencesWithinSlots runs for duration, in which no engine may have more sequences than its node has slots.
func (w *world) requireSequencesWithinSlots(duration time.Duration) {
	for deadline := w.now + duration; w.now < deadline; w.runFor(checkInterval) {
		for _, n := range w.nodes {
			if count := len(n.engine.sequences); !n.isDead && count > w.config.MaxStreams {
				w.failCheck("slots", "%s has %d sequences", n.member.Name, count)
			}
		}
	}
}

// TestPriorityPausesFlex fills the cluster and its queues with flex turns, and then adds priority turns for two thirds of its slots.
func TestPriorityPausesFlex(t *testing.T) {
	t.Parallel()
	const priorityCount = queueCapacity * 2 / 3
	for _, test := range []struct {
		name      string
		configure func(*world)
		interrupt func(*world)
	}{
		{name: "slots"},
		{name: "engine slots", configure: func(w *world) { w.config.MaxStreams, w.config.Engine.MaxSequences = 100, queueSlotCount }},
		{name: "engine cache", configure: func(w *world) { w.config.MaxStreams, w.config.Engine.CacheTokens = 100, 10_000 }},
		{name: "hybrid", configure: func(w *world) { w.useHybridLayout(3) }},
		{name: "crash", interrupt: func(w *world) { w.crashNodes(w.nodes[0]) }},
		{name: "drain", interrupt: func(w *world) {
			w.faults.count++
			for w.nodes[0].startDrain(10*time.Second, func() {}); !w.nodes[0].isDead; {
				w.runFor(checkInterval)
			}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			w := newQueueWorld(0)
			w.mode, w.config.MemoryBytes, w.queueTimeout, w.recoveryTimeout = modeSingle, 8*maxMemoryBlocks*nominalBlockSize, time.Minute, time.Minute
			if test.configure != nil {
				test.configure(w)
			}
			requireNoViolation(t, w, func() {
				w.startCluster()
				flex := w.startQueuedTurns(queueCapacity*3/2, queueClient{tier: wire.TierFlex, inputTokens: 400, maxTokens: 150})
				w.runFor(2 * time.Second)
				if !slices.ContainsFunc(flex, (*clientCall).isWaiting) {
					w.failCheck("test setup", "the flex turns do not fill the cluster")
				}
				priority := w.startQueuedTurns(priorityCount, queueClient{gatewayIndex: 1, tier: wire.TierPriority, inputTokens: 400, maxTokens: 120})
				w.runFor(time.Second)
				if index := slices.IndexFunc(priority, func(call *clientCall) bool { return call.cursor == 0 }); index >= 0 {
					t.Errorf("priority turn %d has no token after a second", index)
				}
				if w.countPausedTurns() == 0 {
					t.Error("no flex turn is paused")
				}
				if test.interrupt != nil {
					test.interrupt(w)
					w.runFor(500 * time.Millisecond)
				}
				w.requireSequencesWithinSlots(2 * time.Second)
				w.requireCompleted(append(flex, priority...))
			})
		})
	}
}

// TestFlexLeavesMemoryToHigherTiers has memory for far fewer turns than slots, and a pause frees none.
func TestFlexLeavesMemoryToHigherTiers(t *testing.T) {
	t.Parallel()
	w := newQueueWorld(0)
	w.config.MemoryBytes = 400 * nominalBlockSize
	requireNoViolation(t, w, func() {
		w.startCluster()
		client := queueClient{tier: wire.TierFlex, inputTokens: 400, maxTokens: 150}
		flex := w.startQueuedTurns(queueCapacity, client)
		w.runFor(2 * time.Second)
		client.tier = wire.TierDefault
		call := w.startQueuedTurn(client, nil)
		if w.runFor(time.Second); call.cursor == 0 || countAdmitted(flex) > queueCapacity/2 {
			t.Errorf("the default turn is at event %d beside %d flex turns", call.cursor, countAdmitted(flex))
		}
	})
}
