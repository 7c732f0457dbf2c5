package transfer

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// targetDelay is the queueing delay that copies may cause for the frames of streams.
	targetDelay = 25 * time.Millisecond
	// minWindowDivisor divides the size of a full request into the smallest window.
	minWindowDivisor = 32
	// windowIdleTimeout without an answer restarts a window, as in TCP.
	windowIdleTimeout = time.Second
)

// copyWindow bounds the bytes of the copies in transit from one source, where the network or a processor
// may carry less than the budget. It starts small, doubles with each timely answer and halves with each late one.
// Like LEDBAT (RFC 6817), it reacts to delay, which precedes
// the silence that peers would take for a failure. See journal/copy-congestion.md.
type copyWindow struct {
	doublingCount int
	// extraBytes extend the largest doubled window on a path whose budget needs more in transit.
	extraBytes int
	// baseline is the shortest time that an answer has taken.
	baseline   time.Duration
	answeredAt clock.Running
}

func (w copyWindow) getBytes(budget *Budget) int {
	return min(max(budget.fullRequestBytes/minWindowDivisor, budget.BlockBytes)<<w.doublingCount, laneRequests*budget.RequestBytes) + w.extraBytes
}

// recordAnswer follows the end of the answer to a request for size bytes, which was sent at sentAt.
// The other requests of its lane still await otherBytes.
func (w *copyWindow) recordAnswer(now, sentAt clock.Running, size, otherBytes int, budget *Budget) {
	duration, windowBytes := now.Sub(sentAt), w.getBytes(budget)
	if w.answeredAt == 0 || duration < w.baseline {
		w.baseline = duration
	}
	w.answeredAt = now
	isLate := duration > w.baseline+targetDelay
	switch {
	case isLate && w.extraBytes > 0:
		w.extraBytes = max(w.extraBytes-size, 0)
	case isLate:
		w.doublingCount = max(w.doublingCount-1, 0)
	case 2*size <= min(windowBytes, budget.RequestBytes): // The window was not the limit.
	case windowBytes < laneRequests*budget.RequestBytes:
		w.doublingCount++
	case 2*(size+otherBytes) > windowBytes:
		maxExtraBytes := int(laneRequests*budget.Rate*w.baseline.Seconds()) - laneRequests*budget.fullRequestBytes
		w.extraBytes = max(min(w.extraBytes+size, maxExtraBytes), 0)
	}
}
