package test

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/test/harness"
)

// refuseAtOnce are the gateway arguments of a cluster whose refusals are tested.
var refuseAtOnce = []string{"--queue-timeout=0"}

// startAdmittedStreams requests count sessions at once, without retries. It returns
// those that were admitted, and requires the code no_capacity of the others.
func startAdmittedStreams(s *harness.Scenario, count, promptTokens, maxTokens int) (admitted []*harness.Session) {
	s.T.Helper()
	s.Limits.AllowFullCluster = true
	sessions := s.NewSessions(count)
	for _, session := range sessions {
		session.DisableRetries()
		session.StartTurn(promptTokens, maxTokens)
	}
	s.WaitForEvents(1, listTurns(sessions)...)
	for _, session := range sessions {
		if session.Turn.GetLastEventID() > 0 {
			admitted = append(admitted, session)
		} else {
			session.Turn.ExpectOutcome(client.CodeNoCapacity)
			session.Forget()
		}
	}
	return admitted
}

func listTurns(sessions []*harness.Session) (turns []*harness.Reader) {
	for _, session := range sessions {
		turns = append(turns, session.Turn)
	}
	return turns
}

// injectRackFault injects fault into every node of the first rack.
func injectRackFault(s *harness.Scenario, fault nodeFault) {
	for _, node := range s.Nodes {
		if node.Rack == s.Nodes[0].Rack {
			fault.inject(s, node)
		}
	}
}

// TestOverload requests at least twice what one resource allows. Every admitted
// session must then survive the loss of a rack.
func TestOverload(t *testing.T) {
	t.Parallel()
	const requestCount, maxTokens = 60, 1600
	for name, config := range map[string]harness.Config{
		"slots":  {NodeArguments: []string{"--max-streams=5"}},
		"memory": {MemoryBytes: 256 << 10},
		"link":   {BlockSize: fake.DefaultBlockSize, LinkGbps: 0.064},
	} {
		t.Run(name, func(t *testing.T) {
			config.NodeCount, config.RackCount, config.WorkerCount, config.GatewayArguments = 6, 3, -1, refuseAtOnce
			runSuites(t, config, func(suite *harness.Suite) {
				suite.Run("rack_killed", func(s *harness.Scenario) {
					admitted := startAdmittedStreams(s, requestCount, 1, maxTokens)
					s.T.Logf("%d of %d sessions were admitted", len(admitted), requestCount)
					if len(admitted) == 0 || len(admitted) > requestCount/2 {
						s.T.Fatalf("expected from 1 to %d admitted sessions", requestCount/2)
					}
					s.WaitForEvents(blockEventCount, listTurns(admitted)...)
					injectRackFault(s, kill)
					s.WaitForEvents(2*blockEventCount, listTurns(admitted)...)
				})
			})
		})
	}
}

// TestRackLoss loses one of two racks, so repair must pair nodes of the other one.
// Those pairs are separated once the rack is back.
func TestRackLoss(t *testing.T) {
	runSuites(t, harness.Config{NodeCount: 6, RackCount: 2}, func(suite *harness.Suite) {
		for _, fault := range selectByMode(nodeFaults[suite.GetBuddyCount()-1:][:2], nodeFaults) {
			suite.Run(fault.name, func(s *harness.Scenario) {
				session, _ := startStream(s, shortPrompt)
				s.WaitForZero("tandem_node_sessions_same_rack", s.Nodes...)
				injectRackFault(s, fault)
				s.WaitForProgress(session.Turn)
				session.WaitForStatus(func(status client.Status) bool { return status.SameRack })
				s.Recover()
				start := time.Now()
				session.WaitForStatus(func(status client.Status) bool { return !status.SameRack })
				s.T.Logf("separated %v after the rack's return", time.Since(start).Round(time.Millisecond))
			})
		}
	})
}
