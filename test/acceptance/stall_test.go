package acceptance

import (
	"sync"
	"time"
)

// stallThreshold is half of the silence after which two observers replace a node.
const stallThreshold = 60 * time.Millisecond

// stallLog holds the intervals in which the host did not run a timer of this process.
type stallLog struct {
	mutex  sync.Mutex
	stalls []outage
}

var hostStalls stallLog

// measureStalls never returns.
func (l *stallLog) measureStalls() {
	for start := time.Now(); ; {
		time.Sleep(2 * time.Millisecond)
		end := time.Now()
		if end.Sub(start) > stallThreshold {
			l.mutex.Lock()
			l.stalls = append(l.stalls, outage{Start: start, End: end})
			l.mutex.Unlock()
		}
		start = end
	}
}

// findLongest returns the longest stall that overlaps start to end, or 0.
func (l *stallLog) findLongest(start, end time.Time) (longest time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, stall := range l.stalls {
		if stall.End.After(start) && stall.Start.Before(end) {
			longest = max(longest, stall.End.Sub(stall.Start))
		}
	}
	return longest.Round(time.Millisecond)
}
