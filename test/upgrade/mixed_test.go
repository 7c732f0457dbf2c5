package upgrade_test

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// spreadCount is a number of sessions that covers most pairs of nodes.
const spreadCount = 48

// freezeDuration outlasts the suspicion of a node and the leases, so the node resumes as a former owner.
const freezeDuration = 1500 * time.Millisecond

// restartTogether signals all nodes before any of them restarts, each with its own executable.
func (r *rollout) restartTogether(signal syscall.Signal, nodes ...*cluster.Member) {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	r.waitForProtection()
	for _, node := range nodes {
		r.logStep(node, signal, node.Command[0])
		checkError(r.t, r.Signal(node, signal))
	}
	for _, node := range nodes {
		checkError(r.t, r.WaitForExit(ctx, node))
	}
	for _, node := range nodes {
		checkError(r.t, r.Restart(ctx, node))
	}
	checkError(r.t, r.WaitUntilReady(ctx, nodes...))
}

func (r *rollout) freezeNode(node *cluster.Member) {
	r.waitForProtection()
	r.logStep(node, syscall.SIGSTOP, node.Command[0])
	checkError(r.t, r.Signal(node, syscall.SIGSTOP))
	time.Sleep(freezeDuration)
	checkError(r.t, r.Signal(node, syscall.SIGCONT))
}

// startMixedCluster upgrades one gateway and three nodes, one on each rack.
func startMixedCluster(t *testing.T) (r *rollout, upgraded, released []*cluster.Member) {
	r = startRelease(t)
	upgraded, released = r.Nodes[:3], r.Nodes[3:]
	for _, member := range slices.Concat(r.Gateways[:1], upgraded) {
		r.restartMember(member, syscall.SIGTERM, r.currentPath)
	}
	return r, upgraded, released
}

// startEndlessTurns spreads turns that run until the test ends over all nodes, and returns their sessions' IDs.
func (r *rollout) startEndlessTurns() (ids []string) {
	var group sync.WaitGroup
	r.t.Cleanup(group.Wait)
	for range spreadCount {
		session := &sessionClient{client: r.client, maxTokens: 6000, name: rand.Text()}
		ids = append(ids, session.name)
		group.Go(func() {
			if err := session.runTurn(r.t.Context()); r.t.Context().Err() == nil {
				r.t.Errorf("%s: an endless turn has ended: %v", time.Now().Format(time.StampMilli), err)
			}
		})
	}
	return ids
}

// spreadIdleSessions adds a group of idle clients on all nodes.
func (r *rollout) spreadIdleSessions() {
	var added []turnRunner
	for range spreadCount {
		added = append(added, &sessionClient{client: r.client, maxTokens: 2, name: rand.Text()})
	}
	r.runTurns(added)
	r.idleClients = append(r.idleClients, added)
}

// findOwnerAndBuddy returns those of the first of the sessions ids that has both among nodes.
func (r *rollout) findOwnerAndBuddy(ids []string, nodes []*cluster.Member) []*cluster.Member {
	r.waitForProtection()
	for _, id := range ids {
		status, err := r.client.GetStatus(r.t.Context(), id)
		checkError(r.t, err)
		pair := slices.DeleteFunc(slices.Clone(nodes), func(node *cluster.Member) bool { return node.Name != status.Owner && node.Name != status.Buddies[0] })
		if len(pair) == 2 {
			return pair
		}
	}
	r.t.Fatalf("none of %d sessions has its owner and buddy on these nodes", len(ids))
	return nil
}

func TestMixedClusterSurvivesFaults(t *testing.T) {
	r, upgraded, released := startMixedCluster(t)
	r.startLoad()
	ids := r.startEndlessTurns()
	r.spreadIdleSessions()
	for _, nodes := range [][]*cluster.Member{released, upgraded} {
		r.freezeNode(nodes[0])
		r.restartTogether(syscall.SIGKILL, nodes[1])
	}
	r.restartTogether(syscall.SIGKILL, upgraded[2], released[2]) // one rack
	r.restartTogether(syscall.SIGKILL, upgraded[:2]...)
	r.restartTogether(syscall.SIGKILL, released[0], upgraded[1])
	r.restartTogether(syscall.SIGTERM, released...)
	r.restartTogether(syscall.SIGKILL, r.findOwnerAndBuddy(ids, upgraded)...)
	r.continueIdleClients()
	r.restartTogether(syscall.SIGTERM, upgraded...) // Nodes of the release take those sessions over.
	r.freezeNode(released[1])
	r.restartTogether(syscall.SIGKILL, released[0])
	r.continueIdleClients()
}

// Both releases promise this, whichever of them the standby runs.
func TestIdleSessionsSurviveTwoCrashesInMixedCluster(t *testing.T) {
	r, upgraded, released := startMixedCluster(t)
	for _, pair := range [][]*cluster.Member{upgraded[:2], {released[0], upgraded[1]}, released[:2]} {
		r.spreadIdleSessions()
		r.waitForProtection()
		r.restartTogether(syscall.SIGKILL, pair...)
		r.continueIdleClients()
	}
}
