package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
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
