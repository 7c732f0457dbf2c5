package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestSlowLearnerDoesNotStopStream drains a buddy while blocks reach every other
// node so late that a learner always lacks the newest.
func TestSlowLearnerDoesNotStopStream(t *testing.T) {
	t.Parallel()
	const maxGap = 300 * time.Millisecond
	for seed := range uint64(30) {
		w := newWorld(seed, nil)
		w.mode, w.config.TokenRate, w.config.AbandonTimeout, w.workload.isStopped = modeMultiple, 40, time.Minute, true
		w.config.MemoryBytes, w.config.SuspectTimeout = maxMemoryBlocks*nominalBlockSize, time.Second
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.RandomModel, MaxTokens: 300})
			w.runFor(time.Second)
			record := w.directory.records["key"]
			f := &fault{world: w, duration: 5 * time.Second}
			f.addNetworkFault(networkFault{maxDelay: 1500 * time.Millisecond, matches: func(_, to *wire.Member, kind channel) bool {
				return kind == blockChannel && !record.HasMember(to.ID)
			}})
			for _, n := range w.nodes {
				if n.member.ID == record.Buddies[0] {
					n.scheduleInput(0, localSource, func(now clock.Monotonic) { n.host.Drain(now, time.Minute) })
				}
			}
			// The simulated client pauses at random, so count at the nodes.
			countTokens := func() (count uint64) {
				for _, n := range w.nodes {
					count += n.host.GetStats().TokensGenerated
				}
				return count
			}
			for range f.duration / maxGap {
				tokenCount := countTokens()
				// Once the slow node is the buddy, tokens have to wait for it.
				if w.runFor(maxGap); countTokens() == tokenCount && w.directory.records["key"].Epoch == record.Epoch {
					w.failCheck("pause", "no token for %v during a drain", maxGap)
				}
			}
		})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}

// TestFirstTokenDoesNotWaitForSlowPath starts a long input while the path between owner and buddy is too
// slow for its blocks, but not slow enough for a suspicion.
func TestFirstTokenDoesNotWaitForSlowPath(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 4)
	w.prefillTokenDuration = time.Second / fake.DefaultPrefillRate
	w.config.LinkGbps, w.config.SuspectTimeout = 1, time.Second
	result := w.execute(func() {
		w.startCluster()
		w.startIdleSessions(1)
		record := w.directory.records[formatIdleKey(0)]
		f := &fault{world: w, duration: 30 * time.Second}
		w.faults.count++
		f.addNetworkFault(networkFault{maxDelay: 150 * time.Millisecond, retransmission: 0.1, matches: func(from, to *wire.Member, _ channel) bool {
			return hasOwnerOrBuddy(&record, from.ID) && hasOwnerOrBuddy(&record, to.ID)
		}})
		input := bytes.Repeat([]byte("text"), 8000)
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: formatIdleKey(0), After: 2, Input: input, MaxTokens: 1})
		w.runFor(maxPause)
		if err := w.findOpenCall(); err != nil {
			t.Errorf("after %v, %v", maxPause, err)
		}
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}
