package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestFailingTokenizerHandsSessionsOver(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 10)
	result := w.execute(func() {
		w.startCluster()
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
		w.runFor(2 * time.Second)
		failing := w.processes[w.directory.records["key"].Owner].node
		failing.engine.tokenizerFailingUntil = w.now + 5*time.Second
		w.mode = modeMultiple
		w.faults.count++
		for range 2 {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: "key", After: 2, MaxTokens: 1})
			w.runFor(2 * time.Second)
		}
		summary, _ := w.processes[w.directory.records["key"].Owner].node.host.GetSession("key")
		if summary.LastEventID != 4 || failing.host.GetStats().IsReady {
			t.Errorf("LastEventID is %d and IsReady %t, expected 4 and false", summary.LastEventID, failing.host.GetStats().IsReady)
		}
		w.runFor(2 * time.Second)
		if !failing.host.GetStats().IsReady {
			t.Error("the node is not ready after its tokenizer has recovered")
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func TestRenderingEndsWithItsGateway(t *testing.T) {
	t.Parallel()
	const requestCount = 200
	w := newSpaciousWorld(0, 2)
	w.mode = modeMultiple
	countJobs := func() int { return w.nodes[0].engine.stuckJobCount + w.nodes[1].engine.stuckJobCount }
	result := w.execute(func() {
		w.startCluster()
		w.faults.count++
		for _, n := range w.nodes {
			n.engine.isTokenizerStuck = true
		}
		for index := range requestCount {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: formatKey(0, fmt.Sprint(index)), Model: fake.Model, MaxTokens: 1})
		}
		w.runFor(time.Second)
		if count := countJobs(); count == 0 || count > requestCount/10 {
			t.Errorf("%d requests run %d render jobs, expected 1 to %d", requestCount, count, requestCount/10)
		}
		w.gateways[0].terminate(false)
		w.runFor(time.Second)
		if count := countJobs(); count > 0 {
			t.Errorf("%d render jobs run 1 s after their gateway's crash, expected none", count)
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// TestRampWithSmallBlocks needs a tenth of the link budget, but has the round trips of busy hosts.
func TestRampWithSmallBlocks(t *testing.T) {
	t.Parallel()
	const createCount, createInterval, maxDelay = 100, 50 * time.Millisecond, time.Second
	w := newSlowLinkWorld(0, 10)
	w.config.LinkGbps, w.config.Engine.BlockSize = 10, storedBlockSize
	w.networkDelay, w.directoryDelay, w.minPadding = 15*time.Millisecond, time.Millisecond, 400_000
	lateCount := 0
	result := w.execute(func() {
		w.startCluster()
		for index := range createCount {
			key := fmt.Sprint(index)
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: key, Model: fake.Model, MaxTokens: 200})
			w.scheduleEvent(maxDelay, func() {
				if w.directory.records[key].UID == 0 {
					lateCount++
				}
			})
			w.runFor(createInterval)
		}
		w.runFor(maxDelay)
	})
	if result.Violation != nil || lateCount > 0 {
		t.Fatalf("%d of %d creates took over %v; violation: %v", lateCount, createCount, maxDelay, result.Violation)
	}
}
