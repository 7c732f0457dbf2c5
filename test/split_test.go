package test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/proxy"
)

// TestSplitWithBridge divides the members at random into two sides. One node and one
// coordinator reach both, so every stream has to go on.
func TestSplitWithBridge(t *testing.T) {
	requireNamespaces(t)
	suite := harness.NewSuite(t, harness.Config{Topology: harness.Namespaces, NodeCount: 9, CoordinatorCount: 3, WorkerCount: -1})
	for seed := range selectByMode[uint64](3, 30) {
		suite.Run(fmt.Sprint("seed=", seed), func(s *harness.Scenario) {
			_, turns := s.StartStreams(60, shortPrompt, harness.EndlessTurn)
			s.WaitForProgress(turns...)
			s.WaitForRepair()
			allowDirectoryOutage(s)
			s.Cut(drawSplit(s, rand.New(rand.NewPCG(seed, 0)))...)
			s.WaitForEvents(leaseEventCount, turns...)
		})
	}
}

// drawSplit returns the paths between two sides.
func drawSplit(s *harness.Scenario, random *rand.Rand) (paths []proxy.Path) {
	var sides [2][]string
	assignSides := func(members []*cluster.Member, bridgeCount int) {
		for position, index := range random.Perm(len(members))[bridgeCount:] {
			sides[position%2] = append(sides[position%2], members[index].Name)
		}
	}
	assignSides(s.Nodes, 1)
	assignSides(s.Coordinators, 1)
	assignSides(s.Gateways, 0)
	s.T.Logf("the sides are %v, and etcd's leader is %s", sides, s.FindEtcdLeader().Name)
	for _, first := range sides[0] {
		for _, second := range sides[1] {
			paths = append(paths, listPaths(first, second)...)
		}
	}
	return paths
}

// TestConsecutiveEtcdCuts cuts etcd's leader from one follower and then from the other.
// Its writer to the first must not stay blocked on the connection from before the cut.
func TestConsecutiveEtcdCuts(t *testing.T) {
	requireNamespaces(t)
	config := harness.Config{Topology: harness.Namespaces, CoordinatorCount: 3, WorkerCount: -1}
	harness.NewSuite(t, config).Run("crash", func(s *harness.Scenario) {
		allowDirectoryOutage(s)
		session, _ := startStream(s, shortPrompt)
		leader := s.FindEtcdLeader()
		followers := slices.DeleteFunc(slices.Clone(s.Coordinators), func(member *cluster.Member) bool { return member == leader })
		s.Cut(listPaths(leader.Name, followers[0].Name)...)
		// This create is retransmitted after 13 s, and next after 26 s.
		startStream(s, shortPrompt)
		time.Sleep(14 * time.Second)
		// These fill the send buffer.
		_, turns := s.StartStreams(400, shortPrompt, 1)
		s.WaitForProgress(turns...)
		s.Heal()
		time.Sleep(1500 * time.Millisecond)
		s.Cut(listPaths(leader.Name, followers[1].Name)...)
		s.Kill(session.WaitForProtection()[0])
		s.WaitForProgress(session.Turn)
	})
}
