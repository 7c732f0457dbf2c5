package test

import (
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

// partitions lists sets of cuts: "a>b" loses what a sends to b, and "a:b" both
// directions. "nodes" stands for every node and "all" for every member.
var partitions = []string{
	"owner>buddy", "buddy>owner", "owner:buddy",
	"owner>gateway", "gateway>owner", "owner:gateway", "buddy:gateway",
	"owner>all", "all>owner", "buddy>all", "all>buddy", "owner:nodes",
	"owner:etcd", "buddy:etcd", "gateway:etcd",
	"owner:buddy,owner:gateway", "owner:buddy,buddy:gateway", "owner:gateway,buddy:gateway",
	"owner:buddy,owner:etcd", "owner:buddy,buddy:etcd", "owner:buddy,etcd>owner", "owner:buddy,etcd>buddy",
	"owner:gateway,owner:etcd", "owner:all,gateway:etcd",
}

// listPaths returns both directions between two members.
func listPaths(first, second string) []proxy.Path {
	return []proxy.Path{{From: first, To: second}, {From: second, To: first}}
}

// runPartition applies an element of partitions for eventCount events.
func runPartition(s *harness.Scenario, partition string, eventCount uint64) {
	session, members := startStream(s, shortPrompt)
	names := map[string][]string{
		"owner": {members[0].Name}, "buddy": {members[1].Name}, "gateway": {session.Gateway.Name}, "etcd": {proxy.Etcd}, "all": {proxy.Any},
	}
	for _, node := range s.Nodes {
		names["nodes"] = append(names["nodes"], node.Name)
	}
	var paths []proxy.Path
	for cut := range strings.SplitSeq(partition, ",") {
		index, directionCount := strings.IndexAny(cut, ">:"), 1+strings.Count(cut, ":")
		for _, destination := range names[cut[index+1:]] {
			paths = append(paths, listPaths(names[cut[:index]][0], destination)[:directionCount]...)
		}
	}
	cutsDirectory := strings.Contains(partition, "etcd")
	if cutsDirectory {
		allowDirectoryOutage(s)
	}
	s.Cut(paths...)
	s.WaitForEvents(eventCount, session.Turn)
	if !cutsDirectory {
		s.WaitForProgress()
	}
}

// allowDirectoryOutage lets requests that need etcd, such as a create or a delete,
// wait and be refused. The limit on pauses within a stream stays.
func allowDirectoryOutage(s *harness.Scenario) {
	s.Limits.ExtraResponseTime = history.PromisedErrorDelay - history.PromisedPause
	s.Limits.RefusalCodes = []wire.Code{wire.CodeDirectoryUnavailable, wire.CodeSessionUnavailable}
}

// Numbers of events at the default token rate.
const (
	// blockEventCount includes the completion of a block.
	blockEventCount = 20
	// leaseEventCount outlasts a membership lease and a TCP connection's timeout.
	leaseEventCount = uint64(8 * time.Second / (25 * time.Millisecond))
)

func TestPartition(t *testing.T) {
	runSuites(t, harness.Config{}, func(suite *harness.Suite) {
		eventCount := selectByMode(blockEventCount, leaseEventCount)
		for index, partition := range partitions {
			if *isExhaustive || suite.GetBuddyCount() == 1 || index%2 == 0 {
				suite.Run(partition, func(s *harness.Scenario) { runPartition(s, partition, eventCount) })
			}
		}
		for name, getPath := range map[string]func(owner, buddy string) proxy.Path{
			"blocks_owner>buddy": func(owner, buddy string) proxy.Path { return proxy.Path{From: owner, To: buddy, BlocksOnly: true} },
			"blocks_owner>all":   func(owner, _ string) proxy.Path { return proxy.Path{From: owner, BlocksOnly: true} },
			"blocks_all>buddy":   func(_, buddy string) proxy.Path { return proxy.Path{To: buddy, BlocksOnly: true} },
		} {
			suite.Run(name, func(s *harness.Scenario) {
				session, members := startStream(s, shortPrompt)
				s.Cut(getPath(members[0].Name, members[1].Name))
				s.WaitForEvents(eventCount, session.Turn)
				s.WaitForProgress(session.Turn)
			})
		}
	})
}
