package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

func TestRepeatedInputCrashesThreeTokenizers(t *testing.T) {
	t.Parallel()
	for _, operation := range []wire.Operation{wire.OperationCreate, wire.OperationTurn} {
		w := newSpaciousWorld(0, 8)
		w.mode = modeMultiple
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
			w.runFor(time.Second)
			w.faults.count++
			for index := range 6 {
				request := wire.Request{Operation: operation, Key: "key", After: 2, Input: []byte(tokenizerPoison), MaxTokens: 1}
				if operation == wire.OperationCreate {
					request.Key, request.Model = formatKey(0, fmt.Sprint(index)), fake.Model
				}
				w.startCallAt(w.gateways[0], request)
				w.runFor(2 * time.Second)
			}
			if crashCount, refusalCount := w.counts["engine crashes"], w.counts["refused inputs"]; crashCount != 3 || refusalCount < 4 {
				t.Errorf("operation %d crashed %d engines and got %d lasting refusals, expected 3 and at least 4", operation, crashCount, refusalCount)
			}
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
	}
}

func TestTwoCoincidentCrashesRefuseNoInput(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 8)
	w.mode, w.coincidentCrashCount = modeMultiple, 2
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.faults.count++
		call := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, Input: []byte(coincidentInput), MaxTokens: 1})
		w.runFor(2 * time.Second)
		if crashCount := w.counts["engine crashes"]; crashCount != w.coincidentCrashCount || call.cursor != 2 {
			t.Errorf("%d engines crashed and %d events arrived, expected %d and 2", crashCount, call.cursor, w.coincidentCrashCount)
		}
	})
}

func TestInputSucceedsAfterThreeCoincidentCrashes(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 4)
	w.mode, w.coincidentCrashCount = modeMultiple, 3
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.faults.count++
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, Input: []byte(coincidentInput), MaxTokens: 1})
		w.runFor(10*time.Minute + time.Second)
		if count := w.counts["refused inputs"]; count != 1 {
			t.Errorf("%d refusals have a RetryAfter, expected 1", count)
		}
		w.requireAnswer(coincidentInput)
	})
}

// hasFailedTurn reports whether a turn of the session of record has ended with restore_failed.
func (w *world) hasFailedTurn(record wire.Record) bool {
	history := w.histories[record.UID]
	for _, encoded := range history.epochs[history.record.Epoch].entries {
		var entry wire.Entry
		if _, err := entry.Decode(encoded); err == nil && entry.Done.Abandonment == wire.AbandonmentRestoreFailed {
			return true
		}
	}
	return false
}

func TestOnlyInputsThatCrashEnginesFail(t *testing.T) {
	t.Parallel()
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
				if record.Exists() && (record.Failure != "" || w.hasFailedTurn(record) != (index >= streamCount)) {
					t.Errorf("seed %d: session %d has the failure %q, expected none, and a failed turn only from index %d on", seed, index, record.Failure, streamCount)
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
	t.Parallel()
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
	t.Parallel()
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

// startBesideStreams starts twelve innocent streams on eight nodes, whose engines a poisonSeed crashes after delayTokens.
func (w *world) startBesideStreams(delayTokens int) []*clientCall {
	w.mode, w.poisonCrashesEngine = modeMultiple, true
	w.startCluster()
	for _, n := range w.nodes {
		n.engine.poisonDelayTokens = delayTokens
	}
	calls := w.startTurns(12, 20, 2000)
	w.faults.count++
	return calls
}

func (w *world) startPoisonedTurn(index int, input string) {
	w.startCallAt(w.gateways[0], wire.Request{
		Operation: wire.OperationCreate, Key: formatKey(0, fmt.Sprint(index)), Model: fake.Model, Input: []byte(input), MaxTokens: 2000, Seed: poisonSeed, HasSeed: true,
	})
}

func TestRepeatedTurnCrashesEnginesOnce(t *testing.T) {
	t.Parallel()
	const requestCount, maxCrashCount = 30, 7
	for seed := range uint64(4) {
		w := newCapacityWorld(seed, 8, maxMemoryBlocks)
		requireNoViolation(t, w, func() {
			calls := w.startBesideStreams(int(seed%2) * 5)
			for index := range requestCount {
				w.startPoisonedTurn(index, "text")
				w.waitUntil("test setup", func() error {
					if w.counts["engine crashes"] == 0 {
						return errors.New("the input has crashed no engine")
					}
					return nil
				})
				w.requireStreaming(calls, 500*time.Millisecond)
			}
			if crashCount, refusalCount := w.counts["engine crashes"], w.counts["refused inputs"]; crashCount > maxCrashCount || refusalCount != requestCount-1 {
				t.Errorf("seed %d: %d engines crashed and %d requests were refused, expected at most %d and %d", seed, crashCount, refusalCount, maxCrashCount, requestCount-1)
			}
		})
	}
}

func TestKilledEnginesRefuseOnlyTheThirdAttempt(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 4)
	w.mode, w.poisonCrashesEngine = modeMultiple, true
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.faults.count++
		for _, n := range w.nodes {
			n.engine.crashError = engine.ErrExternalFailure
		}
		for index, expected := range []int{0, 0, 1} {
			w.startPoisonedTurn(index, "text")
			w.runFor(5 * time.Second)
			if count := w.counts["refused inputs"]; count != expected {
				t.Errorf("%d of %d requests were refused, expected %d", count, index+1, expected)
			}
		}
	})
}

// TestInputThatCrashesEnginesLateIsStopped crashes each engine 40 tokens after the turn has started on it.
func TestInputThatCrashesEnginesLateIsStopped(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 8, maxMemoryBlocks)
	w.config.TokenRate = 40
	var violations []string
	requireNoViolation(t, w, func() {
		calls := w.startBesideStreams(40)
		w.startPoisonedTurn(0, "text")
		w.requireStreaming(calls, 30*time.Second)
		if !w.hasFailedTurn(w.directory.records[formatKey(0, "0")]) {
			violations = append(violations, fmt.Sprintf("the turn has crashed %d engines, and still runs", w.counts["engine crashes"]))
		}
	})
	knownissue.Issue{Violation: `^the turn has crashed \d\d engines, and still runs$`}.CheckViolations(t, violations...)
}
