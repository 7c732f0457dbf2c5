package test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/proxy"
)

func getOtherGateway(s *harness.Scenario, session *harness.Session) *cluster.Member {
	if session.Gateway == s.Gateways[0] {
		return s.Gateways[1]
	}
	return s.Gateways[0]
}

func TestGatewayLoss(t *testing.T) {
	runSuite(t, harness.Config{GatewayArguments: []string{"--drain-timeout=2s"}}, func(suite *harness.Suite) {
		suite.Run("during_turn", func(s *harness.Scenario) {
			session, _ := startStream(s, shortPrompt)
			s.Kill(session.Gateway)
			s.WaitForProgress(session.Turn)
		})

		suite.Run("with_owner", func(s *harness.Scenario) {
			session, members := startStream(s, shortPrompt)
			s.Kill(session.Gateway)
			s.Kill(members[0])
			s.WaitForProgress(session.Turn)
			// Without these log lines, no scenario would notice a failover from a healthy node.
			s.WaitUntil(func(context.Context) error {
				if len(s.ListFailovers()) == 0 {
					return errors.New("the nodes' logs show no failover")
				}
				return nil
			})
		})

		suite.Run("resume_after_turn", func(s *harness.Scenario) {
			session := s.NewSession(harness.Models[0])
			resumingClient := session.Client
			session.DisableRetries()
			s.WaitForEvents(1, session.StartTurn(shortPrompt, 40))
			s.Kill(session.Gateway)
			session.Turn.WaitForOutcome()
			session.Client = resumingClient
			session.WaitForStatus(func(status client.Status) bool { return status.State == client.StateIdle })
			for _, after := range []uint64{session.Turn.GetLastEventID(), 0} {
				session.StartReader(getOtherGateway(s, session), after).ExpectOutcome("length")
			}
		})

		// The read's timeout expires during the pause, which must not cause a refusal.
		suite.Run("paused_during_directory_read", func(s *harness.Scenario) {
			session := s.NewSession(harness.Models[0])
			session.StartTurn(shortPrompt, 2).ExpectOutcome("length")
			waitUntilPaused := s.Intercept(func(packet proxy.Packet) bool {
				if packet.Path != (proxy.Path{From: session.Gateway.Name, To: proxy.Etcd}) || !concernsSession(packet, session) {
					return false
				}
				s.Pause(session.Gateway)
				s.Cut(packet.Path)
				return true
			})
			deletion := make(chan error, 1)
			go func() { deletion <- session.Delete() }()
			waitUntilPaused()
			time.Sleep(1100 * time.Millisecond)
			s.Resume(session.Gateway)
			time.Sleep(50 * time.Millisecond)
			s.Heal()
			s.Require(<-deletion)
		})

		suite.Run("drain", func(s *harness.Scenario) {
			s.Limits.ErrorCodes = []wire.Code{client.CodeGatewayDraining}
			session, _ := startStream(s, shortPrompt)
			gateway := session.Gateway
			longReader := session.StartReader(gateway, 0)
			shortSession := s.NewSession(harness.Models[1])
			resumingClient := shortSession.Client
			shortSession.Client = s.NewClient(harness.NoRetry, gateway)
			s.WaitForEvents(1, longReader, shortSession.StartTurn(shortPrompt, 20))

			s.Drain(gateway)
			s.WaitUntilUnready(gateway)
			shortSession.Turn.ExpectOutcome("length")
			shortSession.Client = resumingClient
			longReader.ExpectOutcome(client.CodeGatewayDraining)
			expectCleanExit(s, gateway)
			s.WaitForProgress(session.Turn)
		})
	})
}

