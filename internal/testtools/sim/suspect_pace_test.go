package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestSuspectInputDoesNotWaitForPacedTurn repeats an input during whose rendering an engine has crashed.
// The only other engine continues that engine's turns, whose probation takes 32 s at their token rate.
func TestSuspectInputDoesNotWaitForPacedTurn(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 2)
	w.mode, w.coincidentCrashCount, w.config.TokenRate = modeMultiple, 1, 1
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startTurns(4, 20, 1000)
		w.faults.count++
		request := wire.Request{Operation: wire.OperationCreate, Key: "0/key", Model: fake.Model, Input: []byte(coincidentInput), MaxTokens: 1000}
		w.startCallAt(w.gateways[0], request)
		w.runFor(2 * time.Second)
		var calls []*clientCall
		for index := range 12 { // enough to reach both nodes
			request.Key = fmt.Sprint("0/retry-", index)
			calls = append(calls, w.startCallAt(w.gateways[0], request))
		}
		w.runFor(maxPause)
		for _, call := range calls {
			if call.cursor == 0 {
				t.Errorf("%s has no token after %v (ended: %t)", call.request.Key, maxPause, call.hasEnded)
			}
		}
	})
}
