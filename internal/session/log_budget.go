package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/wire"
)

// Logs may run ahead of the paced rate, as far as the last second has room. These
// are shares of one second's budget.
const (
	// offerShare is the size from which a log needs the receiver's Grant.
	offerShare = 0.0005
	// fragmentShare fits beside the most that generation uses.
	fragmentShare = 0.04
	// requestShare is how far a log may run ahead unless a stream is paused for it.
	// Streams that start during the next second need the rest.
	requestShare = 0.1
	// fullShare is the most that a second holds after a log.
	fullShare = pacedShare + burstShare + windowShare
)

const (
	minOfferSize = 512
	// maxFragmentSize bounds the delay of the frames behind a fragment.
	maxFragmentSize = 2 << 20
	// maxLogInterval is how long the logs wait for a budget that generation fills.
	maxLogInterval = 1100 * time.Millisecond
)

// logMeter is the part of a meter that admits logs.
type logMeter struct {
	// pendingBytes counts the admitted logs that are not charged yet.
	pendingBytes int
	// isLogWaiting suspends requested blocks and later logs, to make room.
	isLogWaiting bool
	// progressAt is the last time at which no log waited, or one was admitted.
	progressAt wire.Instant
	// claimedBytes is what the running turns will use in the next second at most.
	claimedBytes int
}

// startLogPass precedes each review of the waiting logs.
func (m *logMeter) startLogPass() {
	if !m.isLogWaiting {
		m.progressAt = 0
	}
	m.pendingBytes, m.isLogWaiting = 0, false
}

// hasRoomForLog reports whether size bytes may pass m now.
func (h *Host) hasRoomForLog(m *meter, size int, urgency wire.Urgency) bool {
	limit := h.config.GetLinkBudget()
	growth := max(m.claimedBytes-m.generated.GetTotal(h.now), 0)
	fits := float64(m.lastSecond.GetTotal(h.now)+m.pendingBytes+size+growth) <= fullShare*limit
	overdraft := float64(m.pendingBytes) + m.GetOverdraft(h.now)
	switch {
	case size < h.budget.offerSize && urgency > wire.UrgencyBackground:
	case m.isLogWaiting:
		return false
	case urgency == wire.UrgencyRequest:
		fits = fits && overdraft <= requestShare*limit
	case urgency == wire.UrgencyBackground:
		fits = fits && overdraft <= burstShare*limit
	}
	if m.progressAt == 0 {
		m.progressAt = h.now
	}
	if fits || size == 0 || overdraft == 0 && h.now-m.progressAt >= maxLogInterval {
		if size >= h.budget.offerSize {
			m.progressAt = h.now
		}
		return true
	}
	m.isLogWaiting = true
	return false
}
