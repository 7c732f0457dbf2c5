package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestRepeatedInputCrashesTwoTokenizers(t *testing.T) {
	for _, operation := range []wire.Operation{wire.OperationCreate, wire.OperationTurn} {
		w := newSpaciousWorld(0, 8)
		w.mode = modeMultiple
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
			w.runFor(time.Second)
			w.faults.count++
			for index := range 5 {
				request := wire.Request{Operation: operation, Key: "key", After: 2, Input: []byte(tokenizerPoison), MaxTokens: 1}
				if operation == wire.OperationCreate {
					request.Key, request.Model = formatKey(0, fmt.Sprint(index)), fake.Model
				}
				w.startCallAt(w.gateways[0], request)
				w.runFor(2 * time.Second)
			}
			if crashCount, refusalCount := w.counts["engine crashes"], w.counts["reply invalid_request"]; crashCount != 2 || refusalCount < 4 {
				t.Errorf("operation %d crashed %d engines and got %d final refusals, expected 2 and at least 4", operation, crashCount, refusalCount)
			}
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
	}
}

func TestOnlyInputsThatCrashEnginesFail(t *testing.T) {
	const streamCount, poisonCount = 12, 6
	for seed := range uint64(4) {
		w := newSpaciousWorld(seed, 3)
		w.mode, w.poisonCrashesEngine = modeMultiple, true
		startSession := func(index int, sessionSeed uint64) {
			w.startCallAt(w.gateways[0], wire.Request{
				Operation: wire.OperationCreate, Key: formatKey(0, fmt.Sprint(index)), Model: fake.Model, MaxTokens: 600, Seed: sessionSeed, HasSeed: true,
			})
		}
		result := w.execute(func() {
			w.startCluster()
			w.faults.count++
			for _, n := range w.nodes {
				n.engine.poisonDelayTokens = int(seed%2) * 5
			}
			for index := range streamCount {
				startSession(index, 0)
			}
			w.runFor(time.Second)
			for index := range poisonCount {
				startSession(streamCount+index, poisonSeed)
			}
			w.runFor(25 * time.Second)
			for index := range streamCount + poisonCount {
				record := w.directory.records[formatKey(0, fmt.Sprint(index))]
				if record.Exists() && (record.Failure != "") != (index >= streamCount) {
					t.Errorf("seed %d: session %d has the failure %q, expected one only from index %d on", seed, index, record.Failure, streamCount)
				}
			}
			if count := w.counts["engine crashes"]; count < 3 || count > 6*poisonCount {
				t.Errorf("seed %d: %d inputs crashed %d engines, expected 3 to %d", seed, poisonCount, count, 6*poisonCount)
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

func TestStuckEngineIsRestarted(t *testing.T) {
	w := newSpaciousWorld(0, 3)
	w.mode = modeMultiple
	result := w.execute(func() {
		w.startCluster()
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1000})
		w.runFor(time.Second)
		w.faults.count++
		w.processes[w.directory.records["key"].Owner].node.engine.stuckUntil = w.now + time.Hour
		w.runFor(w.config.EngineTimeout / 2)
		for expected := range 2 {
			w.runFor(w.config.EngineTimeout)
			if count := w.counts["engine crashes"]; count != expected {
				t.Errorf("%d restarts after %d timeouts, expected %d", count, expected+1, expected)
			}
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func TestConcurrentRenderingExcusesOnlyFourCrashes(t *testing.T) {
	w := newSpaciousWorld(0, 3)
	w.mode, w.poisonCrashesEngine = modeMultiple, true
	create := func(index int, seed uint64) {
		w.startCallAt(w.gateways[0], wire.Request{
			Operation: wire.OperationCreate, Key: formatKey(0, fmt.Sprint(index)), Model: fake.Model, MaxTokens: 600, Seed: seed, HasSeed: true,
		})
	}
	result := w.execute(func() {
		w.startCluster()
		w.faults.count++
		for _, n := range w.nodes {
			n.engine.poisonDelayTokens = 600
		}
		create(0, poisonSeed)
		w.runFor(time.Second)
		for index := range 30 {
			w.nodes[index%len(w.nodes)].engine.isTokenizerStuck = true
			create(index+1, 0)
		}
		w.runFor(200 * time.Millisecond)
		for _, n := range w.nodes {
			n.engine.poisonDelayTokens = 0
		}
		w.runFor(5 * time.Second)
		if count := w.counts["engine crashes"]; count != 5 {
			t.Errorf("the input crashed %d engines, expected 5", count)
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
