package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// TestTokensInTransitAreNotBilled loses a turn's last events, and then all nodes.
func TestTokensInTransitAreNotBilled(t *testing.T) {
	const maxTokens = 40
	var violations []string
	runUsageScript(t, func(w *world) {
		call := w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: maxTokens})
		for deadline := w.now + maxPause; call.cursor < maxTokens-3 && w.now < deadline; {
			w.runFor(time.Millisecond)
		}
		f := &fault{world: w, duration: 200 * time.Millisecond}
		f.addNetworkFault(networkFault{loss: 1, matches: func(_, to *wire.Member, _ channel) bool { return to.Kind == wire.KindGateway }})
		w.runFor(f.duration)
		for _, n := range w.nodes {
			n.terminate(false)
		}
		w.waitUntil("call hangs", w.findOpenCall)
		if billedCount := requireOneRecord(w, telemetry.EventTurnFinished).Turn.Done.OutputTokens; uint64(billedCount) > call.cursor {
			violations = append(violations, fmt.Sprintf("%d tokens are billed, and %d were delivered", billedCount, call.cursor))
		}
	})
	knownissue.Issue{Violation: "^40 tokens are billed, and 3[789] were delivered"}.CheckViolations(t, violations...)
}

// TestRareSeeds lists the seeds that fail. Any change of the protocol can shift their runs.
func TestRareSeeds(t *testing.T) {
	for violation, results := range map[string][]Result{
		"^suspicion without a fault": {Run(20107507, nil), Run(20250377, nil)},
		"^long pause":                {Run(40043858, nil)},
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
