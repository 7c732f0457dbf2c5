package host

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/link"
)

// saturationInterval separates two changes of the priority of blocks, each of which visits all sessions.
const saturationInterval = time.Second

// tokenRate is the rate of one stream by which the link budget is divided.
type tokenRate struct {
	estimate         float64
	saturationChecks link.Schedule
}

// followTokenRate sizes the link budget by the rate that an engine without pacing shows.
func (h *Host) followTokenRate() {
	n := h.services
	if n.Settings.Engine.NeedsPacing {
		return
	}
	h.tokenRate.estimate = n.Scheduler.EstimateTokenRate(n.Now.Running, n.Settings.TokenRate)
	measured, partnerCount := *n.Settings, n.Peers.GetCounts().ReachablePartners
	measured.TokenRate = h.tokenRate.estimate
	linkStreams := measured.CountLinkStreams(partnerCount)
	// An engine that is faster than the link still serves one stream, whose tokens wait for its blocks.
	n.Ledger.SetLinkStreams(max(linkStreams, min(n.Settings.BuddyCount, n.Settings.CountLinkStreams(partnerCount))))

	totals := n.Ledger.GetTotals()
	isSaturated := max(totals.Owned.Streams*n.Settings.BuddyCount, totals.BuddyCount.Streams) > linkStreams
	if h.tokenRate.saturationChecks.Advance(n.Now.Monotonic, saturationInterval) && isSaturated != n.Followers.IsLinkSaturated {
		n.Followers.IsLinkSaturated = isSaturated
		h.sessions.RequestSweep()
	}
}
