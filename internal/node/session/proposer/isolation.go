package proposer

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// sameRackDelay is how long a node that has seen no loss waits for a gateway's answer.
	sameRackDelay = time.Second
	// lossMeasurementDuration spans three pings, because a single one often crosses a lossy link.
	lossMeasurementDuration = 2 * reconfig.RetryInterval
)

// isolationCheck is the state of Proposer.wouldIsolateSession.
type isolationCheck struct {
	startedAt clock.Monotonic
	// hasSeenLoss stays set, because a path that stalls for long is no longer measured.
	hasSeenLoss bool
}

// wouldIsolateSession reports whether a failover to buddies may put all members behind a lossy uplink of
// the node's rack, and remove one that clients can reach. No later change could leave that rack, because it
// would need the uplink. Both ends of a lossy link see the same, so the end that reaches the gateway continues.
func (p *Proposer) wouldIsolateSession(buddies ...wire.MemberID) bool {
	nodes := p.services.Peers
	isOutside := func(id wire.MemberID) bool { return nodes.GetPeer(id).Member.Rack != p.services.Settings.Self.Rack }
	mayTakeOver := func(id wire.MemberID) bool {
		return isOutside(id) && nodes.GetPeer(id).Registered && !nodes.GetPeer(id).IsRefused()
	}
	if p.Kind != reconfig.KindFailover || slices.ContainsFunc(buddies, isOutside) || !slices.ContainsFunc(p.others, mayTakeOver) {
		return false
	}
	p.isolationCheck.startedAt = cmp.Or(p.isolationCheck.startedAt, p.services.Now.Monotonic)
	p.isolationCheck.hasSeenLoss = p.isolationCheck.hasSeenLoss || nodes.IsLocallyDegraded()
	measuredUntil := p.isolationCheck.startedAt
	if p.isolationCheck.hasSeenLoss {
		measuredUntil = measuredUntil.Add(lossMeasurementDuration)
	}
	for _, gateway := range p.listGateways() {
		if gateway.GetHealthyEcho() >= measuredUntil {
			return false
		}
		gateway.RequestEcho()
	}
	// Without loss, the gateway may have failed with the other rack.
	return p.isolationCheck.hasSeenLoss || p.services.Now.Running.Sub(p.StartedAt) < sameRackDelay
}

// listGateways returns the running gateways of the session's clients, or without one, all that the node knows.
func (p *Proposer) listGateways() (gateways []*peers.Peer) {
	for _, peer := range p.services.Peers.ListPeers() {
		if peer.Member.Kind == wire.KindGateway && peer.Registered && !peer.IsRefused() {
			gateways = append(gateways, peer)
		}
	}
	isUnused := func(peer *peers.Peer) bool { return !slices.Contains(p.GetCheckpoint().Gateways, peer.ID) }
	if used := slices.DeleteFunc(slices.Clone(gateways), isUnused); len(used) > 0 {
		return used
	}
	return gateways
}
