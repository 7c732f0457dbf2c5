package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// TestSimultaneousGatewaysDoNotOverloadAHolder starts one conversation with the same system
// prompt on every gateway, so that none of them knows of the others' creates.
func TestSimultaneousGatewaysDoNotOverloadAHolder(t *testing.T) {
	t.Parallel()
	const nodeCount, maxTurnCount = 24, 6
	f := newFleet(0, nodeCount, 6)
	f.gatewayCount = nodeCount
	spec := workload.Spec{SystemTokens: 20_000, PromptTokens: 20, MaxTokens: 1000, TurnCount: 1, TenantCount: 1}
	result := f.execute(func() {
		f.startCluster()
		f.newConversation(spec.PlanSession(f.random), fake.Model).startTurn()
		f.runFor(time.Second)
		for range f.gatewayCount {
			f.newConversation(spec.PlanSession(f.random), fake.Model).startTurn()
		}
		f.runFor(500 * time.Millisecond)
	})
	if result.Violation != nil || len(f.firstTokenWaits) != nodeCount+1 {
		t.Fatalf("%d of %d turns have a token: %v", len(f.firstTokenWaits), nodeCount+1, result.Violation)
	}
	for _, n := range f.nodes {
		if count := n.host.GetStats().Generating; count > maxTurnCount {
			t.Errorf("%s runs %d turns, expected at most %d at a mean of 1", n.member.Name, count, maxTurnCount)
		}
	}
}
