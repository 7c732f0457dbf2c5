package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestHintsOutlastLongUse keeps conversations in use for longer than the lifetime of a hint,
// with one turn or with many. Their next turns, and new conversations with their system
// prompts, must then find the cache.
func TestHintsOutlastLongUse(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const conversationCount, useSeconds = 4, 656
	for name, turnCount := range map[string]int{"one turn": 1, "many turns": 16} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newSlowLinkWorld(0, 1)
			w.nodeCount, w.gatewayCount, w.unreliableShare, w.workload.isStopped, w.maxEventCount = 8, 1, 0, false, 1<<30
			w.config.LinkGbps, w.config.IdleTimeout, w.config.CacheTimeout = 10, 10*time.Second, 10*time.Second
			w.config.MemoryBytes = storeBlocks / 2 * nominalBlockSize
			result := w.execute(func() {
				w.startCluster()
				var plans []workload.Session
				for range conversationCount {
					spec := workload.Spec{SystemTokens: 200, PromptTokens: 20, InputTokens: 4, MaxTokens: useSeconds / turnCount, TurnCount: turnCount + 1, MaxContextTokens: 10_000, TenantCount: 1}
					plan := spec.PlanSession(w.random)
					plan.System.Seed = w.random.Uint64()
					plan.Turns[turnCount].MaxTokens = 1
					plans = append(plans, plan)
					w.newConversation(plan, fake.Model).startTurn()
				}
				w.runFor(625 * time.Second) // the first hints have expired, and no turn is about to end
				for _, plan := range plans {
					cachedCount := w.counts["tokens cached"]
					plan.Turns = []workload.Turn{{MaxTokens: 1}}
					w.newConversation(plan, fake.Model).startTurn()
					if w.runFor(1500 * time.Millisecond); w.counts["tokens cached"] == cachedCount {
						t.Error("a new conversation did not find its system prompt")
					}
				}
				w.runFor(time.Minute)
				if count := w.counts["turns continued"]; count != conversationCount*turnCount {
					t.Errorf("%d turns continued a session, expected %d", count, conversationCount*turnCount)
				}
			})
			if result.Violation != nil {
				t.Error(result.Violation)
			}
		})
	}
}
