package generation

import (
	"math"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// rateHalfLife is the age at which a token has half of its weight in the estimate of the rate.
	rateHalfLife = time.Second
	// idleRateWeight is the duration of generation as which the rate of an idle engine counts.
	idleRateWeight = 100 * time.Millisecond
)

// rateMeter sums the engine's tokens, and the time for which their sequences were allowed to
// generate them. Prefills and the waits for a reader or a buddy do not count.
type rateMeter struct {
	tokenCount, seconds float64
	decayedAt           clock.Running
}

// recordEvent must precede Scheduler.recordEvent.
func (m *rateMeter) recordEvent(now clock.Running, sequence *Sequence, kind engine.EventKind) {
	if sequence.length == sequence.startLength || sequence.length == sequence.limit || sequence.isClosed {
		return
	}
	m.seconds += now.Sub(sequence.progressAt).Seconds()
	if kind == engine.EventToken {
		m.tokenCount++
	}
}

// EstimateTokenRate returns the tokens a second that the engine has recently generated for one
// sequence. The result approaches idleRate while it generates none. Call it at each tick.
func (s *Scheduler) EstimateTokenRate(now clock.Running, idleRate float64) float64 {
	m := &s.meter
	weight := math.Exp2(-now.Sub(m.decayedAt).Seconds() / rateHalfLife.Seconds())
	*m = rateMeter{m.tokenCount * weight, m.seconds * weight, now}
	return (m.tokenCount + idleRate*idleRateWeight.Seconds()) / (m.seconds + idleRateWeight.Seconds())
}
