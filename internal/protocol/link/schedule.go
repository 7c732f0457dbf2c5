package link

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// Schedule is a periodic deadline. The zero value is due at once.
type Schedule struct {
	Next clock.Monotonic
}

// Advance reports whether the deadline has passed, and if so moves it by
// interval. Small delays do not accumulate; missed periods are skipped. A schedule starts
// in phase with the ticks, so that they share their wake-ups.
func (s *Schedule) Advance(now clock.Monotonic, interval time.Duration) bool {
	if now < s.Next {
		return false
	}
	s.Next = s.Next.Add(interval)
	if s.Next <= now {
		unit := min(interval, TickInterval)
		s.Next = now.Add(interval - unit).GetNextMultiple(unit)
	}
	return true
}
