package sim

import (
	"bytes"
	"cmp"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", 0, "number of seeds of TestSeeds (default 100, or 3000 with -tags long)")
	traceSeed = flag.Int64("trace-seed", -1, "make TestSeeds run only this seed and print its trace")
)

func getSeedCount() uint64 {
	return cmp.Or(*seedCount, longtest.Choose[uint64](100, 3000))
}

func TestSeeds(t *testing.T) { runSeeds(t, Run, getSeedCount()) }

func TestHybridSeeds(t *testing.T) { runSeeds(t, RunHybrid, cmp.Or(*seedCount, getSeedCount()/2)) }

func TestSeedsWithStore(t *testing.T) {
	runSeeds(t, RunWithStore, cmp.Or(*seedCount, getSeedCount()/3))
}

func TestSeedsWithQueue(t *testing.T) {
	runSeeds(t, RunWithQueue, cmp.Or(*seedCount, getSeedCount()/5))
}

func runSeeds(t *testing.T, run func(uint64, io.Writer) Result, count uint64) {
	if *traceSeed >= 0 {
		if result := run(uint64(*traceSeed), os.Stdout); result.Violation != nil {
			t.Fatalf("%s: %v", result.Scenario, result.Violation)
		}
		return
	}
	// The live heap is tiny, so the default would collect after every few seeds.
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	var (
		group       errgroup.Group
		mutex       sync.Mutex
		counts      = map[string]int{}
		failedSeeds = map[string][]uint64{}
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	failsFast := flag.Lookup("test.failfast").Value.String() == "true"
	for seed := *firstSeed; seed < *firstSeed+count && (!failsFast || !t.Failed()); seed++ {
		group.Go(func() error {
			result := run(seed, nil)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.Counts {
				counts[name] += count
			}
			if violation := result.Violation; violation != nil {
				if failedSeeds[violation.Check] = append(failedSeeds[violation.Check], seed); len(failedSeeds[violation.Check]) <= 3 {
					t.Errorf("-trace-seed %d (%s): %v", seed, result.Scenario, violation)
				}
			}
			return nil
		})
	}
	requireNoError(group.Wait())
	for check, seeds := range failedSeeds {
		t.Errorf("check %q failed for %d seeds, such as %v", check, len(seeds), seeds[:min(len(seeds), 10)])
	}
	if testing.Verbose() {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			t.Logf("%12d %s", counts[name], name)
		}
	}
}

// These seeds once failed: by a cancel that waited for a crashed gateway,
// a learner's long log beside unpaced streams, an owner's dead block
// connections, a tiny memory limit, large relayed requests, an erasure during a handover,
// a turn beside an input that breaks every engine, a read of an unanswered turn, an unannounced drain,
// a proposed log that needed the memory of a log with a vote, a repair from an unhealthy buddy,
// a suspect input behind a paced turn, a standby's proposals for an ended session, endless moves,
// and a suspended turn that kept resuming beside one that was being admitted.
func TestRegressionSeeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, seed := range []uint64{500010155, 700117402, 700139863, 700157088, 700189672, 700164638, 840014626, 40002216, 40042790, 6378, 50126, 353061, 490132, 573142, 629420, 691567, 696678, 938805, 89845, 250649, 333373, 337771, 508244, 743119, 660897, 809568, 321762, 355788, 471135, 13807, 161241, 45114, 220394, 631968, 672758, 774925, 70052467, 70066584, 810118, 813118, 20107507, 8298, 42792, 49568, 76218, 125021, 11631, 103635, 600067937, 700057059, 700177403, 700051827, 700126819, 700106097, 810013275, 20250377, 40043858, 79942, 700157395, 137349, 700065852, 910101702, 910042178, 910050795, 910078334, 910104461, 910022661, 910162853, 910208189, 910188006, 910122222, 910140595, 910157183, 910207440, 910242418, 910113728, 910128677, 910140406, 910155953, 910227773} {
		result := Run(seed, nil)
		if result.Violation != nil {
			t.Errorf("-trace-seed %d (%s): %v", seed, result.Scenario, result.Violation)
		}
	}
}

func TestSeedReproducesRun(t *testing.T) {
	t.Parallel()
	for seed := range 2 + getSeedCount()/500 {
		var first, second bytes.Buffer
		traced, untraced := Run(seed, &first), Run(seed, nil)
		Run(seed, &second)
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) || !maps.Equal(traced.Counts, untraced.Counts) {
			t.Errorf("runs of seed %d differ", seed)
		}
	}
}
