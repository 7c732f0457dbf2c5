package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func TestDrainWithoutDirectoryPausesNoStream(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const maxTokenGap = 200 * time.Millisecond
	for seed := range uint64(40) {
		w := newWorld(seed, nil)
		w.mode, w.config.TokenRate, w.config.AbandonTimeout, w.workload.isStopped = modeMultiple, 40, time.Minute, true
		w.config.MemoryBytes = maxMemoryBlocks * nominalBlockSize
		result := w.execute(func() {
			w.startCluster()
			w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 400})
			call := w.workload.calls[0]
			call.isSlow = false
			w.runFor(time.Second)

			f, record := &fault{world: w, duration: 4 * time.Second}, w.directory.records["key"]
			f.addDirectoryFault("", false)
			drained := w.processes[drawElement(w, record.ListMembers()...)].node
			drained.startDrain(15*time.Second, func() { drained.restartAfter(0) })
			for range f.duration / maxTokenGap {
				cursor := call.cursor
				if w.runFor(maxTokenGap); call.cursor == cursor {
					w.failCheck("long pause", "no event after %d for %v", cursor, maxTokenGap)
				}
			}
			w.checkLiveness()
		})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}

// TestHandoverLosesLastAppends drains an owner whose last frames miss the successor, but reach the
// other buddy. That buddy must not keep a longer log, which would show when it takes over.
func TestHandoverLosesLastAppends(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := newSlowLinkWorld(seed, 40)
		w.config.BuddyCount, w.config.LinkGbps, w.directoryDelay = 2, 10, 20*time.Millisecond
		result := w.execute(func() {
			w.startCluster()
			w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.RandomModel, MaxTokens: 200})
			w.runFor(time.Second)
			record := w.directory.records["key"]
			w.faults.armed[triggerSwapSent] = []faultKind{{name: "cut link", isExternal: true, inject: func(f *fault) {
				f.duration = 300 * time.Millisecond
				f.addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
					return from.ID == record.Owner && to.ID == record.Buddies[0]
				}})
			}}}
			w.processes[record.Owner].node.requestDrain()
			w.runFor(2 * time.Second)
			w.processes[record.Buddies[0]].terminate(false)
			w.waitUntil("call hangs", w.findOpenCall)
		})
		if result.Violation != nil || w.counts["fault cut link"] != 1 {
			t.Errorf("seed %d: expected one fault during the swap: violation %v, %v", seed, result.Violation, w.counts)
		}
	}
}
