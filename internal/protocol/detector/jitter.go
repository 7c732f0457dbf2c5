package detector

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// maxJitter separates the delays of a busy machine from those of a fault.
	maxJitter = 200 * time.Millisecond
	// recurrenceCount separate delays show contention for a CPU.
	recurrenceCount = 3
	// The kernel makes a thread wait in proportion to its last run. Under contention, a
	// garbage collection therefore stalls a member for up to contentionFactor usual delays.
	contentionFactor = 6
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

// jitterHistory holds the longest recent delays that do not overlap, longest first, and never
// only those of one peer. See journal/cpu-contention.md.
type jitterHistory [recurrenceCount]delay

func (h *jitterHistory) recordDelay(now clock.Monotonic, duration time.Duration, peer *Peer) {
	if duration == 0 || duration >= maxJitter {
		return
	}
	index := slices.IndexFunc(h[:], func(other delay) bool { return now.Sub(other.endedAt) < duration })
	if index < 0 {
		index = len(h) - 1
	}
	if peer != nil && h.countDelaysOf(peer) == len(h)-1 {
		for h[index].peer != peer {
			index = (index + len(h) - 1) % len(h)
		}
	}
	if duration > h[index].getRemainder(now) {
		h[index] = delay{peer, duration, now}
	}
	slices.SortFunc(h[:], func(a, b delay) int { return cmp.Compare(b.getRemainder(now), a.getRemainder(now)) })
}

func (h *jitterHistory) countDelaysOf(peer *Peer) (count int) {
	for _, entry := range h {
		if entry.peer == peer {
			count++
		}
	}
	return count
}

// getJitter returns the longest recent delay. It ignores those of one other peer, because a single
// node's stalls say nothing about the rest.
func (p *Peer) getJitter() time.Duration {
	now, shared := p.detector.now.Monotonic, p.detector.jitter[:]
	index := slices.IndexFunc(shared, func(entry delay) bool { return entry.peer == nil || entry.peer != shared[0].peer })
	return max(p.jitter[0].getRemainder(now), shared[index].getRemainder(now))
}

// GetContentionDelay returns for how long the peer may fail to answer although it works, because of
// the delays that recur at present. It is 0 while they are shorter than a tick, and at most about 1 s.
func (p *Peer) GetContentionDelay() time.Duration {
	now := p.detector.now.Monotonic
	recurring := max(p.jitter[recurrenceCount-1].getRemainder(now), p.detector.jitter[recurrenceCount-1].getRemainder(now))
	return contentionFactor * max(recurring-TickInterval, 0)
}

// recordRoundTrip takes the age of the ping that the peer has answered.
func (p *Peer) recordRoundTrip(duration time.Duration) {
	now := p.detector.now.Monotonic
	p.jitter.recordDelay(now, duration, nil) // for the peer itself, each delay counts
	p.detector.jitter.recordDelay(now, duration, p)
}
