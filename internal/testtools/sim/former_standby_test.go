package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestSilentFormerStandbyDoesNotDelayLoss crashes the members of a running turn once its standby has been replaced.
func TestSilentFormerStandbyDoesNotDelayLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := newSpaciousWorld(seed, 6)
		requireNoViolation(t, w, func() {
			turn := startSecondTurn(w, 0, 1000)
			turn.waitForEvent(3, maxPause)
			w.faults.count++
			w.processes[turn.record.Standby].pauseFor(time.Hour)
			requireProgress(w, turn.call, wire.RegistrationTTL+2*time.Second)
			for _, id := range turn.record.ListMembers() {
				w.processes[id].node.terminate(false)
			}
			w.runFor(10 * time.Second)
			requireStreamError(w, wire.CodeSessionLost)
		})
	}
}

// TestCrashedThenSilentStandbyDoesNotDelayLoss powers off the machine of a crashed standby, before
// or long after the expiry of its registration.
func TestCrashedThenSilentStandbyDoesNotDelayLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		for _, powerOffDelay := range []time.Duration{time.Second, 20 * time.Second} {
			w := newSpaciousWorld(seed, 6)
			requireNoViolation(t, w, func() {
				turn := startSecondTurn(w, 0, 2000)
				turn.waitForEvent(3, maxPause)
				w.faults.count++
				standby := w.processes[turn.record.Standby]
				standby.node.terminate(false)
				requireProgress(w, turn.call, powerOffDelay)
				standby.isPoweredOff = true
				requireProgress(w, turn.call, wire.RegistrationTTL+time.Second)
				for _, id := range turn.record.ListMembers() {
					w.processes[id].node.terminate(false)
				}
				w.runFor(10 * time.Second)
				requireStreamError(w, wire.CodeSessionLost)
			})
		}
	}
}
