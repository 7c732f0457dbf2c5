package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

var burstSeedCount = flag.Uint64("burst-seeds", 3, "seeds for each case of TestSimultaneousBlocksKeepBudget; TestFullLinkSurvivesFaults runs 20 times as many")

// burstCase is a number of turns that start together on a link of 38 blocks a second.
type burstCase struct {
	nodeCount, turnCount, inputTokens int
	// minAdmitted is the least number of turns that must be admitted at once.
	minAdmitted int
	tokenRate   float64
	fault       string
}

func TestSimultaneousBlocksKeepBudget(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	// With lastToken input tokens, every first token completes a block.
	const lastToken = fake.TokensPerBlock - 1
	for _, c := range []burstCase{
		{nodeCount: 4, turnCount: 200, minAdmitted: 150},
		{nodeCount: 2, turnCount: 100, inputTokens: lastToken, minAdmitted: 40},
		{nodeCount: 4, turnCount: 200, inputTokens: lastToken, minAdmitted: 150},
		{nodeCount: 4, turnCount: 60, inputTokens: lastToken, minAdmitted: 60},
	} {
		for _, c.tokenRate = range []float64{0, 2, 5, 17} {
			for _, c.fault = range []string{"none", "crash", "freeze"} {
				if c.nodeCount == 2 && c.fault != "none" {
					continue // the survivor would have no buddy
				}
				t.Run(fmt.Sprintf("%d_nodes_%d_turns_input_%d_rate_%v_%s", c.nodeCount, c.turnCount, c.inputTokens, c.tokenRate, c.fault), c.runSeeds)
			}
		}
	}
}

func (c burstCase) runSeeds(t *testing.T) {
	t.Parallel()
	var longestPause time.Duration
	for seed := range *burstSeedCount {
		w := newSlowLinkWorld(seed, c.tokenRate)
		w.nodeCount, w.allowsRefusals = c.nodeCount, true
		if result := w.execute(func() { c.runTurns(w) }); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		longestPause = max(longestPause, w.longestPause)
	}
	t.Logf("longest pause %v", longestPause)
}

func (c burstCase) runTurns(w *world) {
	w.startCluster()
	for index := range c.turnCount {
		w.startCallAt(w.gateways[0], wire.Request{
			Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 40,
			Input: make([]byte, c.inputTokens*wire.TokenSize),
		})
	}
	// From 5 tokens a second on, the streams' mean traffic can be the tighter limit.
	if w.runFor(500 * time.Millisecond); c.tokenRate < 5 && len(w.directory.records) < c.minAdmitted {
		w.failCheck("refused turns", "%d turns were admitted, expected at least %d", len(w.directory.records), c.minAdmitted)
	}
	if w.runFor(w.drawOffset(4 * time.Second)); c.fault != "none" {
		w.faults.count++
	}
	switch n := drawElement(w, w.nodes...); c.fault {
	case "crash":
		n.terminate(false)
		n.restartAfter(time.Second)
	case "freeze":
		n.pauseFor(w.drawDuration(200*time.Millisecond, 4*time.Second))
	}
	w.runFor(5 * time.Second)
	w.checkLiveness()
}

// TestInputDoesNotStarveLogs starts sessions while live blocks and input fill the link.
func TestInputDoesNotStarveLogs(t *testing.T) {
	t.Parallel()
	for seed := range *burstSeedCount {
		w := newSlowLinkWorld(seed, 10)
		w.mode, w.nodeCount, w.config.LinkGbps = modeMultiple, 4, 0.1*thirdVoterLinkFactor
		result := w.execute(func() {
			w.startCluster()
			startSessions := func(count, inputTokens int) {
				for range count {
					w.startCallAt(w.gateways[0], wire.Request{
						Operation: wire.OperationCreate, Key: fmt.Sprint(len(w.workload.calls)), Model: fake.Model, MaxTokens: 120,
						Input: make([]byte, inputTokens*wire.TokenSize),
					})
					w.runFor(8 * time.Millisecond)
				}
			}
			startSessions(200, 0)
			startSessions(6, 2500)
			w.runFor(time.Second)
			w.minPadding = int(0.05 * w.config.GetLinkBudget())
			startSessions(8, 0)
			if w.runFor(time.Second); len(w.directory.records) < len(w.workload.calls) {
				w.failCheck("call hangs", "%d of %d sessions exist", len(w.directory.records), len(w.workload.calls))
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// TestBlockNearBudget expects a stream to finish or be refused, never to wait for ever.
func TestBlockNearBudget(t *testing.T) {
	t.Parallel()
	for blockShare, isAdmitted := range map[float64]bool{0.2: true, 0.33: false, 0.5: false, 1.2: false} {
		w := newSlowLinkWorld(0, 2)
		w.config.LinkGbps, w.allowsRefusals = w.config.LinkGbps*nominalBlockSize/blockShare/w.config.GetLinkBudget(), true
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 40})
			w.runFor(25 * time.Second)
		})
		if call := w.workload.calls[0]; result.Violation != nil || !call.hasEnded || (call.cursor > 40) != isAdmitted {
			t.Errorf("block of %v of the budget: the stream is at event %d, violation %v", blockShare, call.cursor, result.Violation)
		}
	}
}

func newFullLinkWorld(seed uint64) *world {
	w := newWorld(seed, nil)
	w.keyCount, w.isConstrained, w.maxPadding = 10*w.nodeCount, true, 0
	w.config.LinkGbps, w.config.TokenRate = 0.05, drawElement(w, 0.0, 10)
	return w
}

// TestFullLinkKeepsPauses limits the pauses in seeds of TestFullLinkSurvivesFaults. Any change of the
// protocol can shift their runs.
func TestFullLinkKeepsPauses(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	checkKnownSeeds(t, map[uint64]knownSeed{
		107: {}, 110: {}, 250: {}, 365: {}, 394: {}, 498: {}, 584: {},
		75:  {toleratedPause: 3600 * time.Millisecond},
		187: {violation: "^drain timeout "},
		781: {violation: "^link budget .* sent 625158 bytes .* over 625000$"},
	}, func(seed uint64, toleratedPause time.Duration) Result {
		w := newFullLinkWorld(seed)
		w.isRandom, w.toleratedPause = true, toleratedPause
		return w.execute(w.runScenario)
	})
}

// TestFullLinkSurvivesFaults runs the faults of TestSeeds on a link that live blocks fill.
func TestFullLinkSurvivesFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range 20 * *burstSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newFullLinkWorld(seed)
			if result := w.execute(w.runScenario); result.Violation != nil {
				t.Errorf("%s: %v", result.Scenario, result.Violation)
			}
		})
	}
}
