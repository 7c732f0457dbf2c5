package test

import (
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
)

func expectCleanExit(s *harness.Scenario, member *cluster.Member) {
	s.T.Helper()
	if code := s.WaitForExitCode(member); code != 0 {
		s.T.Errorf("%s ended with exit code %d, expected 0", member.Name, code)
	}
}

// expectNoRepair requires that no buddy starts an epoch without the older blocks,
// except in sessions that had a failover.
func expectNoRepair(s *harness.Scenario) {
	s.InspectHistory = func(recorded *history.History) {
		hadFailover := map[string]bool{}
		for _, failover := range recorded.Failovers {
			hadFailover[failover.SessionID] = true
			if strings.HasSuffix(failover.Cause, "_crashed") {
				s.T.Errorf("a drained node left a session behind: %+v", failover)
			}
		}
		for _, message := range recorded.Messages {
			if reply, isReply := message.Body.(*wire.Reply); isReply && reply.Status.Repairing && !hadFailover[message.SessionID] {
				s.T.Fatalf("%s left full protection at %v", message.SessionID, message.Time)
			}
		}
	}
}

func TestRollingRestart(t *testing.T) {
	runSuites(t, harness.Config{}, func(suite *harness.Suite) {
		suite.Run("all_nodes", func(s *harness.Scenario) {
			expectNoRepair(s)
			idleSessions, turns := s.StartStreams(8, shortPrompt, 2)
			s.WaitForProgress(turns...)
			for _, node := range s.Nodes {
				s.Drain(node)
				expectCleanExit(s, node)
				s.Recover()
			}
			for _, session := range idleSessions {
				session.StartTurn(shortPrompt, 2).ExpectOutcome("length")
			}
		})
	})
}

func TestDrainCopiesFirst(t *testing.T) {
	runSuite(t, slowLink, func(suite *harness.Suite) {
		for roleIndex, role := range roles {
			suite.Run(role, func(s *harness.Scenario) {
				expectNoRepair(s)
				session, members := startStream(s, longPrompt/2)
				s.Drain(members[roleIndex])
				expectCleanExit(s, members[roleIndex])
				s.WaitForProgress(session.Turn)
			})
		}
	})
}

// TestDrainTimeout gives a drain less time than the copy takes.
func TestDrainTimeout(t *testing.T) {
	config := slowLink
	config.NodeArguments = []string{"--drain-timeout=200ms"}
	runSuite(t, config, func(suite *harness.Suite) {
		suite.Run("log_first_handover", func(s *harness.Scenario) {
			session, members := startStream(s, longPrompt)
			s.Drain(members[0])
			expectCleanExit(s, members[0])
			if status := session.GetStatus(); status.Protection == client.ProtectionFull && len(status.Buddies) == s.Config.BuddyCount {
				s.T.Errorf("status %+v, expected a copy in progress", status)
			}
			s.WaitForProgress(session.Turn)
		})
	})
}
