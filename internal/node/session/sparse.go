package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A node sends its events once in each tick for every gatewaysPerTick gateways that it has, so that
// its packets stay constant up to maxReleaseTicks.
const gatewaysPerTick, maxReleaseTicks = 6, 8

// UpdateReleaseSchedule must run at each tick.
func (n *Services) UpdateReleaseSchedule() {
	gatewayCount := 0
	for _, peer := range n.Peers.ListPeers() {
		if peer.Member.Kind == wire.KindGateway {
			gatewayCount++
		}
	}
	tickCount := min(max(gatewayCount/gatewaysPerTick, 1), maxReleaseTicks)
	n.holdsEvents = int(time.Duration(n.Now.Monotonic)/link.TickInterval)%tickCount != 0
}

// holdsEvents reports whether the committed tokens wait for a later step's.
func (o *owner) holdsEvents() bool {
	s := o.session
	return s.node.holdsEvents && s.isSteady && s.log.IsRunning() && o.pausedAt == 0
}
