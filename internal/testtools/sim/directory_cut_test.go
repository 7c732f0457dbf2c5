package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestOutdatedRecordWithoutDirectory asks a gateway that is cut off from the
// directory about a session that was deleted through another gateway.
func TestOutdatedRecordWithoutDirectory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newSlowLinkWorld(seed, 10)
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
			w.runFor(2 * time.Second)
			w.faults.count++
			w.directory.faults = append(w.directory.faults, directoryFault{memberName: w.gateways[0].member.Name, end: w.now + time.Minute})
			w.startCallAt(w.gateways[1], wire.Request{Operation: wire.OperationDelete, Key: "key"})
			w.runFor(time.Second)
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationStatus, Key: "key"})
			if w.runFor(maxPause); w.counts["reply "+string(wire.CodeDirectoryUnavailable)] == 0 {
				w.failCheck("long pause", "the status request was not refused within %v", maxPause)
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// TestDeleteOutlastsElection cuts off the gateway or the owner from the directory for
// longer than one request's timeout.
func TestDeleteOutlastsElection(t *testing.T) {
	t.Parallel()
	for _, cutsOwner := range []bool{false, true} {
		w := newSlowLinkWorld(0, 10)
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
			w.runFor(time.Second)
			cut := w.gateways[0].process
			if cutsOwner {
				cut = w.processes[w.directory.records["key"].Owner]
			}
			w.directory.faults = append(w.directory.faults, directoryFault{memberName: cut.member.Name, end: w.now + 1300*time.Millisecond})
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationDelete, Key: "key"})
			w.runFor(maxPause)
		})
		if result.Violation != nil || len(w.listOpenCalls()) > 0 || w.counts["reply "+string(wire.CodeOK)] != 2 {
			t.Errorf("cutsOwner %t: expected two successful replies: %v, %v", cutsOwner, result.Violation, w.counts)
		}
	}
}

// TestProposerLosesDirectory cuts a node off from the directory at each moment of
// its own reconfiguration. No client may wait for 3 s.
func TestProposerLosesDirectory(t *testing.T) {
	t.Parallel()
	create := wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 100}
	for name, startChange := range map[string]func(w *world, owner *node){
		"handover": func(_ *world, owner *node) { owner.requestDrain() },
		"deletion": func(w *world, _ *node) {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationDelete, Key: "key"})
		},
	} {
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 5 * time.Millisecond {
			w := newSlowLinkWorld(1, 10)
			w.directoryDelay = 5 * time.Millisecond
			result := w.execute(func() {
				w.startCluster()
				w.startCallAt(w.gateways[0], create)
				w.runFor(time.Second)
				owner := w.processes[w.directory.records["key"].Owner].node
				startChange(w, owner)
				w.runFor(delay)
				w.faults.count++
				w.directory.faults = append(w.directory.faults, directoryFault{memberName: owner.member.Name, end: w.now + time.Minute})
				w.runFor(4 * time.Second)
			})
			if result.Violation != nil {
				t.Errorf("%s, cut after %v: %v", name, delay, result.Violation)
			}
		}
	}
}