// TestTwoReaders reads one session through both gateways across a failover.
func TestTwoReaders(t *testing.T) {
	runSuite(t, harness.Config{}, func(suite *harness.Suite) {
		for _, fault := range nodeFaults {
			suite.Run(fault.name, func(s *harness.Scenario) {
				session, members := startStream(s, shortPrompt)
				secondReader := session.StartReader(getOtherGateway(s, session), 0)
				s.WaitForEvents(1, secondReader)
				fault.inject(s, members[0])
				s.WaitForProgress(session.Turn, secondReader)
				s.Require(session.Cancel())
				secondReader.ExpectOutcome("cancelled")
			})
		}

		// The successor cannot fence the second gateway, so it waits for the leases.
		suite.Run("one_gateway_paused", func(s *harness.Scenario) {
			s.Limits.ExtraPause = time.Second
			session, members := startStream(s, shortPrompt)
			secondReader := session.StartReader(getOtherGateway(s, session), 0)
			s.WaitForEvents(1, secondReader)
			s.Pause(getOtherGateway(s, session))
			s.CutOff(members[0])
			s.WaitForEvents(4, session.Turn)
			s.Heal()
			s.Require(session.Cancel())
			secondReader.ExpectOutcome("cancelled")
		})
	})
}

// TestStalledReader stops reading a stream that is longer than the socket buffers.
// The turn must finish for another reader, and the rest must come from a successor.
func TestStalledReader(t *testing.T) {
	config := harness.Config{Topology: harness.Direct, WorkerCount: -1, NodeArguments: []string{"--token-rate=0"}}
	runSuite(t, config, func(suite *harness.Suite) {
		suite.Run("owner_killed", func(s *harness.Scenario) {
			session := s.NewSession(harness.Models[suite.GetBuddyCount()-1])
			// The stall must end before the gateway's limit for a client that reads nothing.
			const stalledTokens, stepTokens = 16000, 4000
			maxTokens := selectByMode(20000, 300000)
			session.StartTurn(shortPrompt, maxTokens)
			for session.Turn.GetLastEventID() < uint64(maxTokens-stalledTokens) && !session.Turn.HasEnded() {
				s.WaitForEvents(stepTokens, session.Turn)
			}
			stalledStream, err := s.NewClient(harness.NoRetry, session.Gateway).ReadEvents(s.T.Context(), session.ID, 0)
			s.Require(err)
			defer stalledStream.Close()
			session.Turn.ExpectOutcome("length")
			s.Kill(session.WaitForProtection()[0])
			for _, err := range stalledStream.Events() {
				s.Require(err)
			}
		})
	})
}

// TestVanishedClient checks that a turn without a reader is cancelled, and that its
// session then expires, also if the owner dies in the meantime.
func TestVanishedClient(t *testing.T) {
	config := harness.Config{WorkerCount: -1, NodeArguments: []string{"--abandon-timeout=500ms", "--idle-timeout=2s"}}
	runSuite(t, config, func(suite *harness.Suite) {
		suite.Run("abandon_and_idle_timeouts", func(s *harness.Scenario) {
			s.Limits.AllowAbandonment, s.Limits.RefusalCodes = true, []wire.Code{wire.CodeNotFound}
			watchedSession, _ := startStream(s, shortPrompt)
			sessions, turns := s.StartStreams(8, shortPrompt, harness.EndlessTurn)
			s.WaitForProgress(turns...)
			owner := sessions[0].WaitForProtection()[0]
			for _, turn := range turns {
				turn.Disconnect()
			}
			s.Kill(owner)
			for _, session := range sessions {
				session.WaitForStatus(func(status client.Status) bool { return status.State == client.StateIdle })
				session.StartReader(session.Gateway, 0).ExpectOutcome("cancelled")
			}
			for _, session := range sessions {
				s.WaitUntil(func(ctx context.Context) error {
					if _, err := session.Client.GetStatus(ctx, session.ID); !errors.Is(err, client.ErrNotFound) {
						return fmt.Errorf("%s has not expired", session.ID)
					}
					return nil
				})
				expectNotFound(s, session)
				session.Forget()
			}
			if watchedSession.Turn.HasEnded() {
				s.T.Errorf("the turn of %s ended although it had a reader", watchedSession.ID)
			}
		})
	})
}
