package sim

import (
	"fmt"
	"testing"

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
		"^long pause":                {Run(40043858, nil), Run(79942, nil), Run(500010155, nil), Run(600067937, nil), runRollout(1795)},
		"^rollout stalls":            {runRollout(1875)},
		"^wrong reply no_capacity":   {runRollout(1460), runRollout(1640), runRollout(3012)},
		"^no recovery":               {Run(137349, nil)},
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
