package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestSurvivorsOfTwoCrashesResume crashes two nodes of a full cluster. The others have memory for only
// some sessions, which need that of the rest before the crashed nodes' registrations expire.
func TestSurvivorsOfTwoCrashesResume(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newCapacityWorld(seed, 5, 2000)
			w.config.TokenRate, w.isConstrained = 10, true
			requireNoViolation(t, w, func() {
				w.startCluster()
				calls := w.startTurns(90, 400, 400)
				var reservedBytes int64
				for _, n := range w.nodes {
					reservedBytes += n.host.GetStats().ReservedBytes
				}
				copyBytes := reservedBytes / int64(2*len(calls))
				fittingCount := 3 * int(w.config.MemoryBytes/copyBytes) / 2
				if fittingCount >= len(calls) {
					w.failCheck("test setup", "all %d sessions fit on three nodes", len(calls))
				}
				w.crashNodes(w.nodes[0])
				w.runFor(2 * time.Second)
				w.crashNodes(w.nodes[1])
				hasStopped := func(call *clientCall) bool { return call.hasEnded || w.now-call.progressAt > maxPause }
				for deadline := w.now + 2*wire.RegistrationTTL; w.now < deadline; w.runFor(checkInterval) {
					calls = slices.DeleteFunc(calls, hasStopped)
				}
				// Sessions give up in a random order, which can leave memory unused on the last node.
				if len(calls) < fittingCount*9/10 {
					t.Errorf("%d streams have resumed within %v, expected nine tenths of the %d that fit", len(calls), maxPause, fittingCount)
				}
			})
		})
	}
}

// TestYieldingSessionsUseNewNodes adds nodes after the sessions without a second copy have given up their memory.
func TestYieldingSessionsUseNewNodes(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 5, 2000)
	w.config.TokenRate, w.isConstrained = 10, true
	requireNoViolation(t, w, func() {
		w.startCluster()
		calls := w.startTurns(90, 400, 400)
		w.crashNodes(w.nodes[0])
		w.runFor(2 * time.Second)
		w.crashNodes(w.nodes[1])
		w.runFor(maxPause)
		w.addNodes(2)
		for _, call := range calls {
			if record := w.directory.records[call.request.Key]; record.Failure != "" || hasAnyMember(wire.Record{Owner: record.Owner, Buddies: record.Buddies}, w.nodes[:2]) {
				t.Errorf("%+v has not got a new copy", record)
			}
		}
		w.runFor(5 * time.Second)
		w.requireStreaming(calls, 5*time.Second)
	})
}

// TestSimultaneousLargeTurnsSurviveCrash starts two turns at the same moment, of which four nodes can repair only one.
func TestSimultaneousLargeTurnsSurviveCrash(t *testing.T) {
	t.Parallel()
	const inputTokens, maxTokens = 3400, 200
	for _, operation := range []wire.Operation{wire.OperationCreate, wire.OperationTurn} {
		t.Run(fmt.Sprint("operation ", operation), func(t *testing.T) {
			admittedCount := 0
			for seed := range uint64(30) {
				w := newCapacityWorld(seed, 4, 400)
				w.config.TokenRate = 4
				requireNoViolation(t, w, func() {
					w.startCluster()
					w.startIdleSessions(2)
					for index := range 2 {
						input := workload.Text{Seed: w.random.Uint64(), TokenCount: inputTokens}
						request := wire.Request{Operation: operation, Key: fmt.Sprint(index), Model: fake.RandomModel, Input: []byte(input.Generate()), MaxTokens: maxTokens}
						if operation == wire.OperationTurn {
							request.Key, request.Model, request.After = formatIdleKey(index), "", 2
						}
						w.startCall(request)
						w.runFor(time.Duration(seed%10) * 3 * time.Millisecond)
					}
					w.runFor(2 * time.Second)
					calls := w.listOpenCalls()
					admittedCount += len(calls)
					w.crashNodes(w.nodes[0])
					w.requireStreaming(calls, 4*time.Second)
				})
			}
			if admittedCount < 15 {
				t.Errorf("%d turns were admitted in 30 runs, expected at least 15", admittedCount)
			}
		})
	}
}
