package acceptance

import (
	"syscall"
	"testing"
	"time"
)

// TestStarvedNodesLoseNoSession freezes four of nine nodes, and lets four others run for 5 ms
// in each second.
func TestStarvedNodesLoseNoSession(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 9 --racks 9 --block-size 16 --instant-prompts")
	sessions := c.createIdleSessions(3000, 32)
	c.sendSignal(syscall.SIGSTOP, c.Nodes[:4]...)
	for range 12 {
		c.sendSignal(syscall.SIGSTOP, c.Nodes[4:8]...)
		time.Sleep(995 * time.Millisecond)
		c.sendSignal(syscall.SIGCONT, c.Nodes[4:8]...)
		time.Sleep(5 * time.Millisecond)
	}
	c.sendSignal(syscall.SIGCONT, c.Nodes[:4]...)
	runNextTurns(sessions, 1)
	deleteConcurrently(sessions)
	c.waitForEmptyNodes()
}

func TestIdleSessionsSurviveSimultaneousCrashes(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 6 --racks 6 --block-size 16 --instant-prompts")
	sessions := c.createIdleSessions(6000, 32)
	waitForThreeCopies := func() {
		c.waitForZeroMetrics(time.Minute, "sessions_repairing", "sessions_standby_incomplete")
	}
	waitForThreeCopies()
	c.sendSignal(syscall.SIGSTOP, c.Nodes[:2]...) // so that neither reacts to the other's crash
	c.sendSignal(syscall.SIGKILL, c.Nodes[:2]...)
	waitUntil(t, time.Minute, "the survivors own all sessions", func() bool {
		return sumSeries(c.scrapeNodes(), "sessions_owned", "") == float64(len(sessions))
	})
	waitForThreeCopies()
	runNextTurns(sessions, 1)
	deleteConcurrently(sessions)
	c.waitForEmptyNodes()
}
