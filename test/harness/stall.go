package harness

import (
	"slices"
	"sync"
	"time"
)

const (
	stallProbeInterval = 10 * time.Millisecond
	// minStallDuration is half of the shortest silence after which a node is suspected.
	minStallDuration = 60 * time.Millisecond
	// maxFailoverDelay bounds the time from a suspicion to the end of its failovers.
	maxFailoverDelay = 1500 * time.Millisecond
)

// stallMonitor records when a CPU did not run the test process. A proxy's or a member's
// thread on that CPU did not run either, even if the other CPUs did.
type stallMonitor struct {
	mutex  sync.Mutex
	stalls []stall
}

type stall struct{ start, end time.Time }

// getStallMonitor starts the process's monitor at its first call.
var getStallMonitor = sync.OnceValue(func() *stallMonitor {
	monitor := new(stallMonitor)
	startOnEachCPU(monitor.recordStalls)
	return monitor
})

// recordStalls never returns.
func (m *stallMonitor) recordStalls() {
	for start := time.Now(); ; {
		time.Sleep(stallProbeInterval)
		end := time.Now()
		if end.Sub(start) >= stallProbeInterval+minStallDuration {
			m.mutex.Lock()
			m.stalls = append(m.stalls, stall{start, end})
			m.mutex.Unlock()
		}
		start = end
	}
}

// followsStall reports whether a stall can have caused a failover that ended at failoverTime.
func (m *stallMonitor) followsStall(failoverTime time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.stalls, func(s stall) bool {
		return failoverTime.After(s.start) && failoverTime.Sub(s.end) < maxFailoverDelay
	})
}

// findLongestStall returns the duration of the longest stall that ended after start, or 0.
func (m *stallMonitor) findLongestStall(start time.Time) (longest time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.stalls {
		if s.end.After(start) {
			longest = max(longest, s.end.Sub(s.start)-stallProbeInterval)
		}
	}
	return longest.Round(time.Millisecond)
}
