package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// unregisterModel adds nodes of another model, and cuts the first two off from the directory. It
// returns 2 s before they can register again.
func (w *world) unregisterModel() {
	const outageDuration = 2 * wire.RegistrationTTL
	w.mode = modeMultiple
	w.startCluster()
	w.config.Engine.Models = []string{"other"}
	w.addNodes(2)
	w.faults.count++
	for _, n := range w.nodes[:2] {
		(&fault{world: w, duration: outageDuration}).addDirectoryFault(n.member.Name, false)
	}
	w.runFor(outageDuration - 2*time.Second)
}

// requireRetryableRefusal relies on the check that no client gets model_not_found.
func (w *world) requireRetryableRefusal() {
	w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "refused", Model: fake.Model, MaxTokens: 1})
	w.runFor(5 * time.Second)
	if refusalCount := w.counts["reply no_capacity"]; refusalCount != 1 {
		w.failCheck("test setup", "%d creates got no_capacity, expected 1", refusalCount)
	}
	w.requireAnswer("text")
}

func TestModelOfUnregisteredNodesIsKnown(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 2)
	requireNoViolation(t, w, func() {
		w.unregisterModel()
		w.requireRetryableRefusal()
	})
}

func TestNewGatewayKnowsModelOfUnregisteredNodes(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 2)
	requireNoViolation(t, w, func() {
		w.unregisterModel()
		w.gateways[0].crashGateway(false, 0)
		w.runFor(500 * time.Millisecond)
		// The simulated gateways read no roster at their start, unlike cellpool.Cell.
		gateway := w.gateways[0]
		gateway.scheduleInput(0, localSource, func(now clock.Monotonic) { gateway.AddDeparted(now, w.directory.roster) })
		w.requireRetryableRefusal()
	})
}
