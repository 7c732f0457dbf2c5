package link

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// At most one node in degradedRatio is degraded, and only while minHealthyNodes others
	// remain to hold a session.
	degradedRatio   = 4
	minHealthyNodes = 2
	// lossPingInterval is the time without progress after which a lossy path gets a ping.
	lossPingInterval = TickInterval * 3 / 2
	// maxLiveSilence tolerates the short suspicions that a slow path causes.
	maxLiveSilence = 2 * time.Second
)

// IsSlow reports whether the peer or the path to it is slow or lossy, so that the peer
// should get no new work while there is an alternative. All peers can be slow at once.
func (p *Peer[State]) IsSlow() bool { return p.table.health.IsPeerSlow(&p.path) }

// GetHealthyEcho returns GetEcho as of the last sample at which the path had no loss or delay.
func (p *Peer[State]) GetHealthyEcho() clock.Monotonic { return p.healthyEcho }

// IsDegraded reports whether no client should wait for the peer, although it may answer. Either it
// says so, or it has just timed out on a slow path while this member's other paths work.
func (p *Peer[State]) IsDegraded() bool {
	return p.Load.Has(wire.LoadDegraded) || p.IsSlow() && p.IsQuarantined() && !p.table.IsLocallyDegraded()
}

// IsDegraded reports whether this member is slow or lossy towards many peers, and enough
// healthy nodes remain to take its work.
func (t *Table[State]) IsDegraded() bool { return t.isDegraded }

// IsLocallyDegraded reports whether this member has lost or delayed packets with so many peers that it may be
// the cause of a peer's silence.
func (t *Table[State]) IsLocallyDegraded() bool { return t.health.IsLocallyDegraded() }

// RecordSchedulingDelay is detector.Detector.RecordSchedulingDelay.
func (t *Table[State]) RecordSchedulingDelay(delay time.Duration) {
	t.detector.RecordSchedulingDelay(delay)
}

// GetCPUState is detector.Detector.GetCPUState.
func (t *Table[State]) GetCPUState() wire.CPUState { return t.detector.GetCPUState() }

// IsContended is detector.Detector.IsContended.
func (t *Table[State]) IsContended() bool { return t.detector.IsContended() }

// needsLossMeasurement is false for a peer that is not watched, which pings would keep in use.
func (p *Peer[State]) needsLossMeasurement() bool {
	return p.nextPolicy.Timeout != 0 && p.path.NeedsTraffic() && p.IsReachable() && p.GetSilence() >= lossPingInterval
}

// assessPaths samples every path and exchanges the results with the peers.
func (t *Table[State]) assessPaths() {
	isStarved := t.health.RecordStall(t.detector.EndSample())
	paths := make([]*detector.Path, 0, len(t.peers))
	for _, peer := range t.peers {
		peer.path.RecordSample(peer.takeSample(), isStarved)
		if !peer.path.HasLossOrDelay() {
			peer.healthyEcho = peer.echo
		}
		// Overloaded gateways slow the paths of all nodes, and a move would only add to their load.
		if peer.isAlive() && peer.Member.Kind != wire.KindGateway {
			paths = append(paths, &peer.path)
		}
	}
	t.health.Assess(t.GetRunTime(), paths)
	for _, peer := range t.peers {
		report := t.health.TakeReport(&peer.path)
		if report != nil && peer.isAlive() {
			peer.Send(report)
		}
	}
	t.isDegraded = t.health.IsAtFault() && t.canShedWork()
}

// takeSample spares a path that has delivered no frame the system calls.
func (p *Peer[State]) takeSample() detector.PathSample {
	if p.sampledAt == p.receivedAt {
		return detector.PathSample{}
	}
	p.sampledAt = p.receivedAt
	return p.table.network.SamplePath(p.ID)
}

func (p *Peer[State]) isAlive() bool {
	return p.echo != 0 && !p.IsRefused() && p.GetSilence() < maxLiveSilence
}

// canShedWork ranks the nodes that are at fault by their IDs, so that they agree on
// which of them go on serving. It takes one silent node to have failed, and the silence of
// further ones as a result of its own fault.
func (t *Table[State]) canShedWork() bool {
	nodeCount := 1
	var healthyCount, silentCount, rank int
	for _, peer := range t.peers {
		if peer.Member.Kind != wire.KindNode || !peer.isAlive() && (!peer.Registered || peer.IsRefused()) {
			continue
		}
		nodeCount++
		if peer.path.IsPeerAtFault() && peer.ID < t.self {
			rank++
		}
		if peer.path.IsPeerAtFault() || peer.Load.Has(wire.LoadDraining) {
			continue
		}
		healthyCount++
		if !peer.isAlive() {
			silentCount++
		}
	}
	return healthyCount-min(silentCount, 1) >= minHealthyNodes && rank*degradedRatio < nodeCount
}
