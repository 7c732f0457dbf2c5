package host

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// SetIdleTimeouts replaces the tenants' options, for the existing sessions too. Its arguments are those of
// retention.NodeView.SetOptions.
func (h *Host) SetIdleTimeouts(now clock.Monotonic, options map[string]time.Duration, isCurrent bool) {
	h.setTime(now)
	h.services.Retention.SetOptions(options, isCurrent)
	h.sessions.RequestSweep()
}
