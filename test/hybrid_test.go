package test

import (
	"testing"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

// hybridPrompt is so long that a restore without a snapshot counts as a rebuild.
const hybridPrompt = 1000

// TestHybrid loses a node in each way while it copies a snapshot. The first token after a restore
// depends on every object of the window and the recurrent state.
func TestHybrid(t *testing.T) {
	stuckEngine := nodeFault{"stuck_engine", func(s *harness.Scenario, node *cluster.Member) { s.BreakEngine(node, harness.StuckSteps) }}
	// The pause limit makes a snapshot due about every 160 tokens.
	config := harness.Config{Layout: fake.LayoutHybrid, FaultyEngine: true, NodeArguments: []string{"--token-rate=200", "--pause-limit=1540ms"}, WorkerCount: 2}
	runSuite(t, config, func(suite *harness.Suite) {
		// The successor has all blocks, and computes those after its snapshot again.
		suite.Run("inexact_restore", func(s *harness.Scenario) {
			s.Limits.ExtraPause = history.PromisedPause
			session, members := startStream(s, hybridPrompt)
			s.BreakEngine(members[1], harness.InexactRebuilds)
			s.WaitForEvents(3*blockEventCount, session.Turn)
			s.Kill(members[0])
			s.WaitForEvents(blockEventCount, session.Turn)
		})
		for _, fault := range []nodeFault{kill, pause, cutoff, drain, stuckEngine} {
			for roleIndex, role := range roles {
				suite.Run(fault.name+"/"+role, func(s *harness.Scenario) {
					c := lifecycleCase{s, s.NewSession(harness.Models[0]), fault, roleIndex}
					c.runTurn(hybridPrompt, 300, func(packet proxy.Packet) bool {
						fetch := getBody[*wire.Fetch](packet)
						return fetch != nil && fetch.Snapshot*fake.TokensPerBlock > hybridPrompt
					})
				})
			}
		}
	})
}
