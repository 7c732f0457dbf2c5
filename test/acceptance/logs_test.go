package acceptance

import (
	"slices"
	"syscall"
	"testing"
	"time"
)

// newLongContextWorkload sends a prompt of tokenCount tokens within rampDuration,
// and streams for up to 500 s.
func newLongContextWorkload(tokenCount int, rampDuration time.Duration) workload {
	return func(w *worker) {
		w.sleepUpTo(rampDuration)
		w.streamUntilStopped(generatePrompt(tokenCount), 20000)
	}
}

// newLargeInputWorkload sends three turns of half to all of tokenLimit tokens.
func newLargeInputWorkload(tokenLimit int) workload {
	return func(w *worker) {
		s := w.newSession()
		defer s.deleteSession()
		for index := 0; index < 3 && w.ctx.Err() == nil; index++ {
			if s.runTurn(generatePrompt(tokenLimit-w.random.IntN(tokenLimit/2)), 40).outcome != "length" {
				return
			}
		}
	}
}

// runMostlyIdleSession has a log of 500 KB, and a short turn every 15 s on average.
func runMostlyIdleSession(w *worker) {
	w.sleepUpTo(5 * time.Second)
	s := w.newSession()
	defer s.deleteSession()
	for input := generatePrompt(100000); s.runTurn(input, 2).outcome == "length" && w.ctx.Err() == nil; input = "next" {
		w.sleepUpTo(30 * time.Second)
	}
}

// TestLargeLogs uses the largest logs and inputs on the default link. Where the link
// is a tenth of that, the inputs are at most a tenth of a 100,000-token context.
func TestLargeLogs(t *testing.T) {
	requireLongRun(t)
	const flags = "--nodes 6 --racks 3 --instant-prompts "
	for _, s := range []scenario{
		{name: "long_contexts", flags: flags + "--block-size 16", clientCount: 48, workloads: []workload{newLongContextWorkload(1000000, 3*time.Second)}, isPeak: true, faults: rackFaults[:7], hasQueuedInputs: true},
		{name: "long_contexts_two_buddies", flags: flags + "--block-size 16 --buddies 2", clientCount: 24, workloads: []workload{newLongContextWorkload(1000000, 3*time.Second)}, isPeak: true, faults: nodeFaults, hasQueuedInputs: true},
		{name: "large_inputs", flags: flags + "--block-size 16", clientCount: 16, workloads: []workload{newLargeInputWorkload(300000), runLongStream, runShortTurns, runCancels}, faults: rackFaults[:7]},
		{name: "inputs_saturate_link", flags: flags + "--link-gbps 1", clientCount: 24, workloads: []workload{newLargeInputWorkload(3000), runLongStream}, faults: nodeFaults, isOverloaded: true},
		// The streams take over half of the budget.
		{name: "busy_link", flags: "--nodes 8 --racks 4 --block-size 1024 --link-gbps 0.03", clientCount: 160, workloads: []workload{runShortLogStream}, warmup: 10 * time.Second, faults: slices.Concat(rackFaults[5:6], nodeFaults[:2]), isOverloaded: true},
		{name: "idle_sessions", flags: flags + "--block-size 16", clientCount: 200, workloads: append(slices.Repeat([]workload{runMostlyIdleSession}, 9), runLongStream), warmup: 6 * time.Second, faults: nodeFaults[:3]},
	} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.runScenario(t)
		})
	}
}

// TestLogAboveBudget uses a link that is too small for the log: the tokens alone are
// five seconds of budget. The cluster must refuse the session or keep every promise.
func TestLogAboveBudget(t *testing.T) {
	runWithKillAndFreeze(t, "--queue-timeout 0 --block-size 16 --instant-prompts --link-gbps 0.05", func(c *cluster, signal syscall.Signal) {
		c.largeInputTimeout = time.Minute
		stopMonitor := c.startMonitor()
		defer func() { c.checkLinkBudget("metrics", stopMonitor()) }()
		defer c.checkRecord("no_capacity")
		s := c.newSession()
		u := s.newTurn(generatePrompt(800000), 1000)
		if !u.startIfAdmitted() {
			return
		}
		owners := c.findNodes(s.waitForFullStatus().Owner)
		c.sendSignal(signal, owners...)
		s.waitForProgress()
		c.undoSignal(signal, owners...)
		u.expectOutcome("length")
	})
}
