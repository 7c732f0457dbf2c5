package detector

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// maxAdaptiveTimeout leaves time for a failover and an election within wire.MaxPause.
	maxAdaptiveTimeout = time.Second
	// The failovers and copies that follow a failure fill the queues of slow hosts before any delay shows it. So a
	// ping that is sent within burstDuration after a peer's failure may take burstTimeout.
	burstDuration = time.Second
	burstTimeout  = 250 * time.Millisecond
)

// delay is the round trip of a ping to peer, or a stall of this member if peer is nil.
type delay struct {
	peer     *Peer
	duration time.Duration
	endedAt  clock.Monotonic
}

// getRemainder returns the duration, decayed over historyDuration.
func (d delay) getRemainder(now clock.Monotonic) time.Duration {
	return d.duration * max(historyDuration-now.Sub(d.endedAt), 0) / historyDuration
}

// delayHistory holds the longest recent delays that do not overlap, longest first. Each peer has
// at most one, because a single node's stalls say nothing about the rest.
type delayHistory [4]delay

func (h *delayHistory) recordDelay(now clock.Monotonic, duration time.Duration, peer *Peer) {
	if duration == 0 || duration >= maxRoundTrip { // a failover costs less than such a delay
		return
	}
	index := slices.IndexFunc(h[:], func(other delay) bool { return peer != nil && other.peer == peer })
	if index < 0 {
		index = slices.IndexFunc(h[:], func(other delay) bool { return now.Sub(other.endedAt) < duration })
	}
	if index < 0 {
		index = len(h) - 1
	}
	if duration > h[index].getRemainder(now) {
		h[index] = delay{peer, duration, now}
	}
	slices.SortFunc(h[:], func(a, b delay) int { return cmp.Compare(b.getRemainder(now), a.getRemainder(now)) })
}

// estimateDelay returns the longest delay to expect after those of recent: their sum, in which
// the first counts twice. Delays that recur show contention, under which a garbage collection
// stalls a member for several times as long as usual.
func estimateDelay(now clock.Monotonic, recent []delay) time.Duration {
	sum := recent[0].getRemainder(now)
	for _, entry := range recent {
		sum += entry.getRemainder(now)
	}
	return min(sum, maxAdaptiveTimeout)
}

// GetAdaptiveTimeout returns for how long the peer may fail to answer although it works. It follows
// the peer's own delays, and those that this member sees everywhere, like the local health of
// Lifeguard (Dadgar et al., 2018). See journal/one-adaptive-timeout.md.
func (p *Peer) GetAdaptiveTimeout() time.Duration {
	if p.IsContended() || p.detector.IsContended() {
		cpu := &p.detector.cpu // The answer may wait in this member's own queue.
		return maxAdaptiveTimeout + max(cpu.longestDelay, cpu.previousDelay)
	}
	now, shared := p.detector.now.Monotonic, p.detector.delays[:]
	if shared[0].peer != nil {
		shared = shared[1:]
	}
	return max(estimateDelay(now, p.delays[:]), estimateDelay(now, shared), p.getBurstTimeout())
}

// getBurstTimeout is 0 for a ping before the failure, so the nodes of a lost rack are all suspected in time.
func (p *Peer) getBurstTimeout() time.Duration {
	if start := p.detector.failedAt; start != 0 && p.firstPingAt > start && p.firstPingAt.Sub(start) < burstDuration {
		return burstTimeout
	}
	return 0
}

// recordRoundTrip takes the age of the ping that the peer has answered.
func (p *Peer) recordRoundTrip(duration time.Duration) {
	now := p.detector.now.Monotonic
	p.delays.recordDelay(now, duration, nil) // for the peer itself, each delay counts
	p.detector.delays.recordDelay(now, duration, p)
}
