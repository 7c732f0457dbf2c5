package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
)

// expectEvacuated requires that node fails its readiness check and gives up all its sessions.
func expectEvacuated(s *harness.Scenario, node *cluster.Member) {
	s.T.Helper()
	s.WaitUntilUnready(node)
	s.WaitForZero("tandem_node_sessions_owned", node)
	s.WaitForZero("tandem_node_sessions_backed", node)
}

// TestEngineFailure breaks one node's engine, before or after it has sessions. No session
// may end and no create may be refused.
func TestEngineFailure(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]struct {
		fault   harness.EngineFault
		logText string
	}{
		"errors": {harness.FailingSteps, "injected engine failure"},
		"stuck":  {harness.StuckSteps, "the engine made no progress"},
	} {
		t.Run(name, func(t *testing.T) {
			runSuite(t, harness.Config{FaultyEngine: true, WorkerCount: -1}, func(suite *harness.Suite) {
				for _, sessionCount := range []int{20, 0} {
					suite.Run(fmt.Sprint(sessionCount, "_sessions"), func(s *harness.Scenario) {
						runEngineFailure(s, sessionCount, failure.fault, failure.logText)
					})
				}
			})
		})
	}
}

func runEngineFailure(s *harness.Scenario, sessionCount int, fault harness.EngineFault, logText string) {
	const createCount = 20
	idleSessions := s.NewSessions(sessionCount)
	s.RunTurns(idleSessions, 8, shortPrompt, 2)
	_, turns := s.StartStreams(sessionCount, shortPrompt, harness.EndlessTurn)
	s.WaitForProgress(turns...)
	node := findBusiestNode(s)
	s.BreakEngine(node, fault)
	newSessions := startAdmittedStreams(s, createCount, shortPrompt, harness.EndlessTurn)
	if len(newSessions) != createCount {
		s.T.Errorf("%d sessions were admitted, expected %d", len(newSessions), createCount)
	}
	expectEvacuated(s, node)
	s.WaitForLog(node, logText)
	s.WaitForEvents(blockEventCount, slices.Concat(turns, listTurns(newSessions))...)
	s.RunTurns(idleSessions, 8, shortPrompt, 2)
}

// TestPoisonInput sends inputs on which every engine fails. They must end only their own
// turns, and move no other session.
func TestPoisonInput(t *testing.T) {
	limits := history.Limits{ErrorCodes: []wire.Code{wire.CodeRestoreFailed}, OnlyIfAllMembersFail: true}
	runSuite(t, harness.Config{FaultyEngine: true, Limits: limits}, func(suite *harness.Suite) {
		suite.Run("prompts_and_later_turns", func(s *harness.Scenario) {
			sessions := s.NewSessions(12)
			s.RunTurns(sessions[:6], 6, shortPrompt, 2)
			for _, session := range sessions {
				s.Poison(session)
				session.StartTurn(shortPrompt, 2)
			}
			for _, session := range sessions {
				session.Turn.ExpectOutcome(client.CodeRestoreFailed)
				if status := session.GetStatus(); status.State != client.StateIdle {
					s.T.Errorf("status %+v, expected the state idle", status)
				}
			}
		})
	})
}
