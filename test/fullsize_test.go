package test

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/test/harness"
)

func TestPeakLoad(t *testing.T) {
	runBusiestNodeLoss(t, 8*150, 64, 1200)
}

func TestLongContexts(t *testing.T) {
	runBusiestNodeLoss(t, 24, 100000, harness.EndlessTurn)
}

func findBusiestNode(s *harness.Scenario) *cluster.Member {
	return slices.MaxFunc(s.Nodes, func(a, b *cluster.Member) int {
		return s.SumMetric("tandem_node_sessions_generating", a) - s.SumMetric("tandem_node_sessions_generating", b)
	})
}

// runBusiestNodeLoss loses the busiest of 8 nodes that have the default sizes.
func runBusiestNodeLoss(t *testing.T, streamCount, promptTokens, maxTokens int) {
	if !*isExhaustive {
		t.Skip("needs -exhaustive, 8 cores and 30 GiB of memory")
	}
	suite := harness.NewSuite(t, harness.Config{
		Topology: harness.Direct, NodeCount: 8, BlockSize: fake.DefaultBlockSize, MemoryBytes: 8 << 30,
		WorkerCount: -1, NodeArguments: []string{"--instant-prompts"},
	})
	for _, fault := range []nodeFault{kill, pause} {
		suite.Run(fault.name, func(s *harness.Scenario) {
			s.Limits.ExtraResponseTime = time.Minute // for the copy of the prompts
			sessions, turns := s.StartStreams(streamCount, promptTokens, maxTokens)
			s.WaitForEvents(80, turns...)
			node := findBusiestNode(s)
			s.T.Logf("%s owns %d sessions and backs %d", node.Name, s.SumMetric("tandem_node_sessions_owned", node), s.SumMetric("tandem_node_sessions_backed", node))

			fault.inject(s, node)
			faultTime := time.Now()
			s.WaitForProgress(turns...)
			if slices.ContainsFunc(turns, (*harness.Reader).HasEnded) {
				s.T.Error("a turn ended before all had continued")
			}
			s.WaitForZero("tandem_node_sessions_repairing", s.ListOtherNodes(node)...)
			s.T.Logf("full protection after %v", time.Since(faultTime).Round(time.Millisecond))
			if count := s.SumMetric(rebuiltBlocksMetric, s.ListOtherNodes(node)...); count > 0 {
				s.T.Errorf("%d blocks were recomputed, expected none", count)
			}
			for _, session := range sessions {
				session.WaitForProtection()
			}
			s.WaitForEvents(2*blockEventCount, turns...)
		})
	}
}
