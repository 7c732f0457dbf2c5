package test

import (
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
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
	runSuite(t, newRepairConfig(), func(suite *harness.Suite) {
		for roleIndex, role := range roles {
			suite.Run(role, func(s *harness.Scenario) {
				expectNoRepair(s)
				session, members := startLongStream(s)
				s.Drain(members[roleIndex])
				expectCleanExit(s, members[roleIndex])
				s.WaitForProgress(session.Turn)
			})
		}
	})
}

// TestDrainWithCompleteStandby withholds all blocks. The drain must end before the lag
// bound stops a stream, with full protection throughout.
func TestDrainWithCompleteStandby(t *testing.T) {
	config := newFullSizeConfig()
	config.WorkerCount = -1
	runForBuddyCounts(t, []int{1}, config, func(suite *harness.Suite) {
		for roleIndex, role := range roles {
			suite.Run(role, func(s *harness.Scenario) {
				expectNoRepair(s)
				session, _ := startStream(s, longPrompt)
				holders := session.WaitForThreeCopies()
				for _, holder := range holders {
					s.Cut(proxy.Path{To: holder.Name, BlocksOnly: true})
				}
				s.Drain(holders[roleIndex])
				expectCleanExit(s, holders[roleIndex])
				if members := session.WaitForProtection(); members[1] != holders[2] {
					s.T.Errorf("the new buddy is %s, expected the standby %s", members[1].Name, holders[2].Name)
				}
				s.WaitForProgress(session.Turn)
			})
		}
	})
}

// expectFailedDrain requires that node exits with an error that contains text.
func expectFailedDrain(s *harness.Scenario, node *cluster.Member, text string) {
	s.T.Helper()
	if code := s.WaitForExitCode(node); code != 1 {
		s.T.Errorf("%s ended with exit code %d, expected 1", node.Name, code)
	}
	s.WaitForLog(node, text)
}

func TestDrainTimeout(t *testing.T) {
	runSuite(t, newRepairConfig("--drain-timeout=200ms"), func(suite *harness.Suite) {
		suite.Run("log_first_handover", func(s *harness.Scenario) {
			session, members := startLongStream(s)
			s.Drain(members[0])
			expectFailedDrain(s, members[0], "sessions to move before their blocks were copied")
			if status := session.GetStatus(); status.Protection == client.ProtectionFull {
				s.T.Errorf("status %+v, expected a copy in progress", status)
			}
			s.WaitForProgress(session.Turn)
		})
	})
}

// TestDrainWithoutTarget drains one of two nodes, which ends their sessions.
func TestDrainWithoutTarget(t *testing.T) {
	config := harness.Config{NodeCount: 2, WorkerCount: -1, NodeArguments: []string{"--drain-timeout=200ms"}}
	runForBuddyCounts(t, []int{1}, config, func(suite *harness.Suite) {
		suite.Run("buddy", func(s *harness.Scenario) {
			s.Limits.ErrorCodes = []wire.Code{wire.CodeProtectionLost}
			session, members := startStream(s, shortPrompt)
			s.Drain(members[1])
			expectFailedDrain(s, members[1], "owner of 0 sessions and buddy of 1; each ends unless")
			expectFailed(s, session, client.CodeProtectionLost)
		})
	})
}
