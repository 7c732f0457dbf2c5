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
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	checkKnownSeeds(t, map[uint64]knownSeed{
		910062430: {violation: "^no recovery "},
		910188006: {violation: "^no recovery "},
		700138098: {violation: "^drain timeout "},
		910134740: {violation: "^drain timeout "},
		910173276: {violation: "^drain timeout "},
		910122222: {violation: "^unnecessary rebuild "},
		910140595: {violation: "^unnecessary rebuild "},
		910157183: {violation: "^unnecessary rebuild "},
		910207440: {violation: "^unnecessary rebuild "},
		910242418: {violation: "^link budget "},
		910113728: {toleratedPause: 4200 * time.Millisecond},
		910128677: {toleratedPause: 4600 * time.Millisecond},
		910140406: {toleratedPause: 3100 * time.Millisecond},
		910155953: {toleratedPause: 3400 * time.Millisecond},
		910227773: {toleratedPause: 3800 * time.Millisecond},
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
		1640: {violation: "^wrong reply no_capacity"},
		3012: {violation: "^wrong reply no_capacity"},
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
