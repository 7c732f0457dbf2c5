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

// delay is a ping's round trip or a stall of this member.
type delay struct {
	duration time.Duration
	endedAt  clock.Monotonic
}

// getRemainder returns the duration, decayed over historyDuration.
func (d delay) getRemainder(now clock.Monotonic) time.Duration {
	return d.duration * max(historyDuration-now.Sub(d.endedAt), 0) / historyDuration
}

// jitterHistory holds the longest recent delays that do not overlap, longest first.
// See journal/cpu-contention.md.
type jitterHistory [recurrenceCount]delay

func (h *jitterHistory) recordDelay(now clock.Monotonic, duration time.Duration) {
	if duration == 0 || duration >= maxJitter {
		return
	}
	index := slices.IndexFunc(h[:], func(other delay) bool { return now.Sub(other.endedAt) < duration })
	if index < 0 {
		index = len(h) - 1
	}
	if duration > h[index].getRemainder(now) {
		h[index] = delay{duration, now}
	}
	slices.SortFunc(h[:], func(a, b delay) int { return cmp.Compare(b.getRemainder(now), a.getRemainder(now)) })
}

// getJitter returns the longest recent delay.
func (d *Detector) getJitter() time.Duration { return d.jitter[0].getRemainder(d.now.Monotonic) }

// GetContentionDelay returns for how long a working peer may fail to answer, because of the
// delays that recur at present. It is 0 while they are shorter than a tick, and at most about 1 s.
func (d *Detector) GetContentionDelay() time.Duration {
	recurring := d.jitter[recurrenceCount-1].getRemainder(d.now.Monotonic)
	return contentionFactor * max(recurring-TickInterval, 0)
}
