package harness

import (
	"os"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
	"github.com/caldera-inference/tandem/test/history"
)

const (
	// minStallDuration is half of the shortest silence after which a node is suspected.
	minStallDuration = 60 * time.Millisecond
	// maxFailoverDelay bounds the time from a suspicion to the end of its failovers.
	maxFailoverDelay = 1500 * time.Millisecond
	// proxyProcess names the test process, which forwards every message of the topology Proxied.
	proxyProcess = "proxy"
)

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

// startRunQueueMonitor omits the nodes that restart later, which have had a fault.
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

// logRunQueueWaits explains each failover from a node without a fault. A wait is no excuse, because the
// cluster's own work can have caused it. See journal/run-queue-waits.md.
func (s *Scenario) logRunQueueWaits(recorded *history.History) {
	for _, suspicion := range s.listLogLines("peer suspected") {
		if !slices.ContainsFunc(recorded.Failovers, func(failover history.Failover) bool {
			delay := failover.Time.Sub(suspicion.Time)
			return failover.Peer == suspicion.Peer && delay >= 0 && delay <= maxFailoverDelay && !recorded.InvolvesFault(failover)
		}) {
			continue
		}
		silence, _ := time.ParseDuration(suspicion.Duration) // The log omits a duration of 0.
		s.T.Logf("%s suspected the healthy %s after a silence of %v, in which that waited %v for a CPU, and the proxy %v", suspicion.Member, suspicion.Peer, silence,
			s.runQueues.measureWait(suspicion.Peer, suspicion.Time, silence), s.runQueues.measureWait(proxyProcess, suspicion.Time, silence))
	}
}
