package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestRampWithinLinkBudget gives each node three prompts a second, which take over half of its link budget.
func TestRampWithinLinkBudget(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const nodeCount, promptRate, promptCount = 6, 3, 100
	f := newFleet(0, nodeCount, 6)
	f.isScripted = true
	f.networkDelay, f.config.LinkGbps, f.config.Engine.BlockSize = time.Millisecond, 1, 16
	spec := workload.Spec{PromptTokens: 100_000, MaxTokens: 5000, TurnCount: 1, TenantCount: 1}
	requireNoViolation(t, f.world, func() {
		f.startCluster()
		for index := range promptCount {
			f.startStream(sampleSize+index, spec.PlanSession(f.random))
			f.runFor(time.Second / (promptRate * nodeCount))
		}
		f.runFor(time.Second)
	})
	if len(f.firstTokenWaits) != promptCount || slices.Max(f.firstTokenWaits) > time.Second {
		t.Errorf("%d prompts have a token after %s, expected %d within 1s", len(f.firstTokenWaits), formatQuantiles(f.firstTokenWaits), promptCount)
	}
}
