package harness

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
	"github.com/caldera-inference/tandem/test/history"
)

const (
	// minStallDuration is half of the shortest silence after which a node is suspected.
	minStallDuration = 60 * time.Millisecond
	// maxFailoverDelay bounds the time from a suspicion to the end of its failovers.
	maxFailoverDelay = 1500 * time.Millisecond
	// maxStarvedScenarios limits the scenarios of one test process that need excuseStarvedNodes. More
	// would hide a product that takes the CPU from its own nodes.
	maxStarvedScenarios = 2
	// proxyProcess names the test process, which forwards every message of the topology Proxied.
	proxyProcess = "proxy"
)

var starvedScenarioCount atomic.Int64

// followsStall reports whether a stall can have caused a failover that ended at failoverTime.
func followsStall(failoverTime time.Time) bool {
	return findLongestStall(failoverTime.Add(-maxFailoverDelay), failoverTime) >= minStallDuration
}

// findLongestStall returns the duration of the longest stall that overlaps start to end, or 0.
func findLongestStall(start, end time.Time) (longest time.Duration) {
	for _, stall := range hoststall.List(start, end) {
		longest = max(longest, stall.End.Sub(stall.Start))
	}
	return longest
}

// startRunQueueMonitor omits the nodes that restart later, whose failovers need no excuse.
func (s *Scenario) startRunQueueMonitor() {
	processIDs := map[string]int{}
	for _, node := range s.Nodes {
		processIDs[node.Name] = node.PID
	}
	if s.Config.Topology == Proxied {
		processIDs[proxyProcess] = os.Getpid()
	}
	s.clients.Go(func() { s.runQueues.recordWaits(s.ctx, processIDs) })
}

// excuseStarvedNodes sets FollowsStall for each failover from a node without a fault that was silent
// because it, or the proxy of its messages, was waiting for a CPU. See journal/run-queue-waits.md.
func (s *Scenario) excuseStarvedNodes(recorded *history.History) {
	isStarved := false
	for _, suspicion := range s.listLogLines("peer suspected") {
		var failovers []*history.Failover
		for index, failover := range recorded.Failovers {
			delay := failover.Time.Sub(suspicion.Time)
			if failover.Peer == suspicion.Peer && delay >= 0 && delay <= maxFailoverDelay && !failover.FollowsStall && !recorded.InvolvesFault(failover) {
				failovers = append(failovers, &recorded.Failovers[index])
			}
		}
		if len(failovers) == 0 {
			continue
		}
		silence, _ := time.ParseDuration(suspicion.Duration) // The log omits 0, which excuses nothing.
		peerWait := s.runQueues.measureWait(suspicion.Peer, suspicion.Time, silence)
		proxyWait := s.runQueues.measureWait(proxyProcess, suspicion.Time, silence)
		s.T.Logf("%s suspected the healthy %s after a silence of %v, in which that waited %v for a CPU, and the proxy %v",
			suspicion.Member, suspicion.Peer, silence, peerWait, proxyWait)
		if max(peerWait, proxyWait) >= max(minStallDuration, silence/2) {
			isStarved = true
			for _, failover := range failovers {
				failover.FollowsStall = true
			}
		}
	}
	if isStarved && starvedScenarioCount.Add(1) > maxStarvedScenarios {
		s.T.Errorf("a wait for a CPU has caused a failover in %d scenarios, limit %d", starvedScenarioCount.Load(), maxStarvedScenarios)
	}
}
