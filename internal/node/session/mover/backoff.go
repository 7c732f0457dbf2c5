package mover

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// A failed move or search for a spare is repeated after a delay that doubles within these bounds.
const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

// backoff delays an attempt after consecutive failures. The arrival of a peer ends the delay
// early, because that peer may be the one that was missing.
type backoff struct {
	failedAt   clock.Monotonic
	delay      time.Duration
	peerSerial uint64
}

func (b *backoff) recordFailure(services *Services) {
	*b = backoff{services.Now.Monotonic, min(max(2*b.delay, minRetryDelay), maxRetryDelay), services.Peers.GetArrivalSerial()}
}

// getRetryTime returns the earliest time of the next attempt. Urgent attempts do not back off.
func (b *backoff) getRetryTime(services *Services, isUrgent bool) clock.Monotonic {
	if isUrgent || b.peerSerial != services.Peers.GetArrivalSerial() {
		return b.failedAt.Add(min(b.delay, minRetryDelay))
	}
	return b.failedAt.Add(b.delay)
}
