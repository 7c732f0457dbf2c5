package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestDepartedGatewayDelaysNoHandover drains an owner just after the restart of one of two gateways
// that read its session. Each handover of a rolling restart would otherwise wait for both leases.
func TestDepartedGatewayDelaysNoHandover(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 4, maxMemoryBlocks)
	w.gatewayCount = 2
	requireNoViolation(t, w, func() {
		w.startCluster()
		key := w.startTurns(1, 20, 1000)[0].request.Key
		reader := w.startCallAt(w.gateways[1], wire.Request{Operation: wire.OperationRead, Key: key})
		w.runFor(time.Second)
		w.faults.count++
		w.gateways[0].crashGateway(false, 0)
		w.runFor(300 * time.Millisecond)
		for _, n := range w.nodes {
			if n.member.ID == w.directory.records[key].Owner {
				n.startDrain(time.Minute, func() {})
			}
		}
		for deadline := w.now + 2*time.Second; w.now < deadline; w.runFor(checkInterval) {
			if pause := w.now - reader.progressAt; pause > wire.FenceTimeout/2 {
				w.failCheck("long pause", "the reader has waited %v", pause)
			}
		}
	})
}
