// Package hoststall records when a CPU did not run the test process, as when a hypervisor withholds
// it. A member's thread on that CPU did not run either, even if the other CPUs did. A limit on real
// time therefore applies to the time without stalls, which on a quiet host is all of it.
package hoststall

import (
	"os"
	"slices"
	"sync"
	"time"
)

const (
	probeInterval = 10 * time.Millisecond
	// minDuration exceeds the wait for a CPU that other processes of a test use.
	minDuration        = 20 * time.Millisecond
	guestClockVariable = "GUEST_CLOCK_FILE"
)

// Stall is a period in which one CPU did not run the process.
type Stall struct{ Start, End time.Time }

type monitor struct {
	mutex  sync.Mutex
	stalls []Stall
	// dueTimes has the time at which each CPU's probe should run next.
	dueTimes []*time.Time
}

// getMonitor starts the process's monitor at its first call.
var getMonitor = sync.OnceValue(func() *monitor {
	m := new(monitor)
	startOnEachCPU(m.addProbe)
	return m
})

// addProbe returns the loop of a further probe, whose stalls count from now.
func (m *monitor) addProbe() (run func()) {
	dueTime := time.Now().Add(probeInterval)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.dueTimes = append(m.dueTimes, &dueTime)
	return func() { m.recordStalls(&dueTime) }
}

// recordStalls never returns.
func (m *monitor) recordStalls(dueTime *time.Time) {
	for {
		time.Sleep(probeInterval)
		m.mutex.Lock()
		now := time.Now()
		m.stalls = appendIfStalled(m.stalls, *dueTime, now)
		*dueTime = now.Add(probeInterval)
		m.mutex.Unlock()
	}
}

func appendIfStalled(stalls []Stall, dueTime, now time.Time) []Stall {
	if now.Sub(dueTime) < minDuration {
		return stalls
	}
	return append(stalls, Stall{dueTime, now})
}

// List returns the stalls that overlap start to end, including those that still last. The first
// call of any function of the package starts the recording.
func List(start, end time.Time) []Stall {
	m := getMonitor()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stalls := slices.Clone(m.stalls)
	for _, dueTime := range m.dueTimes {
		stalls = appendIfStalled(stalls, *dueTime, time.Now())
	}
	return slices.DeleteFunc(stalls, func(s Stall) bool { return !s.End.After(start) || !s.Start.Before(end) })
}

// Sum returns the part of start to end in which any CPU was stalled.
func Sum(start, end time.Time) time.Duration { return sumOverlap(List(start, end), start, end) }

func sumOverlap(stalls []Stall, start, end time.Time) (sum time.Duration) {
	slices.SortFunc(stalls, func(a, b Stall) int { return a.Start.Compare(b.Start) })
	var countedUntil time.Duration
	for _, s := range stalls {
		stallEnd := min(s.End.Sub(start), end.Sub(start))
		sum += max(stallEnd-max(s.Start.Sub(start), countedUntil), 0)
		countedUntil = max(countedUntil, stallEnd)
	}
	return sum
}

// Stopwatch measures the time in which no CPU was stalled.
type Stopwatch struct{ start time.Time }

// Start returns a running Stopwatch.
func Start() Stopwatch {
	getMonitor()
	return Stopwatch{time.Now()}
}

// Elapsed returns the time since Start, less its stalls. The command guestclock already omits those of
// the host. On its clock, the remaining ones come from the load of the tests and the product, so they count.
func (s Stopwatch) Elapsed() time.Duration {
	end := time.Now()
	if os.Getenv(guestClockVariable) != "" {
		return end.Sub(s.start)
	}
	return end.Sub(s.start) - Sum(s.start, end)
}
