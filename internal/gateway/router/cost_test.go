package router

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestOwnerCost(t *testing.T) {
	for name, test := range map[string]struct{ cheaper, other wire.Load }{
		"queued prefill":         {wire.Load{Generating: 55}, wire.Load{Generating: 50, PrefillTokens: 100_000}},
		"idle sessions":          {wire.Load{Generating: 52, IdleCount: 4000}, wire.Load{Generating: 50, IdleCount: 5000}},
		"returned node fills":    {wire.Load{Generating: 60}, wire.Load{Generating: 50, IdleCount: 5000}},
		"returned node's excess": {wire.Load{Generating: 50, IdleCount: 5000}, wire.Load{Generating: 100}},
	} {
		cheaper, other := &node{Load: test.cheaper}, &node{Load: test.other}
		candidates := []*node{cheaper, other}
		for _, peer := range candidates {
			peer.Load.FreeSlots = 160 - peer.Load.Generating
		}
		if selectCheaperNode(other, cheaper, candidates) != cheaper {
			t.Errorf("%s: selected %+v, expected %+v", name, other.Load, cheaper.Load)
		}
	}
}

// Three gateways share 24 nodes, and each has 8 primary ones.
func TestPrimaryNodesKeepLoadBalanced(t *testing.T) {
	const primaryCount, meanTurnCount = 8, 100
	for name, test := range map[string]struct {
		gatewayIndexes  []int
		minPrimaryShare float64
	}{
		"even traffic":     {[]int{0, 1, 2}, 0.95},
		"uneven traffic":   {[]int{0, 0, 0, 0, 1, 2}, 0.6},
		"one busy gateway": {[]int{0}, 0.33},
	} {
		var nodes []*node
		for range 3 * primaryCount {
			nodes = append(nodes, &node{})
		}
		random, turnCount, primaryTurnCount := rand.New(rand.NewPCG(1, 2)), len(nodes)*meanTurnCount, 0
		for turnIndex := range turnCount {
			primary := nodes[test.gatewayIndexes[turnIndex%len(test.gatewayIndexes)]*primaryCount:][:primaryCount]
			selected := selectCheapNode(random, nodes, primary)
			selected.Load.Generating++
			if slices.Contains(primary, selected) {
				primaryTurnCount++
			}
		}
		if share := float64(primaryTurnCount) / float64(turnCount); share < test.minPrimaryShare {
			t.Errorf("%s: primary nodes got %.2f of the turns, expected at least %.2f", name, share, test.minPrimaryShare)
		}
		for _, peer := range nodes {
			if float64(peer.Load.Generating) > maxPrimaryExcess*meanTurnCount {
				t.Errorf("%s: a node has %d turns, and the mean is %d", name, peer.Load.Generating, meanTurnCount)
			}
		}
	}
}
