package acceptance

import (
	"slices"
	"testing"
	"time"
)

// TestDense runs 150 streams a node, each with its own 100,000 tokens, on the default link.
// Only the blocks are smaller than in production.
func TestDense(t *testing.T) {
	requireExclusiveRun(t)
	for _, s := range []scenario{
		{name: "eight_nodes", flags: "--nodes 8 --block-size 256", clientCount: 8 * 150, faults: nodeFaults},
		// A tenth of the tokens leaves the logs and their transfers unchanged, on a tenth of the CPU.
		{name: "slow_tokens", flags: "--nodes 8 --block-size 128 --token-rate 4", clientCount: 8 * 150, faults: slices.Repeat(nodeFaults, 2)},
		{name: "sixteen_nodes", flags: "--nodes 16 --block-size 16", clientCount: 16 * 150, faults: slices.Concat(nodeFaults[:2], rackFaults[5:7])},
	} {
		s.flags += " --racks 8 --gateways 2 --instant-prompts"
		s.workloads = []workload{newLongContextWorkload(100000, 20*time.Second)}
		s.isPeak, s.hasQueuedInputs, s.isOverloaded = true, true, true
		t.Run(s.name, s.runScenario)
	}
}

// TestLarge has 100,000-token contexts with full-size blocks: 15 GB with their standbys.
func TestLarge(t *testing.T) {
	requireExclusiveRun(t)
	scenario{
		flags: "--nodes 4 --memory 5GiB", clientCount: 12, workloads: []workload{newLongContextWorkload(100000, 20*time.Second)},
		faults: nodeFaults[:3], isPeak: true, isOverloaded: true, warmup: 20 * time.Second,
	}.runScenario(t)
}
