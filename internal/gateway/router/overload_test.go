package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

func TestBacklogMeter(t *testing.T) {
	for name, test := range map[string]struct {
		roundTripsMs []time.Duration
		isBacklogged bool
	}{
		"standing queue":  {[]time.Duration{1, 300, 300}, true},
		"separate stalls": {[]time.Duration{1, 5000, 1, 5000}, false},
		"long path":       {[]time.Duration{300, 300, 300}, false},
	} {
		var meter backlogMeter
		now := clock.Monotonic(time.Hour)
		for _, roundTripMs := range test.roundTripsMs {
			sentAt := now
			now = now.Add(roundTripMs * time.Millisecond)
			meter.recordEcho(now, sentAt, 100)
		}
		if isBacklogged := meter.isBacklogged(now, 101); isBacklogged != test.isBacklogged {
			t.Errorf("%s: isBacklogged is %t, expected %t", name, isBacklogged, test.isBacklogged)
		}
	}
}

// TestBacklogMeterFollowsOnlyPath offers 40 calls in each second. It counts those admitted in the last 10 of 40 s.
func TestBacklogMeterFollowsOnlyPath(t *testing.T) {
	for name, test := range map[string]struct {
		// getRoundTripMs takes the elapsed time and the number of calls.
		getRoundTripMs           func(elapsed time.Duration, callCount int) int
		callDuration             time.Duration
		minAdmitted, maxAdmitted int
	}{
		"longer path": {func(elapsed time.Duration, _ int) int { return 1 + 280*min(int(elapsed/time.Second), 1) }, time.Second, 400, 400},
		"path that lengthens for 10 s": {
			func(elapsed time.Duration, _ int) int {
				return 1 + int(min(elapsed, 10*time.Second)/(25*time.Millisecond))
			}, time.Second, 400, 400,
		},
		"queue":             {func(_ time.Duration, callCount int) int { return 1 + callCount }, time.Hour, 0, 0},
		"path beyond lease": {func(elapsed time.Duration, _ int) int { return 1 + 700*min(int(elapsed/time.Second), 1) }, time.Second, 0, 0},
	} {
		const start, offerInterval, pingInterval = clock.Monotonic(time.Hour), 25 * time.Millisecond, 150 * time.Millisecond
		var meter backlogMeter
		var callEnds []time.Duration
		admittedCount := 0
		for elapsed := time.Duration(0); elapsed < 40*time.Second; elapsed += offerInterval {
			now := start.Add(elapsed)
			for len(callEnds) > 0 && callEnds[0] <= elapsed {
				callEnds = callEnds[1:]
			}
			if elapsed%pingInterval == 0 {
				meter.recordEcho(now, now.Add(-time.Duration(test.getRoundTripMs(elapsed, len(callEnds)))*time.Millisecond), len(callEnds))
			}
			if !meter.isBacklogged(now, len(callEnds)+1) {
				if callEnds = append(callEnds, elapsed+test.callDuration); elapsed >= 30*time.Second {
					admittedCount++
				}
			}
		}
		if admittedCount < test.minAdmitted || admittedCount > test.maxAdmitted {
			t.Errorf("%s: %d calls were admitted, expected %d to %d", name, admittedCount, test.minAdmitted, test.maxAdmitted)
		}
	}
}

// TestLongerPathWithMoreCallsIsNoBacklog lengthens the path of 100 calls for a minute, with and without 20 further calls.
func TestLongerPathWithMoreCallsIsNoBacklog(t *testing.T) {
	const roundTrip = 280 * time.Millisecond
	var violations []string
	for _, callCount := range []int{100, 120} {
		var meter backlogMeter
		now := clock.Monotonic(time.Hour)
		meter.recordEcho(now, now.Add(-time.Millisecond), 100)
		for range time.Minute / roundTrip {
			now = now.Add(roundTrip)
			meter.recordEcho(now, now.Add(-roundTrip), callCount)
		}
		if meter.isBacklogged(now, callCount+1) {
			violations = append(violations, fmt.Sprintf("a session is refused beside %d calls", callCount))
		}
	}
	knownissue.Issue{Violation: "^a session is refused beside 120 calls$"}.CheckViolations(t, violations...)
}
