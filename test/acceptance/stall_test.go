package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// stallThreshold is half of the silence after which two observers replace a node.
const stallThreshold = 60 * time.Millisecond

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
