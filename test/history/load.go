package history

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// transfer is a number of bytes observed at one time.
type transfer struct {
	Time time.Duration
	Size int
}

// findPeakSecond returns the largest number of bytes in any interval of one
// second. It sorts transfers.
func findPeakSecond(transfers []transfer) (peak int) {
	slices.SortFunc(transfers, func(a, b transfer) int { return int(a.Time - b.Time) })
	first, sum := 0, 0
	for _, last := range transfers {
		for sum += last.Size; last.Time-transfers[first].Time >= time.Second; first++ {
			sum -= transfers[first].Size
		}
		peak = max(peak, sum)
	}
	return peak
}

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

// checkReplicationLoad checks promise 6: replication stays within the link budget,
// and no failover causes another.
func (c *checker) checkReplicationLoad() {
	for _, failover := range c.Failovers {
		if !c.limits.AllowFalseSuspicion && !c.hasFault(failover.Node) && !c.hasFault(failover.Peer) {
			c.reportf(failover.SessionID, "%s replaced %s (%s), although neither had a fault", failover.Node, failover.Peer, failover.Cause)
		}
	}
	for _, record := range c.records {
		if c.limits.MaxEpoch > 0 && record.Epoch == c.limits.MaxEpoch+1 {
			c.reportf(record.SessionID, "the session reached epoch %d at %v, limit %d", record.Epoch, record.Time, c.limits.MaxEpoch)
		}
	}
	if c.limits.LinkBudget > 0 {
		c.checkLinkBudget()
	}
}

func (c *checker) checkLinkBudget() {
	transfers := map[string][]transfer{}
	addTransfer := func(from, to wire.MemberID, item transfer) {
		if c.Members[from].Kind == wire.KindNode && c.Members[to].Kind == wire.KindNode {
			for _, direction := range []string{c.getName(from) + " sent", c.getName(to) + " received"} {
				transfers[direction] = append(transfers[direction], item)
			}
		}
	}
	for _, message := range c.Messages {
		addTransfer(message.From, message.To, transfer{message.Time, message.Size})
	}
	for _, block := range c.Blocks {
		addTransfer(block.From, block.To, transfer{block.Time, block.Size})
	}
	for direction, list := range transfers {
		if peak := findPeakSecond(list); peak > c.limits.LinkBudget {
			c.reportf("", "%s %d bytes in one second, limit %d", direction, peak, c.limits.LinkBudget)
		}
	}
}
