package acceptance

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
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

// threadWait is a thread's open schedstat file, and its total time in Linux's run queues at the last read.
type threadWait struct {
	file  *os.File
	total time.Duration
}

// runQueueWaits is indexed by thread ID. Opening the files for each sample took a third of the tests' CPU time.
type runQueueWaits map[string]*threadWait

// measureLongestWait returns the largest increase among pid's threads since the last call.
func (waits runQueueWaits) measureLongestWait(pid int) (longest time.Duration) {
	directory := fmt.Sprintf("/proc/%d/task/", pid)
	threads, _ := os.ReadDir(directory) // A process that has exited has none.
	for _, thread := range threads {
		if waits[thread.Name()] != nil {
			continue
		}
		if file, err := os.Open(directory + thread.Name() + "/schedstat"); err == nil {
			waits[thread.Name()] = &threadWait{file, math.MaxInt64}
		}
	}
	buffer := make([]byte, 64)
	for threadID, wait := range waits {
		size, _ := syscall.Pread(int(wait.file.Fd()), buffer, 0) // It fails once the thread has exited.
		fields := strings.Fields(string(buffer[:max(size, 0)]))
		if len(fields) < 2 {
			wait.file.Close()
			delete(waits, threadID)
			continue
		}
		total, _ := strconv.ParseInt(fields[1], 10, 64) // The kernel writes integers.
		longest, wait.total = max(longest, time.Duration(total)-wait.total), time.Duration(total)
	}
	return longest
}

func (waits runQueueWaits) closeFiles() {
	for _, wait := range waits {
		wait.file.Close()
	}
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
