package acceptance

import (
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// deleteConcurrently deletes the sessions in 64 concurrent sequences.
func deleteConcurrently(sessions []*session) {
	var group sync.WaitGroup
	for chunk := range slices.Chunk(sessions, 1+len(sessions)/64) {
		group.Go(func() {
			for _, s := range chunk {
				s.deleteSession()
			}
		})
	}
	group.Wait()
}

// TestStorms injects each fault while sessions are created and deleted as fast as possible.
// The next round reuses the deleted IDs with other prompts, so a revived session is a conflict.
func TestStorms(t *testing.T) {
	requireLongRun(t)
	c := startCheckedCluster(t, "--queue-timeout 0 --nodes 6 --racks 3 --gateways 2 --coordinators 3 --block-size 16 --instant-prompts", "no_capacity", "directory_unavailable")
	const sessionCount = 1500
	live := c.createIdleSessions(sessionCount, 20)
	var deleted []*session
	stopLoad := c.startLoad(12, []workload{runLongStream})
	defer stopLoad()
	random := rand.New(rand.NewPCG(*randomSeed, 0))
	for _, f := range []fault{
		{selectMembers: selectNode, signal: syscall.SIGKILL},
		{selectMembers: selectEtcdLeader, signal: syscall.SIGKILL},
		{selectMembers: selectRackAndEtcdLeader, signal: syscall.SIGKILL},
		{selectMembers: selectRackAndEtcdLeader, signal: syscall.SIGSTOP},
	} {
		c.waitForFullProtection()
		members := f.selectMembers(c, random)
		created := make([]*session, sessionCount)
		for index := range created {
			created[index] = c.newSession()
		}
		for index, s := range deleted {
			created[index].id = s.id
		}
		var group sync.WaitGroup
		group.Go(func() { deleteConcurrently(live) })
		for chunk := range slices.Chunk(created, sessionCount/4) {
			group.Go(func() { runNextTurns(chunk, 20) })
		}
		time.Sleep(200 * time.Millisecond)
		c.sendSignal(f.signal, members...)
		group.Wait()
		c.undoSignal(f.signal, members...)
		live, deleted = created, live
	}
	runNextTurns(live, 1)
	deleteConcurrently(live)
	stopLoad()
	c.waitForEmptyNodes()
}

// TestTwoCrashesAmongIdleSessions kills a second node as soon as the metrics report full
// protection after the first. No request touches an idle session in between.
func TestTwoCrashesAmongIdleSessions(t *testing.T) {
	requireLongRun(t)
	sessionCount := 6000
	if *isFullSize {
		sessionCount = 60000
	}
	c := startCheckedCluster(t, "--nodes 5 --racks 5 --gateways 2 --block-size 16 --instant-prompts")
	sessions := make([]*session, sessionCount)
	for index := range sessions {
		sessions[index] = c.newSession()
	}
	runAllTurns := func(inputTokens int) {
		var group sync.WaitGroup
		for chunk := range slices.Chunk(sessions, sessionCount/4) {
			group.Go(func() { runNextTurns(chunk, inputTokens) })
		}
		group.Wait()
	}
	runAllTurns(200)
	stopLoad := c.startLoad(20, []workload{runLongStream, runShortTurns})
	defer stopLoad()
	for _, node := range c.Nodes[:2] {
		c.waitForFullProtection()
		c.sendSignal(syscall.SIGKILL, node)
	}
	c.waitForFullProtection()
	runAllTurns(1)
	deleteConcurrently(sessions)
	stopLoad()
	c.waitForEmptyNodes()
}
