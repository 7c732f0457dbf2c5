// Package test is the fault suite: scenarios on real processes under load, whose
// histories are checked against the promises.
//
// Each scenario starts clients, injects faults, ends them and deletes its sessions. It passes
// if every session regains full protection, nothing is left in etcd or on a node, and its
// history satisfies docs/guarantees.md. A failover between two healthy nodes fails it, unless
// the test process had just waited 60 ms for a CPU. That excuse counts once in each scenario.
//
// Without -tags long, it only kills a node at each stage of a session. With it, it needs 2 idle
// cores. These flags also need -timeout 1h:
//
//	-exhaustive    every combination of faults, and full sizes; needs 8 idle cores and 30 GiB
//	-namespaces    packet loss and slow links; needs Linux, root, ip, tc, nft and unshare
//	-race-members  members with the race detector; needs 8 idle cores
//	-store         every scenario of runSuites with a directory as its store
//	-layout hybrid every scenario with a window and recurrent state, instead of those of TestHybrid
//
// "-run RandomFaults -seed 7" selects another sequence of random faults.
package test

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"testing"

	"github.com/caldera-inference/tandem/engine/fake"
	_ "github.com/caldera-inference/tandem/internal/operations/cli" // A change of the binary's code invalidates cached results.
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/test/harness"
)

var (
	isExhaustive  = flag.Bool("exhaustive", false, "run every combination of faults, the long durations and the full sizes")
	namespaceMode = flag.Bool("namespaces", false, "run the tests in network namespaces; requires Linux, root, ip, tc, nft and unshare")
	defaultLayout = flag.String("layout", string(fake.LayoutFull), "the fake engine's layout in the scenarios that select none")
	hasStore      = flag.Bool("store", false, "give every cluster a directory as its store")
	raceMembers   = flag.Bool("race-members", false, "build the members with the race detector")
)

// defaultSuiteName names the only suite that runs without -tags long.
const defaultSuiteName = "TestNodeLoss/kill/buddies=1"

func TestMain(m *testing.M) {
	// A scenario mostly waits for timeouts, so a core can run two.
	if err := flag.Set("test.parallel", fmt.Sprint(min(2*runtime.GOMAXPROCS(0), 16))); err != nil {
		log.Fatal(err)
	}
	flag.Parse()
	if testing.Short() {
		return
	}
	if *namespaceMode {
		if err := harness.IsolateProcess(); err != nil {
			log.Fatal(err)
		}
	}
	binaryDirectory, err := os.MkdirTemp("", "tandem-binaries-")
	if err == nil {
		err = harness.BuildBinaries(binaryDirectory, *raceMembers)
	}
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// skipWithStore skips a scenario that expects what a store prevents.
func skipWithStore(t *testing.T, expectation string) {
	if *hasStore {
		t.Skip("expects ", expectation)
	}
}

// selectByMode returns exhaustive with the flag -exhaustive, and otherwise sampled.
func selectByMode[T any](sampled, exhaustive T) T {
	if *isExhaustive {
		return exhaustive
	}
	return sampled
}

// runSuites calls addScenarios for a cluster with one buddy and one with two.
func runSuites(t *testing.T, config harness.Config, addScenarios func(*harness.Suite)) {
	runForBuddyCounts(t, []int{1, 2}, config, addScenarios)
}

// runSuite is like runSuites, but uses two buddies only with -exhaustive.
func runSuite(t *testing.T, config harness.Config, addScenarios func(*harness.Suite)) {
	runForBuddyCounts(t, selectByMode([]int{1}, []int{1, 2}), config, addScenarios)
}

func runForBuddyCounts(t *testing.T, buddyCounts []int, config harness.Config, addScenarios func(*harness.Suite)) {
	t.Parallel()
	for _, buddyCount := range buddyCounts {
		t.Run(fmt.Sprint("buddies=", buddyCount), func(t *testing.T) {
			if t.Name() != defaultSuiteName {
				longtest.SkipUnlessEnabled(t)
			}
			t.Parallel()
			config := config
			config.BuddyCount, config.Layout = buddyCount, cmp.Or(config.Layout, fake.Layout(*defaultLayout))
			config.HasStore = *hasStore
			addScenarios(harness.NewSuite(t, config))
		})
	}
}

// nodeFault is a way in which a node is lost.
type nodeFault struct {
	name   string
	inject func(*harness.Scenario, *cluster.Member)
}

var (
	kill       = nodeFault{"kill", (*harness.Scenario).Kill}
	pause      = nodeFault{"pause", (*harness.Scenario).Pause}
	cutoff     = nodeFault{"cutoff", (*harness.Scenario).CutOff}
	drain      = nodeFault{"drain", (*harness.Scenario).Drain}
	nodeFaults = []nodeFault{kill, pause, cutoff}

	// roles is indexed like the result of Session.WaitForProtection.
	roles = []string{"owner", "buddy"}
)

// startStream returns a generating session of the model that reveals forks, and
// its owner followed by its buddies.
func startStream(s *harness.Scenario, promptTokens int) (*harness.Session, []*cluster.Member) {
	s.T.Helper()
	session := s.NewSession(harness.Models[0])
	s.WaitForEvents(1, session.StartTurn(promptTokens, harness.EndlessTurn))
	return session, session.WaitForProtection()
}

// shortPrompt is a number of tokens that fills two blocks and half of a third.
const shortPrompt = 40
