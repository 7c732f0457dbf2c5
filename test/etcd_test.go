package test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/proxy"
)

func listFollowers(s *harness.Scenario) []*cluster.Member {
	leader := s.FindEtcdLeader()
	return slices.DeleteFunc(slices.Clone(s.Coordinators), func(coordinator *cluster.Member) bool { return coordinator == leader })
}

func TestEtcdMemberLoss(t *testing.T) {
	runSuite(t, harness.Config{CoordinatorCount: 3}, func(suite *harness.Suite) {
		for _, fault := range []nodeFault{kill, pause} {
			suite.Run(fault.name+"_leader_with_owner", func(s *harness.Scenario) {
				// An election can outlast the timeout of a delete's directory request.
				s.Limits.AllowElection = true
				session, members := startStream(s, shortPrompt)
				fault.inject(s, s.FindEtcdLeader())
				fault.inject(s, members[0])
				s.WaitForProgress(session.Turn)
			})
		}
		for index, name := range []string{"first_follower_frozen", "second_follower_frozen"} {
			suite.Run(name, func(s *harness.Scenario) {
				session, members := startStream(s, shortPrompt)
				s.Pause(listFollowers(s)[index])
				s.Kill(members[0])
				s.WaitForProgress(session.Turn)
			})
		}
		for _, name := range []string{"empty_disk", "old_disk"} {
			suite.Run(name, func(s *harness.Scenario) { runDiskReplacement(s, name == "old_disk") })
		}
	})
}

// runDiskReplacement restarts a coordinator without the data that it has
// acknowledged, and then makes a failover depend on it.
func runDiskReplacement(s *harness.Scenario, restoresOldData bool) {
	coordinator := listFollowers(s)[0]
	dataDirectory, oldData := filepath.Join(s.Directory, coordinator.Name+".etcd"), filepath.Join(s.Directory, "old.etcd")
	s.Require(os.Mkdir(oldData, 0o700))
	if restoresOldData {
		s.Pause(coordinator)
		s.Require(os.CopyFS(oldData, os.DirFS(dataDirectory)))
		s.Heal()
	}
	session, members := startStream(s, shortPrompt)
	s.Kill(members[0])
	s.WaitForProgress(session.Turn)

	s.Kill(coordinator)
	s.WaitForExitCode(coordinator)
	s.Require(os.RemoveAll(dataDirectory))
	s.Require(os.Rename(oldData, dataDirectory))
	s.Recover()

	s.WaitForRepair()
	s.Kill(s.Coordinators[(slices.Index(s.Coordinators, coordinator)+1)%len(s.Coordinators)])
	s.Kill(session.WaitForProtection()[0])
	s.WaitForProgress(session.Turn)
}

func TestEtcdQuorumLoss(t *testing.T) {
	runSuites(t, harness.Config{CoordinatorCount: 3}, func(suite *harness.Suite) {
		fault := []nodeFault{kill, pause}[suite.GetBuddyCount()-1]
		for _, fault := range selectByMode([]nodeFault{fault}, []nodeFault{kill, pause}) {
			suite.Run(fault.name+"/healthy_pairs_continue", func(s *harness.Scenario) {
				allowDirectoryOutage(s)
				session, members := startStream(s, shortPrompt)
				idleSession := s.NewSession(harness.Models[1])
				idleSession.StartTurn(shortPrompt, 2).ExpectOutcome("length")
				fault.inject(s, s.Coordinators[0])
				fault.inject(s, s.Coordinators[1])
				outageEnd := time.Now().Add(selectByMode(6*time.Second, time.Minute))

				refusedSession := s.NewSession(harness.Models[0])
				refusedSession.DisableRetries()
				refusedSession.StartTurn(shortPrompt, 2).ExpectOutcome(client.CodeDirectoryUnavailable)
				refusedSession.Forget()

				// A false suspicion must not leave the pair waiting for etcd.
				s.Pause(members[1])
				time.Sleep(400 * time.Millisecond)
				s.Resume(members[1])
				time.Sleep(time.Until(outageEnd))
				idleSession.StartTurn(shortPrompt, 2).ExpectOutcome("length")
				s.WaitForEvents(blockEventCount, session.Turn)
			})
		}

		suite.Run("failover_waits", func(s *harness.Scenario) {
			const outageDuration = 2 * time.Second
			allowDirectoryOutage(s)
			s.Limits.ExtraPause = outageDuration
			session, members := startStream(s, shortPrompt)
			s.Pause(s.Coordinators[0])
			s.Pause(s.Coordinators[1])
			s.Kill(members[0])
			time.Sleep(outageDuration)
			s.Heal()
			s.WaitForProgress(session.Turn)
		})
	})
}

