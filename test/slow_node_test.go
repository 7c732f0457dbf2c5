package test

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/test/harness"
)

// TestSlowNode requires a node with a lossy or slow link to hand its sessions over and
// to get no new ones.
func TestSlowNode(t *testing.T) {
	requireNamespaces(t)
	for _, direction := range []harness.Direction{harness.Input, harness.Output} {
		runOnNewCluster(t, "loss_"+string(direction), func(s *harness.Scenario) {
			s.DropPackets(s.Nodes[0], direction, 10)
			expectFirstNodeAvoided(s)
		})
		runOnNewCluster(t, "rate_"+string(direction), func(s *harness.Scenario) {
			s.LimitRate(s.Nodes[0], direction, 20)
			expectFirstNodeAvoided(s)
		})
	}
	runOnNewCluster(t, "loss_everywhere", func(s *harness.Scenario) {
		for _, node := range s.Nodes {
			s.DropPackets(node, harness.Output, 4)
		}
		for range 6 {
			_, turns := s.StartStreams(4, shortPrompt, harness.EndlessTurn)
			s.WaitForEvents(40, turns...)
		}
	})
}

// runOnNewCluster calls injectFaults while each node replicates about 26 Mbit/s to its
// buddies. A node stays degraded after a fault, so scenarios cannot share a cluster.
func runOnNewCluster(t *testing.T, name string, injectFaults func(*harness.Scenario)) {
	t.Run(name, func(t *testing.T) {
		config := harness.Config{Topology: harness.Namespaces, BlockSize: 64 << 10, MemoryBytes: 16 << 30, WorkerCount: -1}
		harness.NewSuite(t, config).Run("streams", func(s *harness.Scenario) {
			_, turns := s.StartStreams(20*len(s.Nodes), shortPrompt, harness.EndlessTurn)
			s.WaitForProgress(turns...)
			injectFaults(s)
		})
	})
}

func expectFirstNodeAvoided(s *harness.Scenario) {
	node := s.Nodes[0]
	start := time.Now()
	s.WaitForZero("tandem_node_sessions_owned", node)
	s.WaitForZero("tandem_node_sessions_backed", node)
	s.T.Logf("%s had no session after %v", node.Name, time.Since(start).Round(time.Millisecond))
	sessions, turns := s.StartStreams(16, 1000, harness.EndlessTurn)
	s.WaitForProgress(turns...)
	for _, session := range sessions {
		if slices.Contains(session.WaitForProtection(), node) {
			s.T.Errorf("%s is a member of the new %s", node.Name, session.ID)
		}
	}
}
