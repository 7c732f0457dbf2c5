package test

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
)

func requireNamespaces(t *testing.T) {
	if !*namespaceMode {
		t.Skip("needs -namespaces")
	}
}

// TestPacketDrops repeats the partitions with packets that the kernel drops.
func TestPacketDrops(t *testing.T) {
	requireNamespaces(t)
	suite := harness.NewSuite(t, harness.Config{Topology: harness.Namespaces, WorkerCount: 32})
	for _, partition := range append([]string{"owner:all", "buddy:all"}, partitions...) {
		suite.Run(partition, func(s *harness.Scenario) {
			runPartition(s, partition, selectByMode(leaseEventCount/2, leaseEventCount))
		})
	}
}

// TestInterfaceBudget measures all bytes on each node's interface, with the headers of
// 1,500-byte packets and TLS, at the default block size and link. With -exhaustive, each node has
// 150 streams, and their gaps are compared with those under steady load.
func TestInterfaceBudget(t *testing.T) {
	requireNamespaces(t)
	for _, shapeLinks := range selectByMode([]bool{false}, []bool{false, true}) {
		t.Run(fmt.Sprint("shaped=", shapeLinks), func(t *testing.T) {
			harness.NewSuite(t, harness.Config{
				Topology: harness.Namespaces, ShapeLinks: shapeLinks, NodeCount: selectByMode(4, 8), RackCount: 4, BlockSize: fake.DefaultBlockSize,
				// Memory is reserved for more tokens than the streams reach.
				MemoryBytes: 32 << 30, WorkerCount: -1, NodeArguments: []string{"--instant-prompts", "--max-streams=256"},
			}).Run("load_prompts_repair", runBudgetPhases)
		})
	}
}

func runBudgetPhases(s *harness.Scenario) {
	const maxGapIncrease = 15 * time.Millisecond
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // Collecting the history would delay the clients.
	s.Limits.ExtraResponseTime = time.Minute
	sessions, turns := s.StartStreams(selectByMode(8, 150)*len(s.Nodes), shortPrompt, harness.EndlessTurn)
	s.WaitForEvents(40, turns...)
	phases := []struct {
		name string
		run  func()
	}{
		{"steady load", func() { time.Sleep(selectByMode(2*time.Second, 8*time.Second)) }},
		{"long prompts", func() {
			longSessions, longTurns := s.StartStreams(selectByMode(3, 2*len(s.Nodes)), 50000, 2)
			s.WaitForProgress(longTurns...)
			// A turn can end before its last blocks are copied, and nothing rebuilds those of an idle session.
			for _, session := range longSessions {
				session.WaitForThreeCopies()
			}
			sessions = append(sessions, longSessions...)
		}},
		{"repair after a rack loss", func() {
			for _, session := range sessions {
				session.WaitForThreeCopies()
			}
		}},
	}

	var intervals [][2]time.Duration
	for index, phase := range phases {
		stopSampling := startInterfaceSampling(s)
		if index == len(phases)-1 {
			// The failover's own pause is not a delay by repair traffic.
			injectRackFault(s, kill)
			s.WaitForProgress(turns...)
		}
		start := s.Recorder.ReadClock()
		phase.run()
		intervals = append(intervals, [2]time.Duration{start, s.Recorder.ReadClock()})
		for direction, peak := range stopSampling() {
			s.T.Logf("%s: a node %s at most %.2f%% of the link in a second", phase.name, direction, 10*float64(peak)/float64(s.Config.GetLinkBudget()))
			if peak > s.Config.GetLinkBudget() {
				s.T.Errorf("%s: a node %s %d bytes in a second, limit %d", phase.name, direction, peak, s.Config.GetLinkBudget())
			}
		}
	}

	s.InspectHistory = func(recorded *history.History) {
		var percentiles []time.Duration
		for index, interval := range intervals {
			gaps := recorded.ListGaps(interval[0], interval[1])
			percentiles = append(percentiles, gaps[len(gaps)*999/1000])
			s.T.Logf("%s: %v, token gap p99 %v and p99.9 %v", phases[index].name, (interval[1] - interval[0]).Round(time.Millisecond), gaps[len(gaps)*99/100], percentiles[index])
			if *isExhaustive && percentiles[index] > percentiles[0]+maxGapIncrease {
				s.T.Errorf("%s: the p99.9 token gap exceeds that under steady load by more than %v", phases[index].name, maxGapIncrease)
			}
		}
	}
}

// counterSample is a byte counter that was read between two times.
type counterSample struct {
	earliest, latest time.Time
	value            int
}

// startInterfaceSampling reads the counters of the nodes' bridge ports. The result
// stops it, and returns for each direction the busiest second of any node.
func startInterfaceSampling(s *harness.Scenario) (stopSampling func() map[string]int) {
	type counterName struct{ port, direction string }
	// A bridge port receives what its node sends.
	columns := map[string]int{"sent": 1, "received": 9}
	samples := map[counterName][]counterSample{}
	ctx, cancel := context.WithCancel(s.T.Context())
	var sampler sync.WaitGroup
	var err error
	sampler.Go(func() {
		for ; ctx.Err() == nil && err == nil; time.Sleep(time.Millisecond) {
			var table []byte
			earliest := time.Now()
			table, err = os.ReadFile("/proc/thread-self/net/dev")
			latest := time.Now()
			for line := range strings.Lines(string(table)) {
				if fields := strings.Fields(line); strings.HasPrefix(fields[0], "node-") {
					for direction, column := range columns {
						name := counterName{fields[0], direction}
						value, _ := strconv.Atoi(fields[column]) // The kernel writes integers.
						samples[name] = append(samples[name], counterSample{earliest, latest, value})
					}
				}
			}
		}
	})
	return func() map[string]int {
		cancel()
		sampler.Wait()
		s.Require(err)
		peaks := map[string]int{}
		for name, series := range samples {
			first := 0
			for index, last := range series {
				for first < index && last.latest.Sub(series[first].earliest) > time.Second {
					first++
				}
				peaks[name.direction] = max(peaks[name.direction], last.value-series[first].value)
			}
		}
		return peaks
	}
}
