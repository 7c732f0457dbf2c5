package test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/test/harness"
)

// TestIdleSessions crashes nodes that hold many idle sessions. With -exhaustive there are 100,000,
// and each node also runs 150 streams with 100,000 tokens of context.
func TestIdleSessions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if !*isExhaustive {
		t.Parallel()
	}
	suite := harness.NewSuite(t, harness.Config{
		Topology: harness.Direct, NodeCount: 5, BlockSize: 64, MemoryBytes: 8 << 30, WorkerCount: -1, ReuseConnections: true,
		NodeArguments: []string{"--instant-prompts", "--max-streams=320"},
	})
	concurrency := selectByMode(16, 128)

	suite.Run("metric_before_repair", func(s *harness.Scenario) {
		s.RunTurns(s.NewSessions(500), concurrency, shortPrompt, 1)
		s.WaitForRepair()
		node := s.Nodes[0]
		expected := s.SumMetric("tandem_node_sessions_owned", node) + s.SumMetric("tandem_node_sessions_backed", node) + s.SumMetric("tandem_node_sessions_standing", node)
		s.Pause(s.Coordinators[0])
		s.Kill(node)
		waitForMetrics(s, s.ListOtherNodes(node), map[string]int{"tandem_node_sessions_repairing": expected}, time.Now(), time.Second)
	})

	suite.Run("two_crashes", func(s *harness.Scenario) {
		idleSessions := s.NewSessions(selectByMode(2000, 100000))
		s.RunTurns(idleSessions, concurrency, shortPrompt, 1)
		var turns []*harness.Reader
		for range selectByMode(1, 75) {
			_, newTurns := s.StartStreams(2*len(s.Nodes), selectByMode(shortPrompt, 100000), harness.EndlessTurn)
			s.WaitForEvents(1, newTurns...)
			turns = append(turns, newTurns...)
		}
		sessionCount := len(idleSessions) + len(turns)
		for index, node := range s.Nodes[:2] {
			s.Kill(node)
			killedAt := time.Now()
			s.WaitForExitCode(node)
			expectTruthfulStatus(s, idleSessions[100*index:][:100], node)
			waitForMetrics(s, s.Nodes[index+1:], map[string]int{"tandem_node_sessions_owned": sessionCount, "tandem_node_sessions_backed": sessionCount}, killedAt, 5*time.Second)
			time.Sleep(selectByMode(0, 10*time.Second) - time.Since(killedAt))
		}
		s.WaitForProgress(turns...)
		if slices.ContainsFunc(turns, (*harness.Reader).HasEnded) {
			s.T.Error("a stream ended before the second crash was repaired")
		}
		for _, turn := range turns {
			s.Require(turn.Session.Cancel())
		}
		s.RunTurns(idleSessions, concurrency, shortPrompt, 1)
	})
}

// expectTruthfulStatus requires that none of sessions claims full protection by a crashed node.
func expectTruthfulStatus(s *harness.Scenario, sessions []*harness.Session, crashed *cluster.Member) {
	var requests errgroup.Group
	for _, session := range sessions {
		requests.Go(func() error {
			status, err := session.Client.GetStatus(s.T.Context(), session.ID)
			if status.Protection == client.ProtectionFull && (status.Owner == crashed.Name || slices.Contains(status.Buddies, crashed.Name)) {
				return fmt.Errorf("status %+v after the crash of %s", status, crashed.Name)
			}
			return err
		})
	}
	s.Require(requests.Wait())
}

// waitForMetrics requires that the metrics' sums over nodes are as expected, within limit of start.
func waitForMetrics(s *harness.Scenario, nodes []*cluster.Member, expected map[string]int, start time.Time, limit time.Duration) {
	s.T.Helper()
	s.WaitUntil(func(context.Context) error {
		for name, expectedSum := range expected {
			if sum := s.SumMetric(name, nodes...); sum != expectedSum {
				return fmt.Errorf("the sum of %s is %d, expected %d", name, sum, expectedSum)
			}
		}
		return nil
	})
	elapsed := time.Since(start).Round(time.Millisecond)
	s.T.Logf("%v after %v", expected, elapsed)
	if elapsed > limit {
		s.T.Errorf("the metrics took %v, limit %v", elapsed, limit)
	}
}
