package harness

import (
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
)

const (
	// minStallDuration is half of the shortest silence after which a node is suspected.
	minStallDuration = 60 * time.Millisecond
	// maxFailoverDelay bounds the time from a suspicion to the end of its failovers.
	maxFailoverDelay = 1500 * time.Millisecond
)

// followsStall reports whether a stall can have caused a failover that ended at failoverTime.
func followsStall(failoverTime time.Time) bool {
	return findLongestStall(failoverTime.Add(-maxFailoverDelay), failoverTime) >= minStallDuration
}

// findLongestStall returns the duration of the longest stall that overlaps start to end, or 0.
func findLongestStall(start, end time.Time) (longest time.Duration) {
	for _, stall := range hoststall.List(start, end) {
		longest = max(longest, stall.End.Sub(stall.Start))
	}
	return longest
}
