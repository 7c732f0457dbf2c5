package test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

var faultSeed = flag.Uint64("seed", 1, "seed of the faults in TestRandomFaults")

// randomFault is a single fault of a member of the given kind.
type randomFault struct {
	nodeFault
	memberKind string
}

var randomFaults = []randomFault{
	{kill, "node"}, {kill, "node"}, {pause, "node"}, {pause, "node"}, {cutoff, "node"}, {cutoff, "node"}, {drain, "node"},
	{nodeFault{"cut_outbound", func(s *harness.Scenario, node *cluster.Member) { s.Cut(proxy.Path{From: node.Name}) }}, "node"},
	{nodeFault{"cut_inbound", func(s *harness.Scenario, node *cluster.Member) { s.Cut(proxy.Path{To: node.Name}) }}, "node"},
	{nodeFault{"stuck_engine", func(s *harness.Scenario, node *cluster.Member) { s.BreakEngine(node, harness.StuckSteps) }}, "node"},
	{kill, "gateway"}, {kill, "coordinator"}, {pause, "coordinator"},
}

// TestRandomFaults injects consecutive single faults of random duration, and then
// checks that the members have released everything.
func TestRandomFaults(t *testing.T) {
	config := harness.Config{NodeCount: 6, CoordinatorCount: 3, FaultyEngine: true, WorkerCount: -1}
	runSuites(t, config, func(suite *harness.Suite) {
		faultCount := selectByMode(10, 200)
		suite.Run(fmt.Sprint(faultCount, "_faults"), func(s *harness.Scenario) {
			initialMetrics := map[*cluster.Member]map[string]float64{}
			for _, member := range slices.Concat(s.Nodes, s.Gateways) {
				initialMetrics[member] = fetchMetricsAfterGC(s, member)
			}
			s.StartWorkers(selectByMode(12, 48))
			random := rand.New(rand.NewPCG(*faultSeed, uint64(s.Config.BuddyCount)))
			// These two are never restarted, so they would accumulate any leak.
			survivors := []*cluster.Member{s.Nodes[0], s.Gateways[0]}
			var names []string
			var startTimes []time.Duration
			for len(names) < faultCount {
				fault := randomFaults[random.IntN(len(randomFaults))]
				members := map[string][]*cluster.Member{"node": s.Nodes, "gateway": s.Gateways, "coordinator": s.Coordinators}[fault.memberKind]
				member := members[random.IntN(len(members))]
				if slices.Contains(survivors, member) && (fault.name == kill.name || fault.name == drain.name) {
					continue
				}
				names, startTimes = append(names, fault.name+" "+fault.memberKind), append(startTimes, s.Recorder.ReadClock())
				fault.inject(s, member)
				time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
				if random.IntN(3) > 0 {
					s.WaitForProgress()
				}
				s.Recover()
				s.WaitForRepair()
			}
			startTimes = append(startTimes, s.Recorder.ReadClock())
			s.EndSessions()
			expectIdleResources(s, initialMetrics)
			s.InspectHistory = func(recorded *history.History) { logPauses(s.T, recorded, names, startTimes) }
		})
	})
}

func logPauses(t *testing.T, recorded *history.History, names []string, startTimes []time.Duration) {
	pauses := map[string][]time.Duration{}
	for index, name := range names {
		pauses[name] = append(pauses[name], slices.Max(recorded.ListGaps(startTimes[index], startTimes[index+1])).Round(time.Millisecond))
	}
	for name, list := range pauses {
		slices.Sort(list)
		t.Logf("%s: %d faults, median pause %v, longest %v", name, len(list), list[len(list)/2], list[len(list)-1])
	}
}

// idleTolerances maps metrics to how far they may exceed their values in the new
// cluster. The tolerances cover connections that are opened on first use, and caches.
var idleTolerances = map[string]float64{
	"go_goroutines":                  16,
	"process_open_fds":               6,
	"go_memstats_heap_alloc_bytes":   2 << 20,
	"tandem_node_sessions_transient": 0,
	"tandem_node_reserved_bytes":     0,
	"tandem_node_log_bytes":          0,
	"tandem_node_allocated_bytes":    0,
	"tandem_gateway_streams":         0,
}

func fetchMetricsAfterGC(s *harness.Scenario, member *cluster.Member) map[string]float64 {
	s.FetchAdminPath(member, "/debug/pprof/heap?gc=1")
	return s.FetchMetrics(member)
}

func expectIdleResources(s *harness.Scenario, initialMetrics map[*cluster.Member]map[string]float64) {
	for member, initial := range initialMetrics {
		var metrics map[string]float64
		s.WaitUntil(func(context.Context) error {
			metrics = fetchMetricsAfterGC(s, member)
			for name, tolerance := range idleTolerances {
				if metrics[name] > initial[name]+tolerance {
					return fmt.Errorf("%s is %v on the idle %s, and was %v before the load", name, metrics[name], member.Name, initial[name])
				}
			}
			return nil
		})
		for name, tolerance := range idleTolerances {
			if tolerance > 0 {
				s.T.Logf("%s: %s is %.0f, and was %.0f before the load", member.Name, name, metrics[name], initial[name])
			}
		}
	}
}
