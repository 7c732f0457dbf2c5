package test

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
)

// TestReclaim sends SIGTERM to half of the nodes, one in each rack, and SIGKILL after a notice, as spot machines
// get them. The links can copy the logs in that time, but not the blocks. With -exhaustive, each node owns 5,000 idle sessions.
func TestReclaim(t *testing.T) {
	config := harness.Config{
		Topology: harness.Direct, NodeCount: 8, RackCount: 4, BlockSize: 4096, MemoryBytes: 1 << 30, LinkGbps: 0.1, WorkerCount: -1, ReuseConnections: true,
		NodeArguments: []string{"--instant-prompts", "--log-only-standbys"},
		Limits:        history.Limits{AllowEviction: true, ExtraResponseTime: time.Minute},
	}
	runForBuddyCounts(t, []int{1}, config, func(suite *harness.Suite) {
		suite.Run("half_of_the_nodes", func(s *harness.Scenario) {
			const concurrency = 32 // which the links of half of the nodes admit
			idleSessions := s.NewSessions(len(s.Nodes) * selectByMode(100, 5000))
			s.RunTurns(idleSessions, concurrency, 1, 1)
			_, turns := s.StartStreams(2*len(s.Nodes), 6000, harness.EndlessTurn)
			s.WaitForEvents(1, turns...)
			reclaimed := s.Nodes[:len(s.Nodes)/2]
			for _, node := range reclaimed {
				s.Drain(node)
			}
			time.Sleep(selectByMode(2*time.Second, 15*time.Second))
			for _, node := range reclaimed {
				s.Kill(node)
			}
			s.WaitForProgress(turns...)
			s.RunTurns(idleSessions, concurrency, 1, 1)
			for _, turn := range turns {
				s.Require(turn.Session.Cancel())
				turn.ExpectOutcome("cancelled")
			}
		})
	})
}
