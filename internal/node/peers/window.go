package peers

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/forward"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxEchoDelay exceeds the interval of the pings with which a gateway echoes the frames of its
	// streams, and is far below wire.GatewayLease, after which it discards their events.
	maxEchoDelay = 250 * time.Millisecond
	// flowControlDuration is how long flow control outlasts the last round trip that was longer than a forwarder's.
	flowControlDuration = 5 * time.Second
	// One message for each reader can take a gateway that lacks CPU longer than wire.GatewayLease. So a reader's
	// messages are spacingFactor round trips apart, at most maxSpacing, and only that part of them queues at once.
	spacingFactor = 4
	maxSpacing    = wire.MaxPause / 3
)

// eventWindow is the flow control of the events for one gateway. Once that has a backlog or lacks CPU, each
// reader has only one message in transit, and the next carries all events since. The gateway's
// work then follows its own speed. See journal/bug-saturated-gateway.md.
type eventWindow struct {
	// sampledAt is the send time of the events whose echo is being timed.
	sampledAt    clock.Monotonic
	limitedUntil clock.Monotonic
}

// AdmitEvents implements delivery.Window.
func (t *Table) AdmitEvents(gateway wire.MemberID, previousSentAt clock.Monotonic) bool {
	p, now := t.GetPeer(gateway), t.GetTime()
	window := &p.State.window
	if p.GetEcho() >= window.sampledAt {
		window.sampledAt = now
	}
	if !p.IsContended() && now >= window.limitedUntil && now.Sub(window.sampledAt) < maxEchoDelay {
		return true
	}
	if p.GetEcho() < previousSentAt {
		if now.Sub(previousSentAt) > forward.MaxAddedRoundTrip || now.Sub(window.sampledAt) >= maxEchoDelay {
			window.limitedUntil = now.Add(flowControlDuration)
		}
		return false
	}
	if p.IsContended() && now.Sub(previousSentAt) < min(spacingFactor*p.GetEchoDelay(), maxSpacing) {
		return false
	}
	p.RequestEcho()
	return true
}
