package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/pacer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Logs may run ahead of the paced rate, as far as the last second has room. These
// are shares of one second's budget.
const (
	// offerShare is the size from which a log needs the receiver's Grant.
	offerShare = 0.0005
	// fragmentShare fits beside the most that generation uses.
	fragmentShare = 0.04
	// requestBurstShare is how far the logs of new turns may run ahead. The streams
	// that start during the next second need the rest.
	requestBurstShare = 0.1
	// Logs of new turns up to shortLogShare may take shortRequestShare however full the
	// second is, so that they do not wait behind a failover's logs.
	shortLogShare     = 0.005
	shortRequestShare = 0.01
	// fullShare is the most that a second holds after a log.
	fullShare = pacedShare + burstShare + windowShare
)

const (
	minOfferSize = 512
	// maxFragmentSize bounds the delay of the frames behind a fragment.
	maxFragmentSize = 2 << 20
	// reserveDuration keeps a node's room for a paused stream's log while the other node
	// makes room. Otherwise each fills its room again just as the other has some.
	reserveDuration = 50 * time.Millisecond
	// windowPeriod is the time after which bytes have left meter.lastSecond.
	windowPeriod = 1050 * time.Millisecond
)

// logMeter is the part of a meter that admits logs.
type logMeter struct {
	// pendingBytes counts the admitted logs that are not charged yet.
	pendingBytes int
	// requestedBytes counts the outstanding blocks beyond budget.windowBlocks.
	requestedBytes int
	// requests paces the logs with wire.UrgencyRequest.
	requests, shortRequests pacer.Bucket
	// standbys leaves half of what the streams leave to blocks, if hasWaitingBlocks.
	standbys         pacer.Bucket
	hasWaitingBlocks bool
	// isLogWaiting suspends requested blocks and later logs, to make room.
	isLogWaiting bool
	// reservedUntil suspends requested blocks and all logs but those of paused streams.
	reservedUntil wire.Instant
	// progressAt is the time since which logs have waited and only progressBytes, less
	// than half a fragment, were admitted. It is 0 while none waits.
	progressAt    wire.Instant
	progressBytes int
	// claimedBytes is what the running turns will use in a second.
	claimedBytes int
	// burstBytes is the room that their bursts of blocks need beyond that.
	burstBytes int
}

// startLogPass precedes each review of the waiting logs.
func (m *logMeter) startLogPass(hasWaitingBlocks bool) {
	if !m.isLogWaiting {
		m.progressAt, m.progressBytes = 0, 0
	}
	m.pendingBytes, m.isLogWaiting, m.hasWaitingBlocks = 0, false, hasWaitingBlocks
}

// getPendingGrowth returns the bytes a second of the turns that are admitted but
// paused, or not yet generating.
func (m *meter) getPendingGrowth(now wire.Instant) int {
	return max(m.claimedBytes-m.generated.GetTotal(now), 0)
}

// getRoom returns the bytes that logs and requested blocks may add to m's last second.
func (h *Host) getRoom(m *meter) int {
	return int(fullShare*h.config.GetLinkBudget()) - m.burstBytes - m.lastSecond.GetTotal(h.now) - m.pendingBytes
}

// hasRoomForLog reports whether size bytes may pass m now.
func (h *Host) hasRoomForLog(m *meter, size int, urgency wire.Urgency) bool {
	limit := h.config.GetLinkBudget()
	room := h.getRoom(m) - m.requestedBytes
	isSmall, fits := size < h.budget.offerSize, size <= room
	if urgency == wire.UrgencyPaused && size > 0 && (!isSmall || !fits) {
		m.reservedUntil = h.now + reserveDuration
	}
	switch {
	case size == 0 || h.isShortRequest(m, size, urgency):
		return true
	case isSmall && urgency > wire.UrgencyBackground:
	case m.isLogWaiting || urgency == wire.UrgencyStandby && m.hasWaitingBlocks && m.standbys.GetDelay(h.now) > 0:
		return false
	case urgency == wire.UrgencyPaused:
		fits = size <= room-m.getPendingGrowth(h.now)
	case h.now < m.reservedUntil:
		return false
	case urgency == wire.UrgencyRequest:
		fits = fits && m.requests.GetDelay(h.now) == 0
	default:
		fits = fits && m.GetDelay(h.now) == 0 && float64(m.pendingBytes) <= burstShare*limit
	}
	if m.progressAt == 0 {
		m.progressAt = h.now
	}
	// Even if generation leaves no room, one fragment passes in each second.
	hasRoom := fits || h.now-m.progressAt >= windowPeriod && m.GetDelay(h.now) == 0
	m.isLogWaiting = m.isLogWaiting || !hasRoom
	return hasRoom
}

func (h *Host) isShortRequest(m *meter, size int, urgency wire.Urgency) bool {
	return urgency == wire.UrgencyRequest && float64(size) <= shortLogShare*h.config.GetLinkBudget() && m.shortRequests.GetDelay(h.now) == 0
}

// admitLog notes that size bytes are about to pass m.
func (h *Host) admitLog(m *meter, size int, urgency wire.Urgency) {
	if m.pendingBytes += size; h.isShortRequest(m, size, urgency) {
		m.shortRequests.Charge(h.now, size)
		return
	}
	if m.progressBytes += size; 2*m.progressBytes >= h.budget.fragmentSize {
		m.progressAt, m.progressBytes = h.now, 0
	}
	if urgency == wire.UrgencyRequest {
		m.requests.Charge(h.now, size)
	} else if urgency == wire.UrgencyStandby && m.hasWaitingBlocks {
		m.standbys.SetRate(h.now, h.getSpareRate(m)/2)
		m.standbys.Charge(h.now, size)
	}
}

// getSpareRate returns the bytes a second that the running turns leave of m.
func (h *Host) getSpareRate(m *meter) float64 {
	limit := h.config.GetLinkBudget()
	return max(pacedShare*limit-float64(m.claimedBytes), minPacedShare*limit)
}

// setOptionalRate keeps room in each second for as many logs as the node has slots.
// A new node gets most of the optional copies, and most of the next failure's logs.
func (h *Host) setOptionalRate() {
	b := &h.budget
	spare := h.getSpareRate(&b.received)
	slotBytes := b.runningLogBytes / max(b.runningCount, 1)
	// A log that needs a grant also needs room for its stream.
	if slotBytes >= b.offerSize/2 {
		slotBytes += int(float64(b.tokenBytes) * h.config.TokenRate)
	}
	b.optional.SetRate(h.now, max(spare-float64(slotBytes)*float64(h.config.MaxStreams), minOptionalShare*spare))
	b.runningLogBytes, b.runningCount = 0, 0
}
