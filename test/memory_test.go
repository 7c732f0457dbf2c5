package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
)

const (
	heldBytesMetric = "tandem_node_held_bytes"
	logBytesMetric  = "tandem_node_log_bytes"
)

func expectMemoryWithinLimit(s *harness.Scenario) {
	s.T.Helper()
	for _, node := range s.Nodes {
		metrics := s.FetchMetrics(node)
		if usedBytes := int64(metrics[heldBytesMetric] + metrics[logBytesMetric]); usedBytes > s.Config.MemoryBytes {
			s.T.Errorf("%s has %d bytes of blocks and logs, limit %d", node.Name, usedBytes, s.Config.MemoryBytes)
		}
	}
}

// fillMemory creates idle sessions whose blocks, in two copies, exceed the memory of all nodes by half.
func fillMemory(s *harness.Scenario) []*harness.Session {
	s.T.Helper()
	const sessionsPerMemory = 8
	sessions := s.NewSessions(len(s.Nodes) * sessionsPerMemory * 3 / 4)
	s.RunTurns(sessions, 2, int(s.Config.MemoryBytes)/sessionsPerMemory/s.Config.BlockSize*fake.TokensPerBlock, 2)
	expectMemoryWithinLimit(s)
	return sessions
}

// expectRebuild requires that run makes the nodes recompute evicted blocks.
func expectRebuild(s *harness.Scenario, run func()) {
	s.T.Helper()
	countBefore := s.SumMetric(rebuiltBlocksMetric, s.Nodes...)
	run()
	if s.SumMetric(rebuiltBlocksMetric, s.Nodes...) == countBefore {
		s.T.Errorf("%s did not rise, so no block had been evicted", rebuiltBlocksMetric)
	}
}

func TestIdleBlocksAreEvicted(t *testing.T) {
	config := harness.Config{BlockSize: fake.DefaultBlockSize, MemoryBytes: 32 << 20, WorkerCount: -1, Limits: history.Limits{AllowEviction: true}}
	runSuite(t, config, func(suite *harness.Suite) {
		suite.Run("next_turns_and_crash", func(s *harness.Scenario) {
			streams, turns := s.StartStreams(1, shortPrompt, 1000)
			sessions := fillMemory(s)
			expectRebuild(s, func() { s.RunTurns(sessions, 2, shortPrompt, 2) })
			expectMemoryWithinLimit(s)
			s.Kill(streams[0].WaitForProtection()[0])
			s.RunTurns(sessions, 2, shortPrompt, 2)
			s.WaitForProgress(turns...)
			s.InspectHistory = func(recorded *history.History) {
				for _, exchange := range recorded.Exchanges {
					if exchange.Status >= http.StatusBadRequest {
						s.T.Errorf("a request for %s was refused: %s", exchange.Request.SessionID, exchange.Remainder)
					}
				}
				for _, rebuild := range recorded.Rebuilds {
					if rebuild.SessionID == streams[0].ID {
						s.T.Errorf("the blocks of a running turn were evicted: %+v", rebuild)
					}
				}
			}
		})
	})
}

// TestLogMemory sends tools, which take memory in the log but none in blocks.
func TestLogMemory(t *testing.T) {
	const toolsSize = 512 << 10
	newOptions := func(name string) client.Options {
		return client.Options{Tools: []client.Tool{{Name: name, Description: strings.Repeat("tool", toolsSize/4)}}}
	}
	config := harness.Config{Topology: harness.Direct, NodeCount: 3, MemoryBytes: 192 << 20, WorkerCount: -1, GatewayArguments: refuseAtOnce}
	runForBuddyCounts(t, []int{1}, config, func(suite *harness.Suite) {
		suite.Run("repeated_tools", func(s *harness.Scenario) {
			session := s.NewSession(fake.RandomModel)
			session.Options = newOptions("search")
			for range 20 {
				s.Require(session.RunTurn(1, 1))
			}
			for _, node := range session.WaitForThreeCopies() {
				if size := s.SumMetric(logBytesMetric, node); size < toolsSize || size >= 2*toolsSize {
					s.T.Errorf("%s is %d on %s, expected one copy of %d bytes of tools", logBytesMetric, size, node.Name, toolsSize)
				}
			}
		})

		suite.Run("different_tools", func(s *harness.Scenario) {
			skipWithStore(s.T, "idle logs to fill the memory")
			const residentMetric = "process_resident_memory_bytes"
			s.Limits.RefusalCodes = []wire.Code{wire.CodeNoCapacity}
			stream, _ := startStream(s, shortPrompt)
			residentLimit := s.FetchMetrics(s.Nodes[0])[residentMetric] + 1.25*float64(s.Config.MemoryBytes)
			// One refusal shows only that one node is full.
			for sentBytes, refusalCount := int64(0), 0; refusalCount < 4; {
				session := s.NewSession(fake.RandomModel)
				session.DisableRetries()
				for turnIndex := range 8 {
					session.Options = newOptions(fmt.Sprint("search_", turnIndex))
					if session.RunTurn(1, 1) != nil {
						session.Turn.ExpectOutcome(client.CodeNoCapacity)
						refusalCount++
						break
					}
					sentBytes += toolsSize
				}
				if session.Turn.GetLastEventID() == 0 {
					session.Forget()
				}
				if 2*sentBytes > int64(len(s.Nodes))*s.Config.MemoryBytes {
					s.T.Fatalf("%d bytes of tools were admitted, of which two copies exceed the memory", sentBytes)
				}
			}
			expectMemoryWithinLimit(s)
			for _, node := range s.Nodes {
				metrics := s.FetchMetrics(node)
				s.T.Logf("%s has %.0f MiB of logs and %.0f MiB resident", node.Name, metrics[logBytesMetric]/(1<<20), metrics[residentMetric]/(1<<20))
				if metrics[residentMetric] > residentLimit && !*raceMembers {
					s.T.Errorf("%s is %.0f on %s, limit %.0f", residentMetric, metrics[residentMetric], node.Name, residentLimit)
				}
			}
			s.WaitForProgress(stream.Turn)
		})
	})
}

// TestAdmittedLongTurnsDoNotPause requests turns whose first tokens fit the memory, but whose max_tokens do not.
func TestAdmittedLongTurnsDoNotPause(t *testing.T) {
	config := harness.Config{
		Topology: harness.Direct, NodeCount: 2, BlockSize: 8 << 10, MemoryBytes: 64 << 20, WorkerCount: -1,
		NodeArguments: []string{"--token-rate=0", "--prefill-rate=100000"}, GatewayArguments: refuseAtOnce,
	}
	runForBuddyCounts(t, []int{1}, config, func(suite *harness.Suite) {
		suite.Run("all_finish", runLongTurns)
	})
}

func runLongTurns(s *harness.Scenario) {
	// Both nodes have every session, and 14 MiB for each.
	var sessions []*harness.Session
	for range 2 {
		sessions = append(sessions, startAdmittedStreams(s, 1, shortPrompt, 28000)...)
	}
	sessions = append(sessions, startAdmittedStreams(s, 6, shortPrompt, 28000)...)
	if len(sessions) != 2 {
		s.T.Fatalf("%d turns were admitted, expected 2", len(sessions))
	}
	for _, session := range sessions {
		session.Turn.ExpectOutcome("length")
		expectMemoryWithinLimit(s)
	}
	s.T.Logf("%d turns finished", len(sessions))
	s.EndSessions()
}
