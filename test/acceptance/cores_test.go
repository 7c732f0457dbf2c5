package acceptance

import (
	"flag"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
)

// scenarioCores holds the mean number of busy cores, rounded up, of the scenarios that need more than one.
// For a scenario with one burst, it is the mean of that burst.
// An entry also applies to the subtests that have none.
var scenarioCores = map[string]int{
	"TestAgents": 2, "TestBodyEncodings": 2, "TestCacheCausesNoRefusal": 3, "TestCellChanges": 2, "TestCellChangesWithStaleGateway": 2,
	"TestCellWithoutQuorum": 2, "TestCompetingTenants": 2, "TestConflictingRequests": 3, "TestDisconnects": 2, "TestEviction": 2,
	"TestForwarderFaults": 2, "TestForwardingBesideRelease": 2, "TestLargestContext": 2, "TestPopularPrefix": 2,
	"TestIdempotencyKeys": 2, "TestIdleSessionsSurviveSimultaneousCrashes": 2, "TestLargeLogs": 3, "TestLateRequests": 4, "TestSafetyThroughFaultsAndStalls": 2,
	"TestOverlappingFaults": 2, "TestPartitions": 2, "TestRepeatedRackLosses": 2, "TestResponseChains": 3,
	"TestRollingRestartWithFullMemory": 2, "TestRollingUpgrade": 2, "TestSharedContexts": 3, "TestSingleFaults": 2,
	"TestStarvedNodesLoseNoSession": 2, "TestStandbyLifecycle/many_idle_sessions": 2, "TestStorms": 3, "TestTwoCrashesAmongIdleSessions": 3,

	"TestConfigurations":                      2,
	"TestConfigurations/agents":               5,
	"TestConfigurations/agents_two_buddies":   4,
	"TestConfigurations/defaults":             3,
	"TestConfigurations/one_buddy":            5,
	"TestConfigurations/tls_and_tenants":      5,
	"TestConfigurations/two_buddies":          6,
	"TestConfigurations/unpaced_large_blocks": 5,

	// These run only with -namespaces or -model.
	"TestNetworkFaults": 4, "TestRandomSplits": 4, "TestRealModel": 4, "TestRequestsOnFaultyLinks": 4, "TestRequestsRaceDoubleCutoffs": 4,
}

const (
	// A scenario in scenarioCores needs peakFactor times its mean at its ramp and its faults.
	peakFactor = 2
	// startInterval separates the starts of clusters, which keep several cores busy.
	startInterval = 250 * time.Millisecond
)

var (
	coreCount         = flag.Int("cores", runtime.NumCPU(), "number of cores that concurrent scenarios may keep busy")
	getFreeMillicores = sync.OnceValue(func() *semaphore.Weighted { return semaphore.NewWeighted(int64(*coreCount) * 1000) })
	startMutex        sync.Mutex
	reservingTests    sync.Map
	processStart      = time.Now()
)

func getScenarioCores(testName string) int {
	if count, isListed := scenarioCores[testName]; isListed {
		return count
	}
	if index := strings.LastIndexByte(testName, '/'); index >= 0 {
		return getScenarioCores(testName[:index])
	}
	return 1
}

// computeReservedCores adds the slack for peaks to meanCores. While .ci/run slows the monotonic clock to
// a third, each of its seconds already has that slack, and the run has no time for more.
func computeReservedCores(meanCores int) float64 {
	if meanCores == 1 {
		return 1
	}
	now := time.Now()
	clockSpeed := now.Sub(processStart).Seconds() / now.Round(0).Sub(processStart).Abs().Seconds()
	return float64(meanCores) * min(max(3*clockSpeed, 1), peakFactor)
}

// reserveCores waits until the cores of t's scenario are free, and keeps them until t ends. A test's
// further clusters share them, because it would otherwise hold them idle behind all waiting scenarios.
func reserveCores(t *testing.T) {
	if _, hasReserved := reservingTests.LoadOrStore(t, true); hasReserved {
		return
	}
	startMutex.Lock()
	count := int64(1000 * min(computeReservedCores(getScenarioCores(t.Name())), float64(*coreCount)))
	err := getFreeMillicores().Acquire(t.Context(), count)
	time.AfterFunc(startInterval, startMutex.Unlock)
	requireNoError(t, err)
	start := time.Now()
	t.Cleanup(func() {
		getFreeMillicores().Release(count)
		t.Logf("cores: %.1f for %v; longest host stall %v", float64(count)/1000, time.Since(start).Round(time.Second), hostStalls.findLongest(start, time.Now()))
	})
}
