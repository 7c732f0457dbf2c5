package acceptance

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// startAdmittedStreams sends requestCount creates at once, and reads the sessions
// that were admitted.
func (c *cluster) startAdmittedStreams(requestCount int) []*turn {
	turns := make([]*turn, requestCount)
	var group sync.WaitGroup
	for index := range turns {
		group.Go(func() {
			u := c.newSession().newTurn("", 400)
			if u.startIfAdmitted() {
				turns[index] = u
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(turns, func(u *turn) bool { return u == nil })
}

// newSimultaneousBlocksTest fills the cluster with streams that complete their
// blocks in the same steps. A node's fault follows the second such step.
func newSimultaneousBlocksTest(flags string, signal syscall.Signal) func(*testing.T) {
	return func(t *testing.T) {
		c := startCheckedCluster(t, "--queue-timeout 0 --nodes 4 --memory 2GiB "+flags, "no_capacity")
		turns := c.startAdmittedStreams(100)
		t.Logf("%d sessions were admitted", len(turns))
		if len(turns) == 0 {
			// Promise 5 permits the refusal, and docs/capacity.md names this limit.
			expectEqual(t, "presence of a block above 28% of the budget", c.getNumericFlag("--block-size", 0) > 0.28*c.getLinkBudget(), true)
			return
		}
		blockInterval := time.Duration(16 / c.getNumericFlag("--token-rate", 40) * float64(time.Second))
		time.Sleep(2*blockInterval + 100*time.Millisecond)
		owners := c.findNodes(turns[0].session.getStatus().Owner)
		if len(owners) == 0 {
			t.FailNow() // getStatus has reported the error.
		}
		c.sendSignal(signal, owners...)
		time.Sleep(blockInterval + pauseLimit)
		c.undoSignal(signal, owners...)
		time.Sleep(blockInterval)
		c.deleteSessions(turns)
	}
}

// TestSimultaneousBlocks uses token rates at which one block from each of a node's
// streams can be more than a second's budget.
func TestSimultaneousBlocks(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"8_tokens_a_second":  newSimultaneousBlocksTest("--token-rate 8 --block-size 262144 --link-gbps 0.2", syscall.SIGKILL),
		"4_tokens_a_second":  newSimultaneousBlocksTest("--token-rate 4 --block-size 1048576 --link-gbps 0.5", syscall.SIGSTOP),
		"2_tokens_a_second":  newSimultaneousBlocksTest("--token-rate 2 --block-size 262144 --link-gbps 0.1", syscall.SIGKILL),
		"two_buddies":        newSimultaneousBlocksTest("--token-rate 4 --block-size 262144 --link-gbps 0.2 --buddies 2", syscall.SIGKILL),
		"largest_block":      newSimultaneousBlocksTest("--token-rate 2 --block-size 1048576 --link-gbps 0.3", syscall.SIGKILL),
		"16_tokens_a_second": newSimultaneousBlocksTest("--token-rate 16 --block-size 262144 --link-gbps 0.4", syscall.SIGSTOP),
		"block_above_budget": newSimultaneousBlocksTest("--token-rate 2 --block-size 1048576 --link-gbps 0.07", syscall.SIGKILL),
	})
}