func TestEtcdOverQuota(t *testing.T) {
	// This many events take longer than a drain needs to propose its move.
	const eventCount = 4 * blockEventCount
	runSuite(t, harness.Config{}, func(suite *harness.Suite) {
		for roleIndex, role := range roles {
			suite.Run(role+"_suspected", func(s *harness.Scenario) {
				session, members := startStream(s, shortPrompt)
				defer s.RaiseNoSpaceAlarm()()
				s.Pause(members[roleIndex])
				time.Sleep(time.Second)
				s.Resume(members[roleIndex])
				s.WaitForEvents(eventCount, session.Turn)
			})
			suite.Run(role+"_drained", func(s *harness.Scenario) {
				session, members := startStream(s, shortPrompt)
				disarm := sync.OnceFunc(s.RaiseNoSpaceAlarm())
				defer disarm()
				s.Drain(members[roleIndex])
				s.WaitForEvents(eventCount, session.Turn)
				disarm()
				expectCleanExit(s, members[roleIndex])
				s.WaitForProgress(session.Turn)
			})
		}
	})
}

// TestQuorumLossDuringMove stops etcd at each step of a drain's first move, for longer than
// a stream may pause. No reply that is in transit arrives either.
func TestQuorumLossDuringMove(t *testing.T) {
	t.Parallel()
	for roleIndex, role := range roles {
		t.Run(role, func(t *testing.T) {
			runSuite(t, harness.Config{CoordinatorCount: 3}, func(suite *harness.Suite) {
				for _, stepIndex := range selectByMode([]int{swapStepIndex, swapStepIndex + 1}, []int{0, 1, swapStepIndex, swapStepIndex + 1}) {
					suite.Run(reconfigurationSteps[stepIndex].name, func(s *harness.Scenario) {
						allowDirectoryOutage(s)
						session, members := startStream(s, shortPrompt)
						waitUntilInjected := interceptStep(s, session, stepIndex, func(_, _ *cluster.Member) {
							s.Pause(s.Coordinators[0])
							s.Pause(s.Coordinators[1])
							s.Cut(proxy.Path{From: proxy.Etcd})
						})
						s.Drain(members[roleIndex])
						waitUntilInjected()
						s.WaitForEvents(selectByMode(leaseEventCount/2, leaseEventCount), session.Turn)
						s.Heal()
						expectCleanExit(s, members[roleIndex])
						s.WaitForProgress(session.Turn)
					})
				}
			})
		})
	}
}

// TestNodeWithoutEtcd cuts one node off from etcd while clients that never retry create sessions.
func TestNodeWithoutEtcd(t *testing.T) {
	runSuite(t, harness.Config{WorkerCount: -1}, func(suite *harness.Suite) {
		suite.Run("creates_and_handover", func(s *harness.Scenario) {
			sessions, turns := s.StartStreams(8, shortPrompt, harness.EndlessTurn)
			s.RunTurns(s.NewSessions(8), 8, shortPrompt, 2)
			s.WaitForProgress(turns...)
			node := sessions[0].WaitForProtection()[0]
			s.Cut(listPaths(node.Name, proxy.Etcd)...)
			// The creates outlast the node's registration.
			newSessions := s.NewSessions(140)
			for _, session := range newSessions {
				session.DisableRetries()
				session.StartTurn(shortPrompt, 2)
				time.Sleep(50 * time.Millisecond)
			}
			for _, session := range newSessions {
				session.Turn.ExpectOutcome("length")
			}
			expectEvacuated(s, node)
			s.WaitForProgress(turns...)
		})
	})
}
