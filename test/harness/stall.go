package harness

import (
	"context"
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

// stallMonitor records when the test process did not run. The proxies in it then forwarded
// nothing, and the members on the same cores probably did not run either.
type stallMonitor struct {
	mutex  sync.Mutex
	stalls []stall
}

type stall struct{ start, end time.Time }

func (m *stallMonitor) recordStalls(ctx context.Context) {
	for start := time.Now(); ctx.Err() == nil; {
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
