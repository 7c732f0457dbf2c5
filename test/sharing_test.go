package test

import (
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/test/harness"
)

const prefixTokens = 1600

// startSharingStreams starts sessions whose prompts begin with the same prefixTokens.
func startSharingStreams(s *harness.Scenario, maxTokens int) (sessions []*harness.Session) {
	s.T.Helper()
	for range 8 {
		session := s.NewSession(fake.RandomModel)
		sessions = append(sessions, session)
		session.Prefix = strings.Repeat(sessions[0].ID, prefixTokens)[:4*prefixTokens]
		session.StartTurn(shortPrompt, maxTokens)
	}
	s.WaitForEvents(1, listTurns(sessions)...)
	for _, session := range sessions {
		session.Prefix = ""
	}
	return sessions
}

// TestSharedPrefix deletes and evicts sessions that share blocks, with a fault in between.
// Every token depends on the stored blocks, so the history reveals one that was freed too early.
func TestSharedPrefix(t *testing.T) {
	config := harness.Config{BlockSize: 4096, MemoryBytes: 6 << 20, WorkerCount: -1, NodeArguments: []string{"--prefill-rate=50000"}}
	runSuites(t, config, func(suite *harness.Suite) {
		suite.Run("stored_once", runSharedStorage)
		faults := []nodeFault{kill, cutoff, pause, drain}
		for _, fault := range selectByMode(faults[2*suite.GetBuddyCount()-2:][:2], faults) {
			suite.Run("deletion/"+fault.name, func(s *harness.Scenario) { runSharerDeletion(s, fault) })
			suite.Run("eviction/"+fault.name, func(s *harness.Scenario) { runSharerEviction(s, fault) })
		}
	})
}

func runSharedStorage(s *harness.Scenario) {
	maxBlockCount := prefixTokens / fake.TokensPerBlock * 5 / 4
	for _, session := range startSharingStreams(s, 2) {
		session.WaitForThreeCopies()
		if s.Config.Layout == fake.LayoutHybrid {
			maxBlockCount += fake.WindowObjects + 3 // the snapshot of its own input
		}
	}
	for _, node := range s.Nodes {
		if blockCount := s.SumMetric(heldBytesMetric, node) / s.Config.BlockSize; blockCount > maxBlockCount {
			s.T.Errorf("%s holds %d blocks, expected one copy of the prefix", node.Name, blockCount)
		}
	}
	s.EndSessions()
	s.WaitForZero(heldBytesMetric, s.Nodes...)
}

func runSharerDeletion(s *harness.Scenario, fault nodeFault) {
	sessions := startSharingStreams(s, 1000)
	// The first session has probably computed the prefix.
	s.Require(sessions[0].Delete())
	sessions[0].Turn.ExpectOutcome(client.CodeSessionDeleted)
	fault.inject(s, sessions[1].WaitForProtection()[0])
	s.Require(sessions[2].Delete())
	s.WaitForEvents(2*blockEventCount, listTurns(sessions)...)
	s.Recover()
	s.WaitForRepair()
	s.Kill(sessions[1].WaitForProtection()[0])
	s.WaitForEvents(blockEventCount, listTurns(sessions)...)
}

func runSharerEviction(s *harness.Scenario, fault nodeFault) {
	s.Limits.AllowEviction = true
	sessions := startSharingStreams(s, 2)
	s.WaitForProgress(listTurns(sessions)...)
	fillMemory(s)
	running, deleted, idle := sessions[0], sessions[1], sessions[2:]
	expectRebuild(s, func() { s.RunTurns(sessions, len(sessions), shortPrompt, 2) })

	// One sharer now pins the prefix while the others' blocks are evicted.
	s.WaitForEvents(1, running.StartTurn(shortPrompt, 1000))
	fillMemory(s)
	s.Require(deleted.Delete())
	fault.inject(s, running.WaitForProtection()[0])
	s.RunTurns(idle, len(idle), shortPrompt, blockEventCount)
	s.WaitForProgress(running.Turn)
}
