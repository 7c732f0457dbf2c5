package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestOutdatedRouteNeedsNoDirectory sends a next turn during an outage of etcd, with and without a rolling
// restart since the gateway last served the session.
func TestOutdatedRouteNeedsNoDirectory(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		w := newSpaciousWorld(0, 5)
		w.mode, w.config.IdleTimeout = modeMultiple, time.Hour
		requireNoViolation(t, w, func() {
			w.startCluster()
			w.startIdleSessions(1)
			if isRestarted {
				w.restartNodes()
			}
			w.faults.count++
			(&fault{world: w, duration: time.Minute}).addDirectoryFault("", false)
			call := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: formatIdleKey(0), After: 2, MaxTokens: 1})
			if w.waitUntil("call hangs", w.findOpenCall); call.cursor != 4 {
				t.Errorf("the turn is refused with isRestarted %t", isRestarted)
			}
		})
	}
}
