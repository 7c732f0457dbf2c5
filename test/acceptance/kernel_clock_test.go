package acceptance

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// These tests assert no limit on pauses, so ".ci/run shipped" can run them on the kernel's clock, with the binary of the Dockerfile.

// runCompleteTurns accepts pauses and retryable errors, but no lost session.
func runCompleteTurns(w *worker) {
	s := w.newSession()
	defer s.deleteSession()
	for index := 0; index < 10 && w.ctx.Err() == nil; index++ {
		if u := s.startTurn(w.generateInput(300), 1+w.random.IntN(60)); !u.expectOutcome("length") {
			return
		}
	}
}

// stallMembers stops members at random for 150 to 800 ms, and at times all at once, as a hypervisor does.
func (c *cluster) stallMembers(roundCount int) {
	random := rand.New(rand.NewPCG(*randomSeed, 0))
	for round := range roundCount {
		var group sync.WaitGroup
		for _, m := range c.listMembers() {
			delay, duration := time.Duration(random.IntN(800))*time.Millisecond, time.Duration(150+random.IntN(650))*time.Millisecond
			if round%3 == 0 {
				delay = 0
			}
			group.Go(func() {
				time.Sleep(delay)
				c.sendSignal(syscall.SIGSTOP, m)
				time.Sleep(duration)
				c.sendSignal(syscall.SIGCONT, m)
			})
		}
		group.Wait()
		time.Sleep(500 * time.Millisecond)
	}
}

func TestSafetyThroughFaultsAndStalls(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	requireLongRun(t)
	c := startCluster(t, "--nodes 5 --gateways 2 --block-size 1024")
	c.queueTimeout = defaultQueueTimeout
	n := startNetwork(c)
	stopLoad := c.startLoad(24, []workload{runCompleteTurns})
	defer stopLoad()
	c.injectFaults(nodeFaults[:2])

	c.waitForFullProtection()
	waitUntil(t, time.Minute, "all dialers are identified", func() bool { return n.unidentifiedCount.Load() == 0 })
	n.partition.Store(new(newPartition(c.Nodes[:1], c.listMembers())))
	time.Sleep(6500 * time.Millisecond)
	n.partition.Store(nil)

	c.waitForFullProtection()
	c.stallMembers(9)
	stopLoad()
	c.checkUsage()
	c.waitForEmptyNodes()
}

func TestSafetyThroughLossOfAllMembers(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 3 --block-size 1024")
	c.queueTimeout = defaultQueueTimeout
	ended, running := c.startConcurrentTurns(12, 1000, 20), c.startConcurrentTurns(12, 1000, 4000)
	for _, u := range ended {
		u.expectOutcome("length")
	}
	members := slices.Concat(c.Coordinators, c.Nodes, c.Gateways)
	c.sendSignal(syscall.SIGKILL, members...)
	c.restartMembers(members...)
	for _, u := range running {
		u.expectOutcome("session_lost")
	}
	for _, u := range ended {
		u.expectSameBytes(c.retryRequest(u.session.buildRequest("GET", "/events")))
		u.session.runTurn("next", 20)
	}
}
