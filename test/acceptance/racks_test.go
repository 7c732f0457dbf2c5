package acceptance

import (
	"slices"
	"syscall"
	"testing"
	"time"
)

// TestRepeatedRackLosses loses each of three racks in turn, as soon as protection is full again.
// Recomputing one of the long contexts would take 10 s.
func TestRepeatedRackLosses(t *testing.T) {
	requireLongRun(t)
	c := startCheckedCluster(t, "--queue-timeout 0 --nodes 9 --racks 3 --gateways 2 --block-size 1024 --instant-prompts --cache-timeout 30s", "no_capacity", "session_deleted")
	turns := c.startConcurrentTurns(27, 100000, 20000)
	stopLoad := c.startLoad(24, slices.Concat(mixedWorkloads[:6], slices.Repeat([]workload{newAgentWorkload(true)}, 2)))
	defer stopLoad()
	for index := range 12 {
		c.waitForFullProtection()
		rack := c.findNodes(c.Nodes[index%3].Rack)
		signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}[index%2]
		c.sendSignal(signal, rack...)
		time.Sleep(time.Duration(1+index/2) * time.Second)
		c.undoSignal(signal, rack...)
	}
	stopLoad()
	c.deleteSessions(turns)
}

// TestRollingRestartWithFullMemory restarts each node and then each rack, while the agents' blocks exceed --memory.
func TestRollingRestartWithFullMemory(t *testing.T) {
	requireLongRun(t)
	c := startCheckedCluster(t, "--queue-timeout 0 --nodes 6 --racks 3 --gateways 2 --block-size 1024 --instant-prompts --memory 32MiB", "no_capacity")
	stopLoad := c.startLoad(24, []workload{newAgentWorkload(false), newAgentWorkload(false), newAgentWorkload(false), runLongStream})
	defer stopLoad()
	waitUntil(t, 2*time.Minute, "two copies of the prefilled blocks exceed the memory of all nodes", func() bool {
		time.Sleep(time.Second)
		return 2*sumSeries(c.scrapeNodes(), "tokens_prefilled_total", "")*1024/16 > 6*32<<20
	})
	for _, name := range []string{"node-0", "node-1", "node-2", "node-3", "node-4", "node-5", "rack-0", "rack-1", "rack-2"} {
		c.waitForFullProtection()
		c.sendSignal(syscall.SIGTERM, c.findNodes(name)...)
		c.restartMembers(c.findNodes(name)...)
	}
}
