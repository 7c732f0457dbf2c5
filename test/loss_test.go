package test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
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

// allowSilentMembers lets the sessions whose members are all silent wait for their return.
func allowSilentMembers(s *harness.Scenario) {
	allowSessionLoss(s, wire.CodeSessionUnavailable)
	s.Limits.ExtraPause = history.PromisedErrorDelay - history.PromisedPause
}

func expectFailed(s *harness.Scenario, session *harness.Session, code string) {
	s.T.Helper()
	session.Turn.ExpectOutcome(code)
	if status := session.GetStatus(); status.State != client.StateFailed {
		s.T.Errorf("status %+v, expected the state failed", status)
	}
	if !s.Config.HasStore { // A store keeps the earlier turns readable.
		session.StartReader(getOtherGateway(s, session), 0).ExpectOutcome(code)
	}
}

// startStreamOnThreeNodes is startStream, and also returns the standby.
func startStreamOnThreeNodes(s *harness.Scenario) (*harness.Session, []*cluster.Member) {
	s.T.Helper()
	session, _ := startStream(s, shortPrompt)
	return session, session.WaitForThreeCopies()
}

// TestTwoVotersLost fails two of a running turn's three nodes at once. The turn continues on its connection.
func TestTwoVotersLost(t *testing.T) {
	runSuites(t, harness.Config{NodeCount: 6}, func(suite *harness.Suite) {
		for index, survivor := range []string{"owner", "buddy", "standby"} {
			for _, fault := range selectByMode([]nodeFault{kill}, nodeFaults) {
				suite.Run(fault.name+"_all_but_"+survivor, func(s *harness.Scenario) {
					session, members := startStreamOnThreeNodes(s)
					victims := slices.Delete(members, index, index+1)
					for _, member := range victims {
						s.Pause(member) // so that neither reacts to the other's fault
					}
					for _, member := range victims {
						if fault.name != pause.name {
							fault.inject(s, member)
						}
					}
					s.WaitForProgress(session.Turn)
					s.Require(session.Cancel())
					session.Turn.ExpectOutcome("cancelled")
				})
			}
		}
	})
}

// TestAllReplicasLost loses all three voters of a session at once. It ends
// if they have crashed, and continues if they were only silent.
func TestAllReplicasLost(t *testing.T) {
	runSuites(t, harness.Config{NodeCount: 6}, func(suite *harness.Suite) {
		for _, name := range []string{"kill", "kill_and_restart"} {
			suite.Run(name, func(s *harness.Scenario) {
				allowSessionLoss(s, wire.CodeSessionLost)
				session, members := startStreamOnThreeNodes(s)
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
				allowSilentMembers(s)
				session, members := startStreamOnThreeNodes(s)
				for _, member := range members {
					fault.inject(s, member)
				}
				// This error arrives after the members' registrations have expired.
				session.StartReader(getOtherGateway(s, session), 0).ExpectOutcome(client.CodeSessionUnavailable)
				s.Recover()
				s.WaitForProgress(session.Turn)
				if session.Turn.HasEnded() {
					s.T.Errorf("the turn ended with %s, expected it to continue", session.Turn.WaitForOutcome())
				}
			})
		}
	})
}

// TestNewGatewayWaitsForSilentMembers asks a gateway that has never seen the members registered.
func TestNewGatewayWaitsForSilentMembers(t *testing.T) {
	runSuites(t, harness.Config{NodeCount: 6}, func(suite *harness.Suite) {
		suite.Run("pause", func(s *harness.Scenario) {
			allowSilentMembers(s)
			session, members := startStreamOnThreeNodes(s)
			for _, member := range members {
				s.Pause(member)
			}
			gateway := getOtherGateway(s, session)
			session.StartReader(gateway, 0).ExpectOutcome(client.CodeSessionUnavailable)
			s.Kill(gateway)
			s.RestartMembers()
			s.Require(s.WaitUntilReady(s.T.Context(), gateway))
			session.StartReader(gateway, 0).ExpectOutcome(client.CodeSessionUnavailable)
			s.Recover()
			s.WaitForProgress(session.Turn)
		})
	})
}

// TestProtectionLost kills nodes one after another. Sessions continue while two
// nodes are left, and the last node ends them instead of generating alone.
func TestProtectionLost(t *testing.T) {
	runSuites(t, harness.Config{WorkerCount: -1, GatewayArguments: refuseAtOnce}, func(suite *harness.Suite) {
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

// TestEndedSessionsStayEnded makes all three holders of idle sessions count as ended. One gateway reports
// them lost and deletes some. The other, which had served them, is asked once the nodes are back.
func TestEndedSessionsStayEnded(t *testing.T) {
	skipWithStore(t, "the loss of idle sessions")
	runForBuddyCounts(t, []int{1}, harness.Config{WorkerCount: -1}, func(suite *harness.Suite) {
		suite.Run("all_holders_refuse_connections", func(s *harness.Scenario) {
			allowSessionLoss(s, wire.CodeSessionLost, wire.CodeSessionUnavailable)
			sessions := s.NewSessions(96)
			s.RunTurns(sessions, 16, shortPrompt, 2)
			members := sessions[0].WaitForThreeCopies()
			sessions = slices.DeleteFunc(sessions, func(session *harness.Session) bool {
				return slices.ContainsFunc(session.WaitForThreeCopies(), func(holder *cluster.Member) bool { return !slices.Contains(members, holder) })
			})
			if len(sessions) < 2 {
				s.T.Fatalf("%d sessions have the same holders, expected at least 2", len(sessions))
			}
			acceptConnections := s.RefuseConnections(members...)
			s.RecordExits(members...)
			healAt := time.Now().Add(7 * time.Second)
			for index, session := range sessions {
				other := *session
				other.Client = s.NewClient(history.PromisedErrorDelay, getOtherGateway(s, session))
				other.StartTurn(shortPrompt, 2).ExpectOutcome(client.CodeSessionLost)
				if index%2 == 1 {
					s.Require(other.Delete())
					session.Forget()
				}
			}
			time.Sleep(time.Until(healAt))
			acceptConnections()
			s.Heal()
			expectEnded(s, sessions)
			s.Recover()
			expectEnded(s, sessions)
		})
	})
}

// expectEnded requires that the sessions are alternately lost and deleted. The first request
// of each finds the gateway's cached record, so the order of the operations varies.
func expectEnded(s *harness.Scenario, sessions []*harness.Session) {
	const doneID = 3
	var requests sync.WaitGroup
	for index, session := range sessions {
		requests.Go(func() {
			ctx, expected := s.T.Context(), []string{client.CodeSessionLost, string(wire.CodeNotFound)}[index%2]
			for step := range 3 {
				var stream *client.Stream
				var err error
				switch (index + step) % 3 {
				case 0:
					stream, err = session.OpenTurn(ctx, doneID, shortPrompt, 2)
				case 1:
					stream, err = session.Client.ReadEvents(ctx, session.ID, 0)
				default:
					_, _ = session.Client.GetStatus(ctx, session.ID) // The history check reads the response.
					continue
				}
				if err == nil {
					for _, eventErr := range stream.Events() {
						err = eventErr
					}
				}
				if failure, isFailure := errors.AsType[*client.Error](err); !isFailure || failure.Code != expected {
					s.T.Errorf("a request for %s had the error %v, expected %s", session.ID, err, expected)
				}
			}
		})
	}
	requests.Wait()
}
