package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
)

// stallThreshold is half of the silence after which two observers replace a node.
const stallThreshold = 60 * time.Millisecond

// stallExcuseDuration is the time within which one stall's refusals and failovers end.
const stallExcuseDuration = pauseLimit + 2*time.Second

// stall is a wait for a CPU at some time between start and end.
type stall struct {
	start, end time.Time
	duration   time.Duration
}

// stallLog holds the stalls of one process.
type stallLog struct {
	mutex  sync.Mutex
	stalls []stall
}

// hostStalls are those of the test's own process.
var hostStalls stallLog

func (l *stallLog) addStall(start time.Time, duration time.Duration) {
	if duration < stallThreshold {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stalls = append(l.stalls, stall{start, time.Now(), duration})
}

// measureTimerDelays never returns.
func (l *stallLog) measureTimerDelays() {
	for start := time.Now(); ; {
		time.Sleep(2 * time.Millisecond)
		end := time.Now()
		l.addStall(start, end.Sub(start))
		start = end
	}
}

// findLongest returns the longest stall that overlaps start to end, or 0.
func (l *stallLog) findLongest(start, end time.Time) (longest time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.stalls {
		if s.end.After(start) && s.start.Before(end) {
			longest = max(longest, s.duration)
		}
	}
	return longest.Round(time.Millisecond)
}

// runQueueWaits maps a thread's schedstat file to its total time in Linux's run queues.
type runQueueWaits map[string]time.Duration

// measureLongestWait returns the largest increase among pid's threads since the last call.
func (waits runQueueWaits) measureLongestWait(pid int) (longest time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A thread that has exited gives a waitTime of 0.
		var runTime, waitTime time.Duration
		_, _ = fmt.Sscan(string(content), &runTime, &waitTime)
		if previous, isKnown := waits[path]; isKnown {
			longest = max(longest, waitTime-previous)
		}
		waits[path] = waitTime
	}
	return longest
}

// countStallExcuses returns the number of stalls that it takes to explain outcomes at the given times.
func countStallExcuses(times []time.Time) (count int) {
	var end time.Time
	for _, outcomeTime := range slices.SortedFunc(slices.Values(times), time.Time.Compare) {
		if outcomeTime.After(end) {
			count, end = count+1, outcomeTime.Add(stallExcuseDuration)
		}
	}
	return count
}

// checkStallExcuses lets one stall excuse violations. A host that stalls more often would hide any bug.
func (c *cluster) checkStallExcuses() {
	count := countStallExcuses(c.excusedTimes)
	if count > 1 {
		c.t.Errorf("%d violations need %d host stalls as their cause, expected at most 1", len(c.excusedTimes), count)
	} else if count == 1 {
		c.t.Logf("a host stall excuses %d violations", len(c.excusedTimes))
	}
}

func TestStallExcusesAreCounted(t *testing.T) {
	origin := time.Now()
	times := []time.Time{origin.Add(stallExcuseDuration), origin, origin.Add(stallExcuseDuration + 1)}
	expectEqual(t, "excuses without an outcome", countStallExcuses(nil), 0)
	expectEqual(t, "excuses within one duration", countStallExcuses(times[:2]), 1)
	expectEqual(t, "excuses beyond one duration", countStallExcuses(times), 2)
}
