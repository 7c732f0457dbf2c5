package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestSuspectInputSparesLastEngine(t *testing.T) {
	t.Parallel()
	for _, request := range []wire.Request{
		{Operation: wire.OperationCreate, Key: "other", Model: fake.Model},
		{Operation: wire.OperationTurn, Key: "key", After: 2},
	} {
		request.Input, request.MaxTokens = []byte(tokenizerPoison), 1
		for _, nodeCount := range []int{2, 3} {
			w := newSpaciousWorld(0, nodeCount)
			w.mode = modeMultiple
			requireNoViolation(t, w, func() {
				w.startCluster()
				w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
				w.runFor(time.Second)
				w.faults.count++
				for range 50 {
					w.startCallAt(w.gateways[0], request)
					w.runFor(200 * time.Millisecond)
					if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.engine.isRunning }) {
						w.failCheck("no engine", "operation %d has crashed all %d engines", request.Operation, nodeCount)
					}
				}
				if crashCount, refusalCount := w.counts["engine crashes"], w.counts["refused inputs"]; crashCount != 3 || refusalCount == 0 {
					t.Errorf("operation %d crashed %d of %d engines and got %d lasting refusals, expected 3 crashes and a refusal", request.Operation, crashCount, nodeCount, refusalCount)
				}
			})
		}
	}
}

func TestConcurrentSuspectInputsSpareLastEngine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newSpaciousWorld(seed, 3)
		w.mode = modeMultiple
		requireNoViolation(t, w, func() {
			w.startCluster()
			w.faults.count++
			for range 5 {
				for _, key := range []string{"tenant/first", "tenant/second"} {
					w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: key, Model: fake.Model, Input: []byte(tokenizerPoison), MaxTokens: 1})
				}
				for range 10 {
					w.runFor(200 * time.Millisecond)
					if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.engine.isRunning }) {
						w.failCheck("no engine", "two creates have crashed all engines with seed %d", seed)
					}
				}
			}
			if w.counts["refused inputs"] == 0 {
				t.Errorf("seed %d has no lasting refusal", seed)
			}
		})
	}
}

func TestRenderedSuspectInputWaitsForNoOtherNode(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 2)
	w.mode, w.coincidentCrashCount = modeMultiple, 1
	requireNoViolation(t, w, func() {
		w.startCluster()
		startCreate := func(key, input string) {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: key, Model: fake.Model, Input: []byte(input), MaxTokens: 1})
			w.runFor(3 * time.Second)
		}
		startTurn := func(key string) *clientCall {
			return w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: key, Model: fake.Model, After: 2, HasAfter: true, Input: []byte(coincidentInput), MaxTokens: 1})
		}
		w.faults.count++
		startCreate("tenant/crashing", coincidentInput)
		startCreate("tenant/rendered", coincidentInput)
		keysByOwner := map[wire.MemberID]string{}
		for index := range 8 {
			key := fmt.Sprint("tenant/", index)
			startCreate(key, key)
			keysByOwner[w.directory.records[key].Owner] = key
		}
		busyNode, idleNode := w.nodes[0], w.nodes[1]
		busyNode.engine.tokenizerBusyUntil = w.now + 2*time.Second
		startTurn(keysByOwner[busyNode.member.ID])
		w.runFor(100 * time.Millisecond)
		call := startTurn(keysByOwner[idleNode.member.ID])
		if w.runFor(time.Second); call.cursor != 4 {
			w.failCheck("deferred turn", "the turn on the idle node is at event %d after 1 s, expected 4", call.cursor)
		}
	})
}

// Each gateway has its own list of suspect inputs.
func TestRetryOnAnotherGatewaySparesLastEngine(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 3)
	w.mode, w.gatewayCount = modeMultiple, 2
	requireKnownViolation(t, w, "^no engine ", func() {
		w.startCluster()
		w.faults.count++
		for _, g := range w.gateways {
			w.startCallAt(g, wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, Input: []byte(tokenizerPoison), MaxTokens: 1})
			w.runFor(300 * time.Millisecond)
		}
		if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.engine.isRunning }) {
			w.failCheck("no engine", "the retry has crashed the last engine")
		}
	})
}

func TestHangingInputIsAnsweredAfterOneTimeout(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 4)
	w.mode = modeMultiple
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.faults.count++
		for index, counterName := range []string{"reply session_unavailable", "reply session_unavailable", "refused inputs"} {
			previousCount := w.counts[counterName]
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, Input: []byte(hangingInput), MaxTokens: 1})
			w.runFor(hangDuration + time.Second)
			if w.counts[counterName] != previousCount+1 {
				w.failCheck("call hangs", "attempt %d has not added to %q after %v", index, counterName, hangDuration+time.Second)
			}
		}
	})
}
