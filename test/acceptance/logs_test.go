package acceptance

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// newLongContextWorkload sends a prompt of tokenCount tokens within rampDuration,
// and streams for up to 100 s.
func newLongContextWorkload(tokenCount int, rampDuration time.Duration) workload {
	prompt := strings.Repeat("word", tokenCount)
	return func(w *worker) {
		w.sleepUpTo(rampDuration)
		w.streamUntilStopped(prompt, 4000)
	}
}

// newLargeInputWorkload sends three turns of half to all of tokenLimit tokens.
func newLargeInputWorkload(tokenLimit int) workload {
	return func(w *worker) {
		s := w.newSession()
		defer s.deleteSession()
		for index := 0; index < 3 && w.ctx.Err() == nil; index++ {
			if s.runTurn(strings.Repeat("word", tokenLimit-w.random.IntN(tokenLimit/2)), 40).outcome != "length" {
				return
			}
		}
	}
}

// runMostlyIdleSession has a log of 50 KB, and a short turn every 15 s on average.
func runMostlyIdleSession(w *worker) {
	w.sleepUpTo(5 * time.Second)
	s := w.newSession()
	defer s.deleteSession()
	for input := strings.Repeat("word", 10000); s.runTurn(input, 2).outcome == "length" && w.ctx.Err() == nil; input = "next" {
		w.sleepUpTo(30 * time.Second)
	}
}

// TestLargeLogs uses logs and inputs that take about a second's budget or more.
// The smallest blocks leave most of the budget to them.
func TestLargeLogs(t *testing.T) {
	requireLongRun(t)
	const flags = "--nodes 6 --racks 3 --block-size 16 --instant-prompts --prefill-rate 1000000 --link-gbps "
	for _, s := range []scenario{
		{name: "long_contexts", flags: flags + "0.05", clientCount: 12, workloads: []workload{newLongContextWorkload(50000, time.Millisecond)}, warmup: 3 * time.Second, faults: rackFaults[:7], hasQueuedInputs: true},
		{name: "long_contexts_two_buddies", flags: flags + "0.1 --buddies 2", clientCount: 12, workloads: []workload{newLongContextWorkload(50000, time.Millisecond)}, warmup: 3 * time.Second, faults: nodeFaults, hasQueuedInputs: true},
		{name: "large_inputs", flags: flags + "0.1", clientCount: 16, workloads: []workload{newLargeInputWorkload(80000), runLongStream, runShortTurns, runCancels}, faults: rackFaults[:7], hasQueuedInputs: true},
		{name: "inputs_below_64_kib", flags: flags + "0.1", clientCount: 40, workloads: []workload{newLargeInputWorkload(15000), runLongStream}, faults: nodeFaults},
		// The streams take over half of the budget, as in TestPeakLoad at scale 64.
		{name: "busy_link", flags: "--nodes 8 --racks 4 --block-size 1024 --link-gbps 0.03", clientCount: 160, workloads: []workload{runShortLogStream}, warmup: 10 * time.Second, faults: slices.Concat(rackFaults[5:6], nodeFaults[:2])},
		{name: "idle_sessions", flags: flags + "0.1", clientCount: 200, workloads: append(slices.Repeat([]workload{runMostlyIdleSession}, 9), runLongStream), warmup: 6 * time.Second, faults: nodeFaults[:3]},
	} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.runScenario(t)
		})
	}
}

// TestLogAboveBudget loses the owner of a session whose tokens alone are five
// seconds of budget. Promises 3 and 6 then both hold only if a third node
// already has the log.
func TestLogAboveBudget(t *testing.T) {
	runWithKillAndFreeze(t, "--block-size 16 --instant-prompts --link-gbps 0.05", func(c *cluster, signal syscall.Signal) {
		c.largeInputTimeout = time.Minute
		stopMonitor := c.startMonitor()
		defer func() { c.checkLinkBudget(stopMonitor()) }()
		defer c.checkRecord()
		s := c.newSession()
		u := s.startTurn(strings.Repeat("word", 800000), 400)
		owners := c.findNodes(s.getStatus().Owner)
		c.sendSignal(signal, owners...)
		s.waitForProgress()
		c.undoSignal(signal, owners...)
		u.expectOutcome("length")
	})
}
