package harness

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	runQueueSampleInterval = 20 * time.Millisecond
	// threadScanPeriod is the number of samples between two searches for new threads.
	threadScanPeriod = 5
)

// clockSample relates the wall clock, which the kernel's counters and the members' logs follow, to the
// monotonic clock. The command guestclock omits a hypervisor's steal only from the latter.
type clockSample struct {
	wall      time.Time
	monotonic time.Duration
}

// runQueueWait is a time in which a thread was runnable, but had no CPU. It is on the wall
// clock, and ends at the sample that found it, because Linux counts a wait when it ends.
type runQueueWait struct {
	process, thread string
	start, end      time.Time
}

// runQueueMonitor records the waits of some processes' threads in Linux's run queues. A thread that
// computes, sleeps, is blocked or is stopped has none, and neither has any on another system.
type runQueueMonitor struct {
	mutex   sync.Mutex
	samples []clockSample
	waits   []runQueueWait
}

// threadCounter is the open schedstat file of a thread. Opening it costs far more than a read.
type threadCounter struct {
	process   string
	file      *os.File
	totalWait time.Duration
}

// readIncrease returns the thread's wait since the previous call. It fails once the thread has exited.
func (c *threadCounter) readIncrease() (time.Duration, error) {
	var buffer [128]byte
	size, err := c.file.ReadAt(buffer[:], 0)
	if size == 0 {
		return 0, err
	}
	var runTime time.Duration
	previousWait := c.totalWait
	_, err = fmt.Sscan(string(buffer[:size]), &runTime, &c.totalWait)
	return c.totalWait - previousWait, err
}

// openCounters adds the new threads of processIDs to counters.
func openCounters(counters map[string]*threadCounter, processIDs map[string]int) {
	for process, processID := range processIDs {
		directory := fmt.Sprintf("/proc/%d/task", processID)
		threads, _ := os.ReadDir(directory) // A process that has exited has none.
		for _, thread := range threads {
			if counters[thread.Name()] != nil {
				continue
			}
			if file, err := os.Open(filepath.Join(directory, thread.Name(), "schedstat")); err == nil {
				counters[thread.Name()] = &threadCounter{process: process, file: file}
				_, _ = counters[thread.Name()].readIncrease() // The next call fails too.
			}
		}
	}
}

// recordWaits samples processIDs, which is indexed by name, until ctx ends.
func (m *runQueueMonitor) recordWaits(ctx context.Context, processIDs map[string]int) {
	counters, origin := map[string]*threadCounter{}, time.Now()
	for index := 0; ctx.Err() == nil; index++ {
		if index%threadScanPeriod == 0 {
			openCounters(counters, processIDs)
		}
		m.takeSample(counters, origin)
		time.Sleep(runQueueSampleInterval)
	}
	for _, counter := range counters {
		counter.file.Close()
	}
}

func (m *runQueueMonitor) takeSample(counters map[string]*threadCounter, origin time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	sample := clockSample{now.Round(0), now.Sub(origin)}
	m.samples = append(m.samples, sample)
	for thread, counter := range counters {
		if increase, err := counter.readIncrease(); err != nil {
			counter.file.Close()
			delete(counters, thread)
		} else if increase > 0 {
			m.waits = append(m.waits, runQueueWait{counter.process, thread, sample.wall.Add(-increase), sample.wall})
		}
	}
}

// findSample returns the index of the first sample at or after wall, or that of the last one.
func (m *runQueueMonitor) findSample(wall time.Time) int {
	index, _ := slices.BinarySearchFunc(m.samples, wall, func(sample clockSample, wall time.Time) int { return sample.wall.Compare(wall) })
	return min(index, len(m.samples)-1)
}

// convertToMonotonic interpolates between the samples around wall.
func (m *runQueueMonitor) convertToMonotonic(wall time.Time) time.Duration {
	index := m.findSample(wall)
	previous, next := m.samples[max(index-1, 0)], m.samples[index]
	if index == 0 || !wall.Before(next.wall) {
		return next.monotonic
	}
	fraction := float64(wall.Sub(previous.wall)) / float64(next.wall.Sub(previous.wall))
	return previous.monotonic + time.Duration(fraction*float64(next.monotonic-previous.monotonic))
}

// measureWait returns the longest total wait of one thread of process, within the duration that ended at
// the wall-clock time end. Both durations are on the monotonic clock.
func (m *runQueueMonitor) measureWait(process string, end time.Time, duration time.Duration) (longest time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == 0 {
		return 0
	}
	from, until := m.convertToMonotonic(end)-duration, m.samples[m.findSample(end)].monotonic
	totals := map[string]time.Duration{}
	for _, wait := range m.waits {
		if wait.process == process {
			totals[wait.thread] += max(min(m.convertToMonotonic(wait.end), until)-max(m.convertToMonotonic(wait.start), from), 0)
			longest = max(longest, totals[wait.thread])
		}
	}
	return longest
}
