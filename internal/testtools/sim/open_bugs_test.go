package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// TestTurnOfLostMembersIsBilled crashes every node and the gateway before the turn's first usage record.
func TestTurnOfLostMembersIsBilled(t *testing.T) {
	var violations []string
	runUsageScript(t, func(w *world) {
		call := startEndlessTurn(w, wire.LifetimeDefault)
		call.gateway.terminate(false)
		for _, n := range w.nodes {
			n.terminate(false)
		}
		if call.cursor > 0 && len(w.listUsageRecords()) == 0 {
			violations = append(violations, fmt.Sprintf("%d tokens were delivered, and none is billed", call.cursor))
		}
	})
	knownissue.Issue{Violation: "^[0-9]+ tokens were delivered, and none is billed"}.CheckViolations(t, violations...)
}

// TestRareSeeds lists the seeds that fail. Any change of the protocol can shift their runs.
func TestRareSeeds(t *testing.T) {
	for violation, results := range map[string][]Result{
		"^suspicion without a fault": {Run(20250377, nil)},
		"^long pause": {
			Run(40043858, nil), Run(79942, nil), Run(500010155, nil), runRollout(1795),
			Run(700117402, nil), Run(700139863, nil), Run(700157088, nil), Run(700189672, nil),
		},
		"^drain timeout":            {Run(700138098, nil), Run(700164638, nil)},
		"^memory limit":             {Run(700157395, nil)},
		"^rollout stalls":           {runRollout(1875)},
		"^unjustified cancellation": {Run(840014626, nil)},
		"^wrong reply no_capacity":  {runRollout(1460), runRollout(1640), runRollout(3012)},
		"^no recovery":              {Run(137349, nil), Run(700065852, nil)},
	} {
		var violations []string
		for _, result := range results {
			if result.Violation != nil {
				violations = append(violations, result.Violation.Error())
			}
		}
		knownissue.Issue{Violation: violation, IsIntermittent: true}.CheckViolations(t, violations...)
	}
}

// requireKnownViolation requires that run ends with a violation that matches pattern.
func requireKnownViolation(t *testing.T, w *world, pattern string, run func()) {
	t.Helper()
	var violations []string
	if result := w.execute(run); result.Violation != nil {
		violations = append(violations, result.Violation.Error())
	}
	knownissue.Issue{Violation: pattern}.CheckViolations(t, violations...)
}

// requireAnswer creates a session with input, which must generate its token.
func (w *world) requireAnswer(input string) {
	w.faults.count++
	call := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, Input: []byte(input), MaxTokens: 1})
	if w.waitUntil("call hangs", w.findOpenCall); call.cursor != 2 {
		w.failCheck("refused input", "session_unavailable: %d", w.counts["reply session_unavailable"])
	}
}

func TestThreeCoincidentCrashesRefuseNoInput(t *testing.T) {
	w := newSpaciousWorld(0, 8)
	w.mode, w.coincidentCrashCount = modeMultiple, 3
	requireKnownViolation(t, w, "^wrong reply invalid_request .* while it tokenized this input", func() {
		w.startCluster()
		w.requireAnswer(coincidentInput)
	})
}

func TestSlowRenderOfSerialTokenizerSucceeds(t *testing.T) {
	w := newSpaciousWorld(0, 3)
	w.mode = modeMultiple
	requireKnownViolation(t, w, "^refused input .*session_unavailable: 1$", func() {
		w.startCluster()
		w.requireAnswer(slowInput)
	})
}

// TestSlowNodesKeepCacheHits starts conversations with a cached system prompt while all nodes stall.
func TestSlowNodesKeepCacheHits(t *testing.T) {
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
