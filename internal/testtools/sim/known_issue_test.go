package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// knownSeed is the expected outcome of a seed. The zero value expects the seed to pass.
type knownSeed struct {
	// toleratedPause, unless 0, expects a pause above the promised limit, and bounds it.
	toleratedPause time.Duration
	// violation, unless empty, matches the violation that the run must report.
	violation string
}

// checkKnownSeeds requires each seed's run to have exactly its expected outcome.
func checkKnownSeeds(t *testing.T, seeds map[uint64]knownSeed, run func(seed uint64, toleratedPause time.Duration) Result) {
	for seed, expected := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expected.checkResult(t, run(seed, expected.toleratedPause))
		})
	}
}

func (k knownSeed) checkResult(t *testing.T, result Result) {
	t.Helper()
	if k.toleratedPause > 0 {
		knownissue.Issue{Violation: "^tolerated pause "}.CheckViolations(t, formatViolation(result.LongPause)...)
	}
	if k.violation != "" {
		knownissue.Issue{Violation: k.violation}.CheckViolations(t, formatViolation(result.Violation)...)
	} else if result.Violation != nil {
		t.Errorf("%s: %v", result.Scenario, result.Violation)
	}
}

// formatViolation returns the message of violation, or none for nil.
func formatViolation(violation *Violation) []string {
	if violation == nil {
		return nil
	}
	return []string{violation.Error()}
}

// requireKnownViolation requires that run ends with a violation that matches pattern.
func requireKnownViolation(t *testing.T, w *world, pattern string, run func()) {
	t.Helper()
	knownSeed{violation: pattern}.checkResult(t, w.execute(run))
}

func TestToleratedPauseIsBounded(t *testing.T) {
	t.Parallel()
	const pause = 5 * time.Second
	for toleratedPause, expectsViolation := range map[time.Duration]bool{pause - time.Second: true, pause + time.Second: false} {
		w := newSlowLinkWorld(0, 10)
		w.toleratedPause = toleratedPause
		result := w.execute(func() {
			w.startCluster()
			w.startStreams(1)
			w.faults.count++
			w.gateways[0].pauseFor(pause)
			w.runFor(2 * pause)
		})
		if (result.Violation != nil) != expectsViolation || result.LongPause == nil || w.longPauseDuration < min(pause, toleratedPause)-checkInterval {
			t.Errorf("toleratedPause %v: violation %v, long pause %v", toleratedPause, result.Violation, result.LongPause)
		}
	}
}
