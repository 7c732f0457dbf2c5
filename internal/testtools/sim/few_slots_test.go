package sim

import (
	"testing"
	"time"
)

// TestSingleTurnKeepsItsBuddy runs one turn on nodes with one slot, which its takeover reserve fills.
func TestSingleTurnKeepsItsBuddy(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 6)
	w.config.Engine.MaxSequences = 1
	requireNoViolation(t, w, func() {
		w.startCluster()
		calls := w.startTurns(1, 20, 1000)
		w.requireStreaming(calls, 5*time.Second)
		if epoch := w.directory.records[calls[0].request.Key].Epoch; epoch != 1 {
			t.Errorf("the session is in epoch %d without a fault, expected 1", epoch)
		}
	})
}
