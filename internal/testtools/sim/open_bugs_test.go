package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestRareSeeds lists seeds of TestSeeds that fail. Any change of the protocol can shift their runs.
// A seed that passes again belongs in TestRegressionSeeds.
func TestRareSeeds(t *testing.T) {
	t.Parallel()
	checkKnownSeeds(t, map[uint64]knownSeed{
		500010155: {},
		700117402: {},
		700139863: {},
		700157088: {},
		700189672: {},
		700138098: {},
		700164638: {},
		840014626: {},
	}, func(seed uint64, toleratedPause time.Duration) Result {
		w := newRandomWorld(seed, nil)
		w.toleratedPause = toleratedPause
		return w.execute(w.runScenario)
	})
}

// TestRareRolloutSeeds lists seeds of runRollout.
func TestRareRolloutSeeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	checkKnownSeeds(t, map[uint64]knownSeed{
		1795: {},
		1875: {},
		1460: {violation: "^wrong reply no_capacity"},
		1640: {},
		3012: {},
	}, func(seed uint64, toleratedPause time.Duration) Result {
		w := newWorld(seed, nil)
		w.toleratedPause = toleratedPause
		return w.runRollout()
	})
}

// requireAnswer creates a session with input, which must generate its token.
func (w *world) requireAnswer(input string) {
	w.faults.count++
	call := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, Input: []byte(input), MaxTokens: 1})
	if w.waitUntil("call hangs", w.findOpenCall); call.cursor != 2 {
		w.failCheck("refused input", "session_unavailable: %d", w.counts["reply session_unavailable"])
	}
}

func TestSlowRenderOfSerialTokenizerSucceeds(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 3)
	w.mode = modeMultiple
	requireKnownViolation(t, w, "^refused input .*session_unavailable: 1$", func() {
		w.startCluster()
		w.requireAnswer(slowInput)
	})
}

// TestSlowNodesKeepCacheHits starts conversations with a cached system prompt while all nodes stall.
func TestSlowNodesKeepCacheHits(t *testing.T) {
	t.Parallel()
	const conversationCount = 8
	var violations []string
	for _, stallDuration := range []time.Duration{time.Millisecond, 350 * time.Millisecond} {
		f := newFleet(0, 12, 6)
		spec := workload.Spec{SystemTokens: 2000, PromptTokens: 20, MaxTokens: 1, TurnCount: 1, TenantCount: 1}
		requireNoViolation(t, f.world, func() {
			f.startCluster()
			f.newConversation(spec.PlanSession(f.random), fake.Model).startTurn()
			f.runFor(time.Second)
			f.faults.count++
			for _, n := range f.nodes {
				n.pauseFor(stallDuration)
			}
			for range conversationCount {
				f.newConversation(spec.PlanSession(f.random), fake.Model).startTurn()
			}
			f.waitUntil("call hangs", f.findOpenCall)
		})
		if cachedCount := f.counts["tokens cached"]; cachedCount <= (conversationCount-1)*spec.SystemTokens {
			violations = append(violations, fmt.Sprintf("only %d tokens are cached after a stall of %v", cachedCount, stallDuration))
		}
	}
	knownissue.Issue{Violation: "after a stall of 350ms$"}.CheckViolations(t, violations...)
}
