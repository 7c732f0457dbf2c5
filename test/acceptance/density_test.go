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

const (
	// The streams of current models have 150 tokens a second, in steps of three, and must pause for at most currentGapLimit.
	currentFlags    = " --token-rate 150 --tokens-per-step 3 --instant-prompts"
	currentGapLimit = 1500 * time.Millisecond
)

// TestCurrentModels is TestFast and TestHybrid with few streams and short contexts.
func TestCurrentModels(t *testing.T) {
	requireLongRun(t)
	for name, flags := range map[string]string{
		"fast": "--block-size 256", "hybrid": "--block-size 4096 --fake-layout hybrid --fake-state-size 4MiB",
	} {
		t.Run(name, scenario{
			flags: flags + currentFlags, clientCount: 8, workloads: []workload{newLongContextWorkload(20000, time.Second)},
			faults: nodeFaults[:3], gapLimit: currentGapLimit, warmup: 2 * time.Second,
		}.runScenario)
	}
}

// TestFast runs 150 streams a node with 200,000 tokens each. Its blocks are scaled down from 890 bytes a token.
func TestFast(t *testing.T) {
	requireExclusiveRun(t)
	scenario{
		flags: "--nodes 8 --gateways 2 --block-size 64" + currentFlags, clientCount: 8 * 150, workloads: []workload{newLongContextWorkload(200000, 30*time.Second)},
		faults: nodeFaults, gapLimit: currentGapLimit, isPeak: true, hasQueuedInputs: true, isOverloaded: true,
	}.runScenario(t)
}

// TestHybrid has 200,000 tokens of 19 KB and 450 MB of recurrent state: 28 GB with the standbys.
func TestHybrid(t *testing.T) {
	requireExclusiveRun(t)
	scenario{
		flags:       "--nodes 4 --memory 17GiB --link-gbps 400 --block-size 304000 --fake-layout hybrid --fake-state-size 450000000" + currentFlags,
		clientCount: 2, workloads: []workload{newLongContextWorkload(200000, 5*time.Second)},
		faults: nodeFaults, gapLimit: currentGapLimit, isPeak: true, isOverloaded: true, warmup: 10 * time.Second,
	}.runScenario(t)
}
