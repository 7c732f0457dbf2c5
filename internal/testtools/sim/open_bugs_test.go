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
		921004575: {violation: "^no recovery "},
		700138098: {violation: "^drain timeout "},
		910134740: {violation: "^drain timeout "},
		910173276: {violation: "^drain timeout "},
		921001775: {violation: "^drain timeout "},
		921003061: {toleratedPause: 5600 * time.Millisecond},
	}, func(seed uint64, toleratedPause time.Duration) Result {
		w := newRandomWorld(seed, nil)
		w.toleratedPause = toleratedPause
		return w.execute(w.runScenario)
	})
}

// TestRareSeedsOfVariants lists seeds of TestHybridSeeds, TestSeedsWithStore and TestSeedsWithQueue.
func TestRareSeedsOfVariants(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	checkKnownSeeds(t, map[uint64]knownSeed{
		920001705: {}, 921000262: {},
		950004573: {violation: `^long pause .* has waited 10\.0`},
		950004999: {violation: "^unused blocks "},
	},
		func(seed uint64, _ time.Duration) Result { return RunHybrid(seed, nil) })
	checkKnownSeeds(t, map[uint64]knownSeed{
		920001218: {}, 920002719: {}, 17768: {}, 950003961: {},
		17802: {violation: `^long pause .* has waited 8\.2`}, // A delete withholds a stream's events while the store fails.
	},
		func(seed uint64, _ time.Duration) Result { return RunWithStore(seed, nil) })
	checkKnownSeeds(t, map[uint64]knownSeed{
		940000902: {}, 940004128: {},
		950020539: {violation: "^no recovery .*SameRack:true"},
		950029706: {violation: "^unjustified cancellation "},
	},
		func(seed uint64, _ time.Duration) Result { return RunWithQueue(seed, nil) })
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

// TestTwoFailuresAfterAnEarlierOne crashes two nodes 10 s after a third, while idle sessions still wait for their third voter.
func TestTwoFailuresAfterAnEarlierOne(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	w := newSpaciousWorld(0, 6)
	w.mode, w.config.LinkGbps = modeMultiple, 0.01
	requireKnownViolation(t, w, "^idle session lost ", func() {
		w.startCluster()
		for index := range 300 {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: formatIdleKey(index), Model: fake.Model, MaxTokens: 1, Source: make([]byte, 40_000)})
			w.runFor(500 * time.Millisecond)
		}
		w.crashNodes(w.nodes[0])
		w.runFor(10 * time.Second)
		w.crashNodes(w.nodes[1:3]...)
		for range 2 {
			w.runFor(10 * time.Second)
			w.sweepRecords()
		}
		if count := w.countFailedSessions(); count > 0 {
			w.failCheck("idle session lost", "%d sessions have failed", count)
		}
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
