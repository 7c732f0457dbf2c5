package link

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Schedule is a periodic deadline. The zero value is due at once.
type Schedule struct {
	Next wire.Instant
}

// Advance reports whether the deadline has passed, and if so moves it by
// interval. Small delays do not accumulate; missed periods are skipped.
func (s *Schedule) Advance(now wire.Instant, interval time.Duration) bool {
	if now < s.Next {
		return false
	}
	if s.Next += interval; s.Next <= now {
		s.Next = now + interval
	}
	return true
}
