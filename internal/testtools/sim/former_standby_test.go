package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestSilentFormerStandbyDoesNotDelayLoss crashes the members of a running turn once its standby has been replaced.
func TestSilentFormerStandbyDoesNotDelayLoss(t *testing.T) {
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
