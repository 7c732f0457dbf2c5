package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestDrainWithoutDirectoryPausesNoStream(t *testing.T) {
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
