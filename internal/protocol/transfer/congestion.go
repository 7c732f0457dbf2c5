package transfer

import (
	"math"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// targetDelay is the queueing delay that copies may cause for the frames of streams.
	targetDelay = 25 * time.Millisecond
	// Each longer delay multiplies the spacing by its ratio to targetDelay, plus one. The spacing
	// then halves in each recoveryHalfLife.
	maxSpacing       = time.Second
	recoveryHalfLife = 500 * time.Millisecond
)

// congestionControl paces the copies from one source where the network or a processor carries less
// than the budget. Like LEDBAT (RFC 6817), it reacts to delay, which precedes the silence that
// peers would take for a failure. The zero value does not limit. See journal/copy-congestion.md.
type congestionControl struct {
	// spacing was the time between two full requests at increasedAt.
	spacing     time.Duration
	increasedAt clock.Running
	// nextAt is the earliest time of the next request.
	nextAt clock.Running
}

func (c *congestionControl) getSpacing(now clock.Running) time.Duration {
	return time.Duration(float64(c.spacing) * math.Exp2(-float64(now.Sub(c.increasedAt))/float64(recoveryHalfLife)))
}

// recordDelay takes a sample of the path's queueing delay.
func (c *congestionControl) recordDelay(now clock.Running, delay time.Duration) {
	if delay <= targetDelay {
		return
	}
	spacing := max(c.getSpacing(now), targetDelay/2)
	c.spacing = min(time.Duration(float64(spacing)*(1+float64(delay)/float64(targetDelay))), maxSpacing)
	c.increasedAt = now
}

// recordRequest follows a request for fraction of the largest size.
func (c *congestionControl) recordRequest(now clock.Running, fraction float64) {
	if gap := time.Duration(fraction * float64(c.getSpacing(now))); gap >= minPacingDelay {
		c.nextAt = now.Add(gap)
	}
}

// isIdle reports whether c has become equivalent to the zero value.
func (c *congestionControl) isIdle(now clock.Running) bool {
	return now >= c.nextAt && c.getSpacing(now) < minPacingDelay
}
