package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/forward"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// forwarderPingInterval applies to the forwarder of a Router with calls. With maxForwarderRoundTrip,
	// it replaces a silent forwarder before activePolicy suspects the nodes behind it.
	forwarderPingInterval = 100 * time.Millisecond
	// maxForwarderRoundTrip keeps a ping over both hops within wire.GatewayLease.
	maxForwarderRoundTrip = 150 * time.Millisecond
	// slowForwarderDuration is how long a longer round trip, or a report of wire.CPUOverloaded, counts.
	slowForwarderDuration = 5 * time.Second
	// forwarderTimeout is the time without an answer after which even direct connections are better. The
	// pause must end within wire.MinReaderWait, for which an owner keeps a turn whose last event was lost.
	forwarderTimeout = 600 * time.Millisecond
)

// forwarderRank orders the candidates. Lower is better.
type forwarderRank int

const (
	rankHealthy forwarderRank = iota
	// rankSlow is better than direct connections. If all candidates are slow, the cause is probably this
	// gateway's CPU or network, and more packets would make that worse.
	rankSlow
	// rankUnknown holds until the first answer, and while this gateway may lack the CPU to read one.
	rankUnknown
	rankFailed
)

// forwarderProbe times the pings to one candidate.
type forwarderProbe struct {
	// awaitedEcho answers the ping of firstPingAt, or is 0.
	awaitedEcho                     clock.Monotonic
	firstPingAt, lastPingAt, slowAt clock.Running
}

// probeForwarder pings peer once in each interval, and returns its rank.
func (s *forwarderSelector) probeForwarder(peer *node, interval time.Duration) forwarderRank {
	now, probe := s.links.GetRunTime(), &peer.State.probe
	if peer.GetEcho() >= probe.awaitedEcho {
		probe.awaitedEcho, probe.firstPingAt = 0, now
	}
	if now.Sub(probe.lastPingAt) >= interval || probe.lastPingAt == 0 {
		probe.awaitedEcho, probe.lastPingAt = cmp.Or(probe.awaitedEcho, peer.RequestEcho()), now
	}
	delay := now.Sub(probe.firstPingAt)
	if delay > maxForwarderRoundTrip && peer.GetEcho() != 0 || peer.GetCPUState() == wire.CPUOverloaded {
		probe.slowAt = now
	}
	switch {
	case peer.IsRefused() || delay > forwarderTimeout && !s.links.IsContended():
		return rankFailed
	case peer.GetEcho() == 0 || delay > forwarderTimeout:
		return rankUnknown
	case !peer.Load.Has(wire.LoadReady):
		return rankFailed
	case peer.Load.Has(wire.LoadDegraded) || probe.slowAt != 0 && now.Sub(probe.slowAt) < slowForwarderDuration:
		return rankSlow
	default:
		return rankHealthy
	}
}

// forwarderSelector decides through which gateway the Router reaches the nodes.
type forwarderSelector struct {
	self       wire.MemberID
	links      *linkTable
	network    *forward.GatewayNetwork
	placer     *placer
	candidates []wire.MemberID
	// changeCount counts the changes of the path.
	changeCount uint64
}

// SetForwarders replaces the gateways through which the Router may reach the nodes of cell, its own.
// It uses the first that works, and direct connections if none does. It retains candidates.
func (r *Router) SetForwarders(cell wire.CellID, candidates []wire.MemberID) {
	r.network.SetCell(cell)
	r.forwarders.candidates = candidates
}

// updateForwarder must run before each link.Table.Tick. It pings each node along a new path, so that the
// node answers along that too, and both notice the frames that were lost on the old one.
func (s *forwarderSelector) updateForwarder(hasCalls bool) {
	next := s.selectForwarder(hasCalls)
	if next == s.network.GetForwarder() {
		return
	}
	s.changeCount++
	s.network.SetForwarder(next)
	for _, peer := range s.links.ListPeers() {
		if peer.Member.Kind == wire.KindNode {
			peer.RequestEcho()
		}
	}
}

// selectForwarder probes the candidates up to the second healthy one, so that a replacement is connected.
func (s *forwarderSelector) selectForwarder(hasCalls bool) (selected wire.MemberID) {
	if slices.Contains(s.candidates, s.self) {
		for _, peer := range s.placer.preferred {
			peer.Watch(activePolicy) // for describeForwarding
		}
		return s.self
	}
	current, bestRank, healthyCount := s.network.GetForwarder(), rankFailed, 0
	for _, id := range s.candidates {
		interval := idlePolicy.PingInterval
		if hasCalls && id == current {
			interval = forwarderPingInterval
		}
		rank := s.probeForwarder(s.links.GetPeer(id), interval)
		if rank < bestRank || rank == rankSlow && bestRank == rankSlow && id == current {
			selected, bestRank = id, rank
		}
		if rank == rankHealthy {
			if healthyCount++; healthyCount == 2 {
				break
			}
		}
	}
	if bestRank == rankUnknown {
		return current
	}
	return selected
}

// describeForwarding returns the Load for a gateway that may use this one as its forwarder.
// It is ready while any preferred node answers. A cut to some nodes is left to their relays.
func (s *forwarderSelector) describeForwarding() (load wire.Load) {
	for _, peer := range s.placer.preferred {
		if !peer.IsReachable() || peer.GetSilence() >= activePolicy.Timeout {
			continue
		}
		if !peer.IsSlow() {
			return wire.Load{Flags: wire.LoadReady}
		}
		load.Flags = wire.LoadReady | wire.LoadDegraded
	}
	return load
}
