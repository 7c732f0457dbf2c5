package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// TestSlowNodesKeepCacheHits starts conversations with a cached system prompt while all nodes stall.
func TestSlowNodesKeepCacheHits(t *testing.T) {
	t.Parallel()
	const conversationCount = 8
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
			t.Errorf("only %d tokens are cached after a stall of %v", cachedCount, stallDuration)
		}
	}
}
