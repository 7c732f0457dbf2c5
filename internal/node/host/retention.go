package host

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// SetIdleTimeouts replaces the tenants' options, for the existing sessions too. It retains options.
func (h *Host) SetIdleTimeouts(now clock.Monotonic, options map[string]time.Duration) {
	h.setTime(now)
	h.services.Retention.SetOptions(options)
	h.sessions.RequestSweep()
}
