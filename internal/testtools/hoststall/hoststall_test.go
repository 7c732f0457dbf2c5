package hoststall

import (
	"testing"
	"time"
)

func TestOverlappingStallsCountOnce(t *testing.T) {
	origin := time.Now()
	var stalls []Stall
	for _, seconds := range [][2]time.Duration{{9, 12}, {4, 7}, {-1, 1}, {3, 5}, {4, 6}} {
		stalls = append(stalls, Stall{origin.Add(seconds[0] * time.Second), origin.Add(seconds[1] * time.Second)})
	}
	if sum := sumOverlap(stalls, origin, origin.Add(10*time.Second)); sum != 6*time.Second {
		t.Errorf("the sum is %v, expected 6s", sum)
	}
}

func TestStopwatchOmitsStallWithoutGuestClock(t *testing.T) {
	t.Setenv(guestClockVariable, "")
	const stallDuration = time.Second
	start, stopwatch := time.Now(), Start()
	m := getMonitor()
	for m.mutex.Lock(); len(m.dueTimes) == 0; m.mutex.Lock() { // The probes are still starting.
		m.mutex.Unlock()
		time.Sleep(probeInterval)
	}
	time.Sleep(stallDuration) // No probe runs meanwhile.
	m.mutex.Unlock()
	if elapsed, wallTime := stopwatch.Elapsed(), time.Since(start); elapsed < 0 || elapsed > wallTime/2 {
		t.Errorf("Elapsed is %v after a stall of %v, expected at most half of it", elapsed, wallTime)
	}
	t.Setenv(guestClockVariable, "path")
	if elapsed := stopwatch.Elapsed(); elapsed < stallDuration {
		t.Errorf("on the guest clock, Elapsed is %v after a stall of %v, expected all of it", elapsed, stallDuration)
	}
}
