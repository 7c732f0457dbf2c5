package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// runOverQuota runs script on a stream whose directory then refuses swaps.
func runOverQuota(seed uint64, script func(w *world, owner, buddy *node)) *Violation {
	w := newSlowLinkWorld(seed, 10)
	return w.execute(func() {
		w.startCluster()
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 200})
		w.runFor(time.Second)
		w.faults.count++
		w.directory.isOverQuota = true
		record := w.directory.records["key"]
		script(w, w.processes[record.Owner].node, w.processes[record.Buddies[0]].node)
		if w.counts["refused swaps"] == 0 {
			w.failCheck("test setup", "no swap was refused")
		}
	}).Violation
}

func (n *node) requestDrain() {
	n.scheduleInput(0, localSource, func(now clock.Monotonic) { n.host.Drain(now, time.Minute) })
}

// TestRefusedSwapUnseals relies on the check that no client waits for 3 s.
func TestRefusedSwapUnseals(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, startChange := range map[string]func(owner, buddy *node){
		"owner drains":       func(owner, _ *node) { owner.requestDrain() },
		"buddy drains":       func(_, buddy *node) { buddy.requestDrain() },
		"owner is suspected": func(owner, _ *node) { owner.pauseFor(time.Second) },
		"buddy is suspected": func(_, buddy *node) { buddy.pauseFor(time.Second) },
	} {
		for seed := range uint64(20) {
			if violation := runOverQuota(seed, func(w *world, owner, buddy *node) {
				startChange(owner, buddy)
				w.runFor(8 * time.Second)
			}); violation != nil {
				t.Errorf("%s, seed %d: %v", name, seed, violation)
			}
		}
	}
}

// TestRefusedRepetitionStaysSealed delays a takeover's first swap until its
// repetitions have been refused, the owner has returned and the quota is raised.
func TestRefusedRepetitionStaysSealed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		if violation := runOverQuota(seed, func(w *world, owner, buddy *node) {
			w.mode = modeMultiple
			owner.pauseFor(1500 * time.Millisecond)
			w.faults.armed[triggerSwapSent] = []faultKind{{name: "delayed swap", isExternal: true, inject: func(*fault) {
				w.directory.faults = []directoryFault{{memberName: buddy.member.Name, end: w.now + directoryTimeout}}
			}}}
			w.runFor(2500 * time.Millisecond)
			w.directory.isOverQuota = false
			w.runFor(5 * time.Second)
		}); violation != nil {
			t.Errorf("seed %d: %v", seed, violation)
		}
	}
}
