package history

import (
	"slices"
	"strings"
	"time"
)

// ListGaps returns the sorted waits between two events of one stream, for the
// events that arrived from start to end.
func (h *History) ListGaps(start, end time.Duration) (gaps []time.Duration) {
	for _, exchange := range h.Exchanges {
		for index, event := range exchange.Events {
			if index > 0 && event.Time >= start && event.Time <= end {
				gaps = append(gaps, event.Wait)
			}
		}
	}
	slices.Sort(gaps)
	return gaps
}

// stallExcuseDuration is the time within which the failovers of one host stall end.
const stallExcuseDuration = 3 * time.Second

// checkReplicationLoad checks promise 6: replication stays within the link budget,
// and no failover causes another.
func (c *checker) checkReplicationLoad() {
	var excuseEnd time.Time
	for _, failover := range slices.SortedFunc(slices.Values(c.Failovers), func(a, b Failover) int { return a.Time.Compare(b.Time) }) {
		if c.InvolvesFault(failover) {
			continue
		}
		if excuseEnd.IsZero() {
			excuseEnd = failover.Time.Add(stallExcuseDuration)
		}
		if !failover.FollowsStall || !strings.HasSuffix(failover.Cause, "_silent") {
			c.reportf(failover.SessionID, "%s replaced %s (%s), although neither had a fault", failover.Node, failover.Peer, failover.Cause)
		} else if failover.Time.After(excuseEnd) {
			c.reportf(failover.SessionID, "%s replaced the healthy %s after a second host stall, but only one is an excuse", failover.Node, failover.Peer)
		}
	}
	for _, record := range c.records {
		if c.limits.MaxEpoch > 0 && record.Epoch == c.limits.MaxEpoch+1 {
			c.reportf(record.SessionID, "the session reached epoch %d at %v, limit %d", record.Epoch, record.Time, c.limits.MaxEpoch)
		}
	}
	for direction, peak := range c.FindPeakTraffic() {
		if peak > c.LinkBudget {
			c.reportf("", "%s %d bytes in one second, limit %d", direction, peak, c.LinkBudget)
		}
	}
}
