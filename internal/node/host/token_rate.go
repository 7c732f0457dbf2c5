package host

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/link"
)

// saturationInterval separates two changes of the priority of blocks, each of which visits all sessions.
const saturationInterval = time.Second

// tokenRate is the rate of one stream by which the link budget is divided.
type tokenRate struct {
	estimate         float64
	saturationChecks link.Schedule
}

// followTokenRate sizes the link budget by the rate that an engine without pacing shows, and by the
// spacing of snapshots that the restore limit permits.
func (h *Host) followTokenRate() {
	n := h.services
	rate := n.Settings.TokenRate
	if !n.Settings.Engine.NeedsPacing {
		h.tokenRate.estimate = n.Scheduler.EstimateTokenRate(n.Now.Running, rate)
		rate = h.tokenRate.estimate
	}
	isSaturated := n.Ledger.FollowLink(n.Settings, rate, n.Peers.GetCounts().ReachablePartners)
	if h.tokenRate.saturationChecks.Advance(n.Now.Monotonic, saturationInterval) && isSaturated != n.Followers.IsLinkSaturated {
		n.Followers.IsLinkSaturated = isSaturated
		h.sessions.RequestSweep()
	}
}

// shareRates tells the buddies of running turns the engine's rates. A node that has only backed turns has shown none.
func (h *Host) shareRates() {
	n := h.services
	if !h.rateReports.Advance(n.Now.Monotonic, nodeconfig.BatchInterval) {
		return
	}
	rates := n.Scheduler.DescribeRates()
	for _, p := range n.Peers.ListPeers() {
		if rates != nil && n.Ledger.GetPeerTotals(p.ID).Owned.Streams > 0 && !n.Peers.HasOtherEngine(p.ID) {
			p.Send(rates)
		}
	}
}
