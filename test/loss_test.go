package test

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
)

// allowSessionLoss permits codes for the sessions that lose all members, and lets
// their requests wait until the loss is certain.
func allowSessionLoss(s *harness.Scenario, codes ...wire.Code) {
	s.Limits.ErrorCodes, s.Limits.OnlyIfAllMembersFail = codes, true
	s.Limits.ExtraResponseTime = history.PromisedErrorDelay - history.PromisedPause
}

func expectFailed(s *harness.Scenario, session *harness.Session, code string) {
	s.T.Helper()
	session.Turn.ExpectOutcome(code)
	if status := session.GetStatus(); status.State != client.StateFailed {
		s.T.Errorf("status %+v, expected the state failed", status)
	}
	session.StartReader(getOtherGateway(s, session), 0).ExpectOutcome(code)
}

// TestAllReplicasLost loses the owner and all buddies of a session at once.
func TestAllReplicasLost(t *testing.T) {
	runSuites(t, harness.Config{NodeCount: 6}, func(suite *harness.Suite) {
		for _, name := range []string{"kill", "kill_and_restart"} {
			suite.Run(name, func(s *harness.Scenario) {
				allowSessionLoss(s, wire.CodeSessionLost)
				session, members := startStream(s, shortPrompt)
				for _, member := range members {
					s.Pause(member) // so that none reacts to the death of the first
				}
				for _, member := range members {
					s.Kill(member)
				}
				if name == "kill_and_restart" {
					s.RestartMembers()
				}
				expectFailed(s, session, client.CodeSessionLost)
			})
		}

		fault := []nodeFault{pause, cutoff}[suite.GetBuddyCount()-1]
		for _, fault := range selectByMode([]nodeFault{fault}, []nodeFault{pause, cutoff}) {
			suite.Run(fault.name, func(s *harness.Scenario) {
				allowSessionLoss(s, wire.CodeSessionLost, wire.CodeSessionUnavailable)
				// Another session on the same nodes continues if they return before its error.
				s.Limits.ExtraPause = history.PromisedErrorDelay - history.PromisedPause
				session, members := startStream(s, shortPrompt)
				for _, member := range members {
					fault.inject(s, member)
				}
				faultTime := time.Now()
				session.Turn.ExpectOutcome(client.CodeSessionLost)
				// The history bounds each connection's wait, but the client may have resumed.
				if delay := time.Since(faultTime); delay > history.PromisedErrorDelay {
					s.T.Errorf("session_lost arrived %v after the fault, limit %v", delay, history.PromisedErrorDelay)
				}
				// The replicas that return must not revive the session.
				s.Recover()
				expectFailed(s, session, client.CodeSessionLost)
			})
		}
	})
}

// TestProtectionLost kills nodes one after another. Sessions continue while two
// nodes are left, and the last node ends them instead of generating alone.
func TestProtectionLost(t *testing.T) {
	runSuites(t, harness.Config{WorkerCount: -1}, func(suite *harness.Suite) {
		suite.Run("nodes_killed_in_turn", func(s *harness.Scenario) {
			s.Limits.ErrorCodes = []wire.Code{wire.CodeProtectionLost}
			sessions, turns := s.StartStreams(8, shortPrompt, harness.EndlessTurn)
			for index, node := range s.Nodes[1:] {
				s.WaitForProgress(turns...)
				for _, session := range sessions {
					if len(s.Nodes)-index > s.Config.BuddyCount {
						session.WaitForProtection()
					}
				}
				s.Kill(node)
			}
			for _, session := range sessions {
				expectFailed(s, session, client.CodeProtectionLost)
			}
			if admitted := startAdmittedStreams(s, 1, shortPrompt, 2); len(admitted) > 0 {
				s.T.Error("a single node admitted a session")
			}
		})
	})
}
